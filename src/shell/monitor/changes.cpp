#include "monitor/changes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "client/cap_words.h"
#include "client/words.h"
#include "config/state/members.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

using telemetry::Second;

constexpr std::size_t kMostChanges = 200;

struct Change {
  Second at = 0;
  std::string setting;
  Json member;  // Null for a setting of the whole group.
  Json before;
  Json after;
  std::string summary;
};

void list_limits(const FormerSettings& former, const GroupLimits& next, std::vector<Change>& changes) {
  const GroupLimits& old = former.limits;
  for (std::size_t direction = 0; direction < 2; ++direction) {
    if (old.caps[direction] == next.caps[direction]) continue;
    const Json before = cap_json(old.caps[direction]);
    const Json after = cap_json(next.caps[direction]);
    changes.push_back({former.until, fmt::format("{}_cap", kDirectionNames[direction]), nullptr, before,
                       after,
                       fmt::format("the {} cap went from {} to {}", kDirectionNames[direction],
                                   cap_in_words(before), cap_in_words(after))});
  }
  if (old.mode != next.mode) {
    changes.push_back(
        {former.until, "mode", nullptr, to_string(old.mode), to_string(next.mode),
         fmt::format("the mode went from {} to {}", to_string(old.mode), to_string(next.mode))});
  }
  if (old.shadow != next.shadow) {
    changes.push_back({former.until, "shadow", nullptr, old.shadow, next.shadow,
                       next.shadow ? "shadow mode was turned on" : "shadow mode was turned off"});
  }
}

void list_ceiling(Second at, const CeilingChange& ceiling, std::vector<Change>& changes) {
  for (int direction = 0; direction < 2; ++direction) {
    if (ceiling.before(direction) == ceiling.after(direction)) continue;
    const Json before = cap_json(Rate{ceiling.before(direction)});
    const Json after = cap_json(Rate{ceiling.after(direction)});
    changes.push_back({at, fmt::format("{}_ceiling", kDirectionNames[direction]), ceiling.member(), before,
                       after,
                       fmt::format("the {} ceiling of {} went from {} to {}", kDirectionNames[direction],
                                   ceiling.member(), cap_in_words(before), cap_in_words(after))});
  }
}

std::string move_in_words(const Move& move) {
  if (!move.has_from()) return "joined " + move.to().name();
  if (!move.has_to()) return fmt::format("left {} for no group", move.from().name());
  return fmt::format("moved from {} to {}", move.from().name(), move.to().name());
}

void list_move(const Move& move, std::vector<Change>& changes) {
  std::string_view packed = move.first_member();
  const std::optional<Prefix> first = take_member(packed);
  if (!first) return;
  const std::string more =
      move.member_count() > 1 ? fmt::format(" and {} more", move.member_count() - 1) : "";
  changes.push_back({move.second(), "group", to_string(*first),
                     move.has_from() ? Json(move.from().name()) : Json(),
                     move.has_to() ? Json(move.to().name()) : Json(),
                     fmt::format("{}{} {}", to_string(*first), more, move_in_words(move))});
}

// Appends `cap` to a list of caps in force, unless it is the last one already.
void note_cap(Json& caps, Second from, const Json& cap) {
  if (caps.empty() || caps.back().at("cap") != cap)
    caps.push_back({{"from", format_time(from)}, {"cap", cap}});
}

Rate present_ceiling(const GroupPtr& group, const std::string& member, std::size_t direction) {
  const absl::StatusOr<Prefix> prefix = parse_prefix(member);
  const PlacedCeiling* ceiling = group && prefix.ok() ? group->ceiling_over(*prefix) : nullptr;
  return ceiling != nullptr ? ceiling->caps[direction] : kUnlimited;
}

}  // namespace

void add_changes(Json& answer, const ExplainedGroup& group, telemetry::Span span,
                 const std::optional<std::string>& address) {
  const absl::StatusOr<Prefix> subject = parse_member(address.value_or(""));
  std::vector<Change> changes;
  for (std::size_t index = 0; index < group.former.size() && group.former[index].until < span.until;
       ++index) {
    const FormerSettings& former = group.former[index];
    for (const CeilingChange& ceiling : former.ceilings) {
      if (!subject.ok() || parse_member(ceiling.member()).value_or(*subject).in({}).overlaps(subject->in({})))
        list_ceiling(former.until, ceiling, changes);
    }
    list_limits(former, group.limits_after(index + 1), changes);
  }
  const std::size_t left_out = changes.size() - std::min(changes.size(), kMostChanges);
  changes.erase(changes.begin(), changes.begin() + static_cast<std::ptrdiff_t>(left_out));
  for (const Move& move : group.moves) list_move(move, changes);
  std::ranges::stable_sort(changes, {}, &Change::at);

  answer["changes_left_out"] = left_out;
  Json& list = answer["changes"] = Json::array();
  for (const Change& change : changes) {
    list.push_back({{"at", format_time(change.at)},
                    {"setting", change.setting},
                    {"member", change.member},
                    {"before", change.before},
                    {"after", change.after},
                    {"summary", change.summary}});
  }
}

Json caps_in_force(const ExplainedGroup& group, std::size_t direction, telemetry::Span span,
                   const Json& each_second) {
  Json logged = Json::array();
  note_cap(logged, span.from, cap_json(group.limits_in(span.from - 1).caps[direction]));
  for (std::size_t index = 0; index < group.former.size(); ++index) {
    if (const Second at = group.former[index].until; span.contains(at))
      note_cap(logged, at, cap_json(group.limits_after(index + 1).caps[direction]));
  }
  Json seen = Json::array();
  for (Second at = span.from; const Json& cap : each_second) note_cap(seen, at++, cap);
  const auto is_logged = [&](const Json& one) {
    return std::ranges::any_of(logged, [&](const Json& other) { return other.at("cap") == one.at("cap"); });
  };
  return std::ranges::all_of(seen, is_logged) ? logged : seen;
}

Json ceilings_in_force(const ExplainedGroup& group, const std::string& member, std::size_t direction,
                       telemetry::Span span) {
  const auto index = static_cast<int>(direction);
  Json caps = Json::array();
  for (const FormerSettings& former : group.former) {
    const auto change = std::ranges::find(former.ceilings, member, &CeilingChange::member);
    if (change == former.ceilings.end() || former.until < span.from) continue;
    if (caps.empty()) note_cap(caps, span.from, cap_json(Rate{change->before(index)}));
    if (former.until < span.until) note_cap(caps, former.until, cap_json(Rate{change->after(index)}));
  }
  if (caps.empty()) note_cap(caps, span.from, cap_json(present_ceiling(group.present, member, direction)));
  return caps;
}

std::string summarise_caps(const Json& caps) {
  return caps.size() > 1 ? fmt::format(" The cap was {}.", caps_in_words(caps)) : "";
}

}  // namespace tidegate::monitor
