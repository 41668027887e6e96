#include <algorithm>
#include <array>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_join.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "base/units.h"
#include "scenario/tables.h"
#include "scenario/words.h"

namespace tidegate::scenario {
namespace {

enum EventColumn : std::uint8_t { kAt, kAction, kTarget, kValue };
constexpr std::array<csv::Column, 4> kColumns = {{{"at_ms"}, {"action"}, {"target"}, {"value"}}};
constexpr std::array<std::string_view, 5> kChangeNames = {"set_cap", "set_mode", "add_member",
                                                          "remove_member", "move_member"};
constexpr std::array<std::string_view, 2> kDirectionNames = {"ingress", "egress"};

struct NumberedEvent {
  Event event;
  std::size_t line;
};

absl::Status read_caps(std::string_view value, Change& change) {
  for (const std::string_view word : words(value)) {
    const auto [key, text] = split_setting(word);
    const auto* const direction = std::ranges::find(kDirectionNames, lowered(key));
    if (direction == kDirectionNames.end())
      return invalid("{} is neither ingress=RATE nor egress=RATE", excerpt(word));
    const auto rate = parse_cap(text);
    if (!rate.ok()) return rate.status();
    if (*rate < kLowestCap || (*rate > kHighestCap && *rate != kUnlimited))
      return invalid("a cap must be from {} to {}", to_string(kLowestCap), to_string(kHighestCap));
    change.caps.at(direction - kDirectionNames.begin()) = *rate;
  }
  return absl::OkStatus();
}

absl::Status read_value(std::string_view value, Change& change) {
  if (value.empty()) return invalid("it is missing");
  if (change.action == ChangeAction::kSetCap) return read_caps(value, change);
  if (change.action == ChangeAction::kSetMode) {
    const auto mode = parse_mode(value);
    change.mode = mode.value_or(Mode::kStrict);
    return change.mode == Mode::kExempt ? invalid("an exempt group has no cap to audit") : mode.status();
  }
  for (const std::string_view word : words(value)) {
    const auto member = parse_prefix(word);
    if (!member.ok()) return member.status();
    change.members.push_back(*member);
  }
  return absl::OkStatus();
}

class EventReader {
 public:
  explicit EventReader(const Scenario& scenario) : scenario_(scenario) {
    for (std::uint32_t i = 0; i < scenario.groups.size(); ++i) groups_[scenario.groups[i].name] = i;
  }

  [[nodiscard]] absl::StatusOr<Event> read(const csv::Row& line) const {
    const auto at = parse_time("at_ms", line.cells[kAt], line.separator);
    if (!at.ok()) return at.status();
    if (*at > scenario_.duration) return invalid("at_ms: the run ends at {}", to_millis(scenario_.duration));
    const auto* const action = std::ranges::find(kChangeNames, lowered(line.cells[kAction]));
    if (action == kChangeNames.end()) return read_fault(*at, line);
    const auto group = groups_.find(line.cells[kTarget]);
    if (group == groups_.end())
      return invalid("target: groups.csv has no group {}", excerpt(line.cells[kTarget]));
    Change change{static_cast<ChangeAction>(action - kChangeNames.begin()), group->second};
    if (auto status = read_value(line.cells[kValue], change); !status.ok())
      return in_context("value", status);
    return Event{*at, std::move(change)};
  }

 private:
  [[nodiscard]] absl::StatusOr<Event> read_fault(Duration at, const csv::Row& line) const {
    auto fault = parse_fault(line.cells[kAction], line.cells[kTarget], line.cells[kValue]);
    if (!parse_fault_action(line.cells[kAction])) {
      return invalid("{}, {}", std::string(fault.status().message()), fmt::join(kChangeNames, ", "));
    }
    if (!fault.ok()) return fault.status();
    if (auto status = check_nodes_exist(*fault, scenario_.servers, scenario_.allocators); !status.ok())
      return status;
    return Event{at, *std::move(fault)};
  }

  const Scenario& scenario_;
  absl::flat_hash_map<std::string, std::uint32_t> groups_;
};

// Follows the members that the events touch, to refuse now what the admin API would refuse during the run.
class MemberCheck {
 public:
  MemberCheck(const Scenario& scenario, const std::vector<NumberedEvent>& events) : scenario_(scenario) {
    const bool needed = std::ranges::any_of(events, [](const NumberedEvent& numbered) {
      const auto* const change = std::get_if<Change>(&numbered.event.what);
      return change != nullptr && !change->members.empty();
    });
    for (std::uint32_t group = 0; needed && group < scenario.groups.size(); ++group) {
      for (const Prefix& member : scenario.groups[group].members) owners_.emplace(member, group);
    }
  }

  absl::Status apply(const Change& change) {
    for (const Prefix& member : change.members) {
      const auto held = overlapping(member);
      const bool exact = held != owners_.end() && held->first == member;
      const bool own = exact && held->second == change.group;
      if (change.action == ChangeAction::kRemoveMember) {
        if (!own) return invalid("value: {} is not a member of that group by then", to_string(member));
        owners_.erase(held);
      } else if (held == owners_.end() || own || (exact && change.action == ChangeAction::kMoveMember)) {
        owners_[member] = change.group;
      } else {
        return invalid("value: {} overlaps {} of {}", to_string(member), to_string(held->first),
                       scenario_.groups[held->second].name);
      }
    }
    return absl::OkStatus();
  }

 private:
  using Owners = absl::btree_map<Prefix, std::uint32_t>;

  Owners::iterator overlapping(const Prefix& member) {
    const auto next = owners_.lower_bound(member);
    if (next != owners_.end() && next->first.overlaps(member)) return next;
    return next != owners_.begin() && std::prev(next)->first.overlaps(member) ? std::prev(next)
                                                                              : owners_.end();
  }

  const Scenario& scenario_;
  Owners owners_;
};

std::string value_text(const Change& change) {
  if (change.action == ChangeAction::kSetMode) return std::string(to_string(change.mode));
  std::vector<std::string> parts;
  for (std::size_t d = 0; d < change.caps.size(); ++d) {
    if (change.caps[d]) parts.push_back(fmt::format("{}={}", kDirectionNames[d], to_string(*change.caps[d])));
  }
  for (const Prefix& member : change.members) parts.push_back(to_string(member));
  return absl::StrJoin(parts, " ");
}

std::string_view action_name(const Change& change) {
  return kChangeNames.at(static_cast<std::size_t>(change.action));
}

}  // namespace

std::vector<csv::Problem> read_events(std::string_view bytes, Scenario& scenario) {
  const EventReader reader(scenario);
  std::vector<NumberedEvent> events;
  std::vector<csv::Problem> problems = csv::read_table(bytes, kColumns, [&](const csv::Row& line) {
    auto event = reader.read(line);
    if (event.ok()) events.push_back({*event, line.line});
    return event.status();
  });
  if (!problems.empty()) return problems;
  std::ranges::stable_sort(events, {}, [](const NumberedEvent& numbered) { return numbered.event.at; });
  MemberCheck members(scenario, events);
  for (auto& [event, line] : events) {
    const auto* const change = std::get_if<Change>(&event.what);
    const absl::Status status = change == nullptr ? absl::OkStatus() : members.apply(*change);
    if (!status.ok()) return {{line, std::string(status.message())}};
    scenario.events.push_back(std::move(event));
  }
  return {};
}

std::string write_events(const Scenario& scenario) {
  std::string text = "at_ms,action,target,value\n";
  for (const Event& event : scenario.events) {
    if (const auto* const fault = std::get_if<Fault>(&event.what)) {
      text += fmt::format("{},{},{},{}\n", to_millis(event.at), to_string(fault->action),
                          to_string(fault->target), value_text(*fault));
    } else {
      const auto& change = std::get<Change>(event.what);
      text += fmt::format("{},{},{},{}\n", to_millis(event.at), action_name(change),
                          scenario.groups[change.group].name, value_text(change));
    }
  }
  return text;
}

std::string describe(const Scenario& scenario, const Change& change) {
  return fmt::format("{} {} {}", action_name(change), scenario.groups[change.group].name, value_text(change));
}

}  // namespace tidegate::scenario
