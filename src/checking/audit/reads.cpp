#include <fmt/format.h>

#include <map>

#include "audit/checks.h"
#include "base/units.h"

namespace tidegate::audit {
namespace {

using scenario::Change;
using scenario::ChangeAction;

// Checks one read, field by field. A field may show what the last change acknowledged before the question
// wrote, or what any change wrote that was sent before the answer and was not surely earlier than that one.
class ReadCheck {
 public:
  ReadCheck(const Run& run, const ReadRecord& read, Findings& findings)
      : run_(run), read_(read), group_(run.scenario.groups[read.group]), findings_(findings) {}

  void check() {
    if (!read_.limits) {
      report(nullptr, "no such group");
      return;
    }
    for (std::size_t d = 0; d < read_.limits->caps.size(); ++d) {
      const Rate cap = read_.limits->caps[d];
      check_field(cap, group_.limits.caps[d], "a cap of " + to_string(cap), [&](const Change& change) {
        return change.group == read_.group ? change.caps[d] : std::nullopt;
      });
    }
    check_field(read_.limits->mode, group_.limits.mode, "the other mode", [&](const Change& change) {
      return change.group == read_.group && change.action == ChangeAction::kSetMode
                 ? std::optional(change.mode)
                 : std::nullopt;
    });
    for (const auto& [member, presence] : members()) {
      if (presence.at_first == presence.now && !presence.changed) continue;
      check_field(presence.now, presence.at_first,
                  (presence.now ? "the member " : "no member ") + to_string(member),
                  [&, prefix = member](const Change& change) { return membership_after(change, prefix); });
    }
  }

 private:
  struct Presence {
    bool at_first = false;
    bool now = false;
    bool changed = false;
  };

  [[nodiscard]] std::map<Prefix, Presence> members() const {
    std::map<Prefix, Presence> result;
    for (const Prefix& member : group_.members) result[member].at_first = true;
    for (const Prefix& member : read_.members) result[member].now = true;
    for (const TimedChange& timed : run_.contract.changes()) {
      for (const Prefix& member : timed.change->members) result[member].changed = true;
    }
    return result;
  }

  [[nodiscard]] std::optional<bool> membership_after(const Change& change, const Prefix& member) const {
    if (std::ranges::find(change.members, member) == change.members.end()) return std::nullopt;
    if (change.group == read_.group) return change.action != ChangeAction::kRemoveMember;
    return change.action == ChangeAction::kMoveMember ? std::optional(false) : std::nullopt;
  }

  template <typename Value, typename Written>
  void check_field(Value seen, Value first, const std::string& shown, Written written) {
    const TimedChange* binding = nullptr;
    for (const TimedChange& timed : run_.contract.changes()) {
      if (timed.acknowledged <= read_.asked && written(*timed.change)) binding = &timed;
    }
    if (binding == nullptr && seen == first) return;
    for (const TimedChange& timed : run_.contract.changes()) {
      const bool superseded = binding != nullptr && &timed < binding && timed.acknowledged <= binding->sent;
      if (!superseded && timed.sent <= read_.answered && written(*timed.change) == seen) return;
    }
    report(binding, shown);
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

  const Run& run_;
  const ReadRecord& read_;
  const scenario::Group& group_;
  Findings& findings_;
  bool reported_ = false;
};

}  // namespace

void check_reads(const Run& run, Findings& findings) {
  for (const ReadRecord& read : run.history.reads) ReadCheck(run, read, findings).check();
}

}  // namespace tidegate::audit
