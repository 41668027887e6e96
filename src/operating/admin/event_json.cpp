#include "admin/event_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/excerpt.h"
#include "base/units.h"
#include "client/words.h"
#include "config/group.h"
#include "config/quota.h"
#include "config/state/members.h"

namespace tidegate::admin {
namespace {

// By wire::Condition::Kind: its beginning and its end.
constexpr std::array<std::array<const char*, 2>, wire::Condition::Kind_ARRAYSIZE> kConditionNames = {
    {{"cap_full", "cap_eased"},
     {"provider_drops", "provider_drops_ended"},
     {"server_down", "server_up"},
     {"allocator_down", "allocator_up"},
     {"traffic_unknown", "traffic_known"},
     {"traffic_unknown", "traffic_known"},
     {"nodes_unknown", "nodes_known"}}};

// By wire::ServerChange::Step.
constexpr std::array<const char*, wire::ServerChange::Step_ARRAYSIZE> kStepNames = {
    "server_added",   "server_admitted", "server_draining",  "server_drained",
    "server_removed", "server_cordoned", "server_uncordoned"};

Json members_json(const std::string& packed) {
  Json members = Json::array();
  for (std::string_view rest = packed; const std::optional<Prefix> member = take_member(rest);)
    members.push_back(to_string(*member));
  return members;
}

Json settings_json(const wire::GroupEvent::Settings& settings) {
  Json json = to_json(edit_in(settings));
  json["member_count"] = settings.member_count();
  json["ceiling_count"] = settings.ceiling_count();
  GroupPlan plan;
  apply_edit(edit_in(settings), plan);
  add_in_force(plan, passing_of(settings.passing()), json);
  return json;
}

// One that changes a passing state, and nothing else, has a kind of its own.
const char* kind_of(wire::GroupEvent change) {
  if (!change.has_before()) return "group_created";
  if (!change.has_after()) return "group_deleted";
  const PassingStates was = passing_of(change.before().passing());
  const PassingStates is = passing_of(change.after().passing());
  const bool tops_up = is.month->extra() > was.month->extra();
  if (std::ranges::count(std::array{was.boost != is.boost, was.is_suspended != is.is_suspended, tops_up},
                         true) != 1)
    return "group_changed";
  change.mutable_before()->clear_passing();
  change.mutable_after()->clear_passing();
  wire::GroupEvent idle;
  *idle.mutable_before() = *idle.mutable_after() = change.before();
  if (change.SerializeAsString() != idle.SerializeAsString()) return "group_changed";
  if (tops_up) return "group_topped_up";
  if (was.boost != is.boost) return is.boost ? "group_boosted" : "group_boost_ended";
  return is.is_suspended ? "group_suspended" : "group_resumed";
}

void describe(const wire::GroupEvent& change, Json& json) {
  json["kind"] = kind_of(change);
  json["before"] = change.has_before() ? settings_json(change.before()) : Json();
  json["after"] = change.has_after() ? settings_json(change.after()) : Json();
  json["added_members"] = members_json(change.added());
  json["removed_members"] = members_json(change.removed());
  json["set_ceilings"] = Json::array();
  for (const wire::CeilingSpec& spec : change.set_ceilings()) {
    std::string_view member = spec.member();
    json["set_ceilings"].push_back(to_json(Ceiling{take_member(member).value_or(Prefix{}),
                                                   {Rate{spec.ingress_cap()}, Rate{spec.egress_cap()}}}));
  }
  json["removed_ceilings"] = members_json(change.removed_ceilings());
  json["set_minimums"] = Json::array();
  for (const wire::MinimumSpec& spec : change.set_minimums()) {
    std::string_view member = spec.member();
    json["set_minimums"].push_back(to_json(Minimum{take_member(member).value_or(Prefix{}),
                                                   {Rate{spec.ingress_rate()}, Rate{spec.egress_rate()}}}));
  }
  json["removed_minimums"] = members_json(change.removed_minimums());
  json["truncated"] = change.truncated();
}

void describe(const wire::QuotaEvent& quota, Json& json) {
  const std::uint32_t percent = quota.percent();
  json["kind"] = percent == 0                   ? "quota_lifted"
                 : percent < kQuotaMarks.back() ? "quota_warning"
                                                : "quota_reached";
  if (percent != 0) json["percent"] = percent;
  if (quota.allowance() != 0)
    json.update({{"used_bytes", quota.used()}, {"allowed_bytes", quota.allowance()}});
  if (!quota.pool().empty()) json["quota_pool"] = quota.pool();
}

void describe(const wire::ImportEvent& counts, Json& json) {
  json.update({{"kind", "import"},
               {"created", counts.created()},
               {"changed", counts.changed()},
               {"deleted", counts.deleted()},
               {"itemized", counts.itemized()}});
}

Json allocator_names(const google::protobuf::RepeatedPtrField<wire::NodeSpec>& nodes) {
  Json names = Json::array();
  for (const wire::NodeSpec& node : nodes) names.push_back(to_string(allocator_id(node.index())));
  return names;
}

void describe(const wire::LimitsChange& limits, Json& json) {
  json["kind"] = limits.finish() ? "limits_settled" : "limits_changed";
  if (limits.has_min_cap()) json["min_cap"] = limits.min_cap();
  if (limits.has_max_servers()) json["max_servers"] = limits.max_servers();
  if (limits.has_tolerated_dead()) json["tolerated_dead"] = limits.tolerated_dead();
  if (limits.tolerates_zone()) json["tolerated_dead"] = "zone";
}

void describe(const wire::ZoneChange& zone, Json& json) {
  json["kind"] = "zone_changed";
  json["zone"] = zone.zone();
  json["nodes"] = Json::array();
  for (const std::uint32_t index : zone.servers()) json["nodes"].push_back(to_string(server_id(index)));
  for (const std::uint32_t index : zone.replicas()) json["nodes"].push_back(to_string(allocator_id(index)));
}

void describe(const wire::Command& change, Json& json) {
  if (change.has_server() && wire::ServerChange::Step_IsValid(change.server().step())) {
    json["kind"] = kStepNames.at(change.server().step());
    json["node"] = to_string(server_id(change.server().index()));
  } else if (change.has_replicas()) {
    json["kind"] = "allocators_changed";
    json["nodes"] = allocator_names(change.replicas().replicas());
    json["next_nodes"] = allocator_names(change.replicas().next_replicas());
  } else if (change.has_limits()) {
    describe(change.limits(), json);
  } else if (change.has_zone()) {
    describe(change.zone(), json);
  } else if (change.has_raise_level()) {
    json["kind"] = "level_raised";
    json["level"] = change.raise_level();
  } else if (change.has_outage_policy()) {
    json["kind"] = "outage_policy_changed";
    json["outage_policy"] = to_string(outage_policy_from_wire(change.outage_policy()));
  } else if (change.has_create_region()) {
    json["kind"] = "region_created";
  } else if (change.has_fork()) {
    json["kind"] = "region_recovered";
  }
}

void describe(const wire::Condition& condition, Json& json) {
  if (!wire::Condition::Kind_IsValid(condition.kind())) return;
  json["kind"] = kConditionNames.at(condition.kind()).at(condition.ended() ? 1 : 0);
  if (const std::optional<NodeId> node = node_of(id_of(condition))) json["node"] = to_string(*node);
  if (!is_about_a_cap(id_of(condition))) return;
  json["direction"] = kDirectionNames.at(condition.subject() % 2);
  json["uncertain"] = condition.uncertain();
  if (condition.ended()) return;
  json["cap"] = cap_json(Rate{condition.cap()});
  json["shadow"] = condition.shadow();
  json["offered_bps"] = condition.offered();
  json["forwarded_bps"] = condition.forwarded();
  json["dropped_bps"] = condition.dropped();
  json["dropped_below_cap_bps"] = condition.dropped_below_cap();
  if (!condition.cause().empty()) json["cause"] = condition.cause();
}

std::string summary_of_cap(const wire::Condition& condition) {
  const auto rate = [](std::uint64_t bits) { return format_rate(static_cast<double>(bits)); };
  const char* direction = kDirectionNames.at(condition.subject() % 2);
  if (condition.kind() == wire::Condition::CAP_FULL) {
    if (condition.ended()) return fmt::format("{} has room again", direction);
    return fmt::format("{} is offered {}, with a cap of {}{}", direction, rate(condition.offered()),
                       rate(condition.cap()), condition.shadow() ? " in shadow mode" : "");
  }
  if (condition.ended()) return fmt::format("{} no longer loses traffic below its cap", direction);
  return fmt::format("{} loses {} of {} below its cap ({})", direction, rate(condition.dropped_below_cap()),
                     rate(condition.offered()), condition.cause());
}

std::string summary_of(const wire::Condition& condition) {
  const ConditionId id = id_of(condition);
  const bool ended = condition.ended();
  if (is_about_a_cap(id))
    return summary_of_cap(condition) + (condition.uncertain() ? ", but some traffic is unknown" : "");
  if (condition.kind() == wire::Condition::NODES_UNKNOWN)
    return ended ? "nodes are watched again" : "events about nodes may be incomplete";
  const std::string subject = node_of(id) ? to_string(*node_of(id)) : "every server";
  if (!is_about_traffic(id)) return subject + (ended ? " is heard again" : " has fallen silent");
  return fmt::format("events about caps {} the traffic of {}", ended ? "again include" : "leave out",
                     subject);
}

}  // namespace

std::string format_cursor(const EventCursor& cursor) {
  return fmt::format("{}-{}-{}", cursor.region, cursor.position.version, cursor.position.step);
}

absl::StatusOr<EventCursor> parse_event_cursor(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  EventCursor cursor;
  if (parts.size() == 3 && absl::SimpleAtoi(parts[0], &cursor.region) &&
      absl::SimpleAtoi(parts[1], &cursor.position.version) &&
      absl::SimpleAtoi(parts[2], &cursor.position.step))
    return cursor;
  return absl::InvalidArgumentError(
      fmt::format("{} is not a cursor; give an answer's next, or an event's cursor", excerpt(text)));
}

Json event_json(const EventCursor& cursor, const wire::Event& event) {
  Json json;
  json["kind"] = "region_changed";
  json["cursor"] = format_cursor(cursor);
  json["time"] = time_json(event.unix_ms());
  json["summary"] = event.has_condition() ? summary_of(event.condition()) : event.summary();
  if (!event.has_condition()) {
    json["version"] = cursor.position.version;
    json["actor"] = event.actor();
  }
  if (!event.group().empty()) {
    json["group"] = event.group();
    json["serial"] = event.serial();
  }
  if (event.has_group_change()) describe(event.group_change(), json);
  if (event.has_quota()) describe(event.quota(), json);
  if (event.has_import()) describe(event.import(), json);
  if (event.has_region_change()) describe(event.region_change(), json);
  if (event.has_condition()) describe(event.condition(), json);
  return json;
}

}  // namespace tidegate::admin
