#include <fmt/format.h>

#include <map>
#include <set>

#include "audit/checks.h"
#include "base/units.h"

namespace tidegate::audit {
namespace {

using scenario::Change;
using scenario::ChangeAction;

using Changes = std::vector<const TimedChange*>;  // In order of sending.

struct ChangeIndex {
  explicit ChangeIndex(const Contract& contract) {
    for (const TimedChange& timed : contract.changes()) {
      if (timed.change->members.empty()) of_limits[timed.change->group].push_back(&timed);
      for (const Prefix& member : timed.change->members) {
        of_member[member].push_back(&timed);
        named[timed.change->group].insert(member);
      }
    }
  }

  std::map<std::uint32_t, Changes> of_limits;  // By group, as is `named`.
  std::map<Prefix, Changes> of_member;
  std::map<std::uint32_t, std::set<Prefix>> named;
};

// Checks one read, field by field. A field may show what the last change acknowledged before the question
// wrote, or what any change wrote that was sent before the answer and was not surely earlier than that one.
class ReadCheck {
 public:
  ReadCheck(const Run& run, ChangeIndex& index, const ReadRecord& read, Findings& findings)
      : index_(index), read_(read), group_(run.scenario.groups[read.group]), findings_(findings) {}

  void check() {
    if (!read_.limits) {
      report(nullptr, "no such group");
      return;
    }
    const Changes& limits = index_.of_limits[read_.group];
    for (std::size_t d = 0; d < read_.limits->caps.size(); ++d) {
      const Rate cap = read_.limits->caps[d];
      if (const auto undone = check_field(cap, group_.limits.caps[d], limits,
                                          [&](const Change& change) { return change.caps[d]; }))
        report(*undone, "a cap of " + to_string(cap));
    }
    const auto mode_after = [](const Change& change) {
      return change.action == ChangeAction::kSetMode ? std::optional(change.mode) : std::nullopt;
    };
    if (const auto undone = check_field(read_.limits->mode, group_.limits.mode, limits, mode_after))
      report(*undone, "the other mode");
    for (const auto& [member, presence] : members()) {
      if (const auto undone = check_field(presence.now, presence.at_first, index_.of_member[member],
                                          [&](const Change& change) { return membership_after(change); }))
        report(*undone, (presence.now ? "the member " : "no member ") + to_string(member));
    }
  }

 private:
  struct Presence {
    bool at_first = false;
    bool now = false;
  };

  [[nodiscard]] std::map<Prefix, Presence> members() const {
    std::map<Prefix, Presence> result;
    for (const Prefix& member : group_.members) result[member].at_first = true;
    for (const Prefix& member : read_.members) result[member].now = true;
    for (const Prefix& member : index_.named[read_.group]) result.try_emplace(member);
    return result;
  }

  // Of a member that the change names.
  [[nodiscard]] std::optional<bool> membership_after(const Change& change) const {
    if (change.group == read_.group) return change.action != ChangeAction::kRemoveMember;
    return change.action == ChangeAction::kMoveMember ? std::optional(false) : std::nullopt;
  }

  // If the field is wrong, the change that it goes against, which is null for the group as it was loaded.
  template <typename Value, typename Written>
  [[nodiscard]] std::optional<const TimedChange*> check_field(Value seen, Value first, const Changes& changes,
                                                              Written written) const {
    const TimedChange* binding = nullptr;
    for (const TimedChange* timed : changes) {
      if (timed->acknowledged <= read_.asked && written(*timed->change)) binding = timed;
    }
    if (binding == nullptr && seen == first) return std::nullopt;
    for (const TimedChange* timed : changes) {
      const bool superseded = binding != nullptr && timed < binding && timed->acknowledged <= binding->sent;
      if (!superseded && timed->sent <= read_.answered && written(*timed->change) == seen)
        return std::nullopt;
    }
    return binding;
  }

  void report(const TimedChange* undone, const std::string& shown) {
    if (undone != nullptr) findings_.lost_changes.push_back(undone);
    if (std::exchange(reported_, true)) return;
    const std::string expected = undone == nullptr ? "the group as it was loaded"
                                                   : fmt::format("the change acknowledged at {:.3f} s",
                                                                 to_seconds(undone->acknowledged));
    findings_.breaches.push_back({Promise::kChanges,
                                  {group_.name, Direction::kIngress, read_.asked},
                                  1,
                                  0,
                                  fmt::format("a read showed {}, against {}", shown, expected)});
  }

  ChangeIndex& index_;
  const ReadRecord& read_;
  const scenario::Group& group_;
  Findings& findings_;
  bool reported_ = false;
};

}  // namespace

void check_reads(const Run& run, Findings& findings) {
  ChangeIndex index(run.contract);
  for (const ReadRecord& read : run.history.reads) ReadCheck(run, index, read, findings).check();
}

}  // namespace tidegate::audit
