#include "monitor/answers.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>

#include "client/group_json.h"
#include "client/words.h"
#include "monitor/rollout_watch.h"
#include "monitor/summary.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

using telemetry::ExplainedDirection;
using telemetry::ExplainedSecond;
using telemetry::Traffic;

Json cause_json(const Traffic& traffic) {
  const std::optional<telemetry::Cause> cause = traffic.main_cause();
  return cause ? Json(to_string(*cause)) : Json();
}

// Adds one measure's total, mean and one-second peak, and its rate in each second.
template <typename Measure>
void add_measure(Json& json, const std::string& name, const ExplainedDirection& direction, Measure measure) {
  std::vector<std::uint64_t> rates;
  rates.reserve(direction.seconds.size());
  for (const ExplainedSecond& second : direction.seconds)
    rates.push_back(std::invoke(measure, second.traffic) * 8);
  const std::uint64_t bytes = std::invoke(measure, direction.total);
  json[name] = {{"bytes", bytes},
                {"mean_bps", rates.empty() ? 0 : bytes * 8 / rates.size()},
                {"peak_bps", rates.empty() ? 0 : std::ranges::max(rates)},
                {"each_second_bps", rates}};
}

Json carrier_json(const telemetry::Carrier& carrier, telemetry::Span span) {
  const auto mean = [&](std::uint64_t bytes) {
    return bytes * 8 / static_cast<std::uint64_t>(span.length());
  };
  const double slice = carrier.last.slice_ppm / 1e6;
  return {{"id", to_string(server_id(carrier.server))},
          {"lease", to_string(carrier.footing)},
          {"seconds_without_lease", carrier.seconds_without_lease},
          {"slice", slice},
          {"slice_bps", std::llround(slice * static_cast<double>(carrier.last.cap.bits_per_second))},
          {"last_traffic_at", format_time(carrier.last_second)},
          {"last_offered_bps", carrier.last.offered * 8},
          {"offered_bps", mean(carrier.sum.offered)},
          {"peak_offered_bps", carrier.peak_offered * 8},
          {"forwarded_bps", mean(carrier.sum.forwarded)},
          {"dropped_bps", mean(carrier.sum.all_dropped())},
          {"socket_dropped_packets", carrier.socket_dropped_packets}};
}

// A second without traffic has no record of the cap, and takes that of the second before.
std::vector<std::uint64_t> caps_by_second(const ExplainedDirection& direction, Rate current) {
  const auto first =
      std::ranges::find_if(direction.seconds, [](const auto& second) { return second.cap != Rate{}; });
  Rate cap = first == direction.seconds.end() ? current : first->cap;
  std::vector<std::uint64_t> caps;
  for (const ExplainedSecond& second : direction.seconds) {
    if (second.cap != Rate{}) cap = second.cap;
    caps.push_back(cap.bits_per_second);
  }
  return caps;
}

Json direction_json(const ExplainedDirection& direction, telemetry::Span span, Rate current_cap) {
  const auto dropping = [&](bool shadow) {
    return std::ranges::any_of(direction.seconds, [&](const ExplainedSecond& second) {
      return second.shadow == shadow && second.traffic.all_dropped() > 0;
    });
  };
  const bool shadow = std::ranges::any_of(direction.seconds, &ExplainedSecond::shadow);
  const std::vector<std::uint64_t> caps = caps_by_second(direction, current_cap);
  std::uint64_t shadow_bytes = 0;
  for (const ExplainedSecond& second : direction.seconds)
    shadow_bytes += second.shadow
                        ? second.traffic.all_dropped() - second.traffic.dropped_by(telemetry::Cause::kTooBig)
                        : 0;

  std::string summary = summarise(direction, shadow && !dropping(false));
  if (dropping(false) && dropping(true)) {
    summary +=
        " Shadow mode forwarded " + format_bytes(static_cast<double>(shadow_bytes)) + " of it all the same.";
  }
  Json json = {{"cap", caps.empty() ? current_cap.bits_per_second : caps.back()},
               {"current_cap", current_cap.bits_per_second},
               {"cause", cause_json(direction.total)},
               {"summary", summary},
               {"shadow", shadow},
               {"shadow_dropped_bytes", shadow_bytes},
               {"stranded_on", Json::array()},
               {"episodes", Json::array()},
               {"servers", Json::array()}};
  for (const telemetry::Cause cause : telemetry::kCauses) {
    json["dropped_bytes_by_cause"][std::string(to_string(cause))] = direction.total.dropped_by(cause);
  }
  for (const std::uint16_t server : direction.stranded_on)
    json["stranded_on"].push_back(to_string(server_id(server)));
  for (const Episode& episode : episodes_of(direction, span.from)) {
    json["episodes"].push_back({{"from", format_time(episode.span.from)},
                                {"seconds", episode.span.length()},
                                {"cause", to_string(episode.cause)},
                                {"dropped_bytes", episode.dropped_bytes}});
  }
  for (const telemetry::Carrier& carrier : direction.carriers)
    json["servers"].push_back(carrier_json(carrier, span));
  add_measure(json, "offered", direction, &Traffic::offered);
  add_measure(json, "forwarded", direction, &Traffic::forwarded);
  add_measure(json, "dropped", direction, &Traffic::all_dropped);
  add_measure(json, "dropped_below_cap", direction, &Traffic::dropped_below_cap);
  json["each_second_cap"] = caps;
  return json;
}

Json period_json(const std::vector<telemetry::IntervalState>& intervals) {
  const auto with_gaps =
      std::ranges::count_if(intervals, [](const auto& interval) { return !interval.gaps.empty(); });
  return {{"from", intervals.empty() ? Json() : Json(format_time(intervals.front().start))},
          {"until",
           intervals.empty() ? Json() : Json(format_time(intervals.back().start + telemetry::kInterval))},
          {"interval_seconds", telemetry::kInterval},
          {"interval_count", intervals.size()},
          {"intervals_with_gaps", with_gaps},
          {"open", !intervals.empty() && intervals.back().open}};
}

Json totals_json(const telemetry::GroupUsage& usage, const Serials& in_shadow) {
  Json json = {{"group", usage.group.name},
               {"serial", usage.group.serial},
               {"shadow", in_shadow.contains(usage.group.serial)}};
  for (std::size_t direction = 0; direction < 2; ++direction) {
    const telemetry::DirectionUsage& totals = usage.directions[direction];
    json[kDirectionNames[direction]] = {
        {"bytes", totals.total_bytes},
        {"p95_bps", totals.p95_bits_per_second ? Json(std::llround(*totals.p95_bits_per_second)) : Json()}};
  }
  return json;
}

Json node_json(const std::optional<NodeId>& node) { return node ? Json(to_string(*node)) : Json(); }

Json fleet_json(const FleetStatus& fleet) {
  Json json = {{"replica", to_string(fleet.self)}, {"leader", node_json(fleet.leader)},
               {"owner", node_json(fleet.owner)},  {"version", fleet.version},
               {"allocators", Json::array()},      {"servers", Json::array()}};
  for (const FleetReplica& replica : fleet.replicas) {
    const bool heard = replica.id == fleet.self || is_heard(replica.last_heard);
    json["allocators"].push_back({{"id", to_string(replica.id)},
                                  {"state", !heard            ? "silent"
                                            : replica.serving ? "serving"
                                                              : "starting"}});
  }
  for (const FleetServer& server : fleet.servers) {
    json["servers"].push_back({{"id", to_string(server.id)},
                               {"state", is_heard(server.last_heard) ? to_string(server.footing) : "silent"},
                               {"active", server.state == ServerState::kActive},
                               {"version", server.applied_version}});
  }
  return json;
}

}  // namespace

std::string explanation_json(const ExplainedGroup& group, const telemetry::Explanation& explanation) {
  Json json = {{"group", group.name},
               {"serial", group.limits.serial},
               {"address", group.address ? Json(*group.address) : Json()},
               {"mode", to_string(group.limits.mode)},
               {"shadow", group.limits.shadow},
               {"from", format_time(explanation.span.from)},
               {"until", format_time(explanation.span.until)},
               {"seconds", explanation.span.length()},
               {"complete", explanation.blanks.empty()},
               {"missing", Json::array()}};
  for (const telemetry::Blank& blank : explanation.blanks) {
    json["missing"].push_back(
        {{"node", to_string(blank.node)}, {"reason", to_string(blank.kind)}, {"seconds", blank.seconds}});
  }
  for (std::size_t direction = 0; direction < 2; ++direction) {
    json[kDirectionNames[direction]] =
        direction_json(explanation.directions[direction], explanation.span, group.limits.caps[direction]);
  }
  return to_text(json);
}

std::string group_usage_json(const Serials& in_shadow, const telemetry::UsagePage& page) {
  const telemetry::GroupUsage& usage = page.report.groups.front();
  Json json = totals_json(usage, in_shadow);
  json["serials"] = page.namesakes;
  json.update(period_json(page.report.intervals));
  Json& rows = json["intervals"] = Json::array();
  for (std::size_t index = 0; const telemetry::IntervalState& interval : page.report.intervals) {
    Json gaps = Json::array();
    for (const telemetry::Gap& gap : interval.gaps) {
      gaps.push_back({{"server", to_string(server_id(gap.server))}, {"seconds", gap.seconds}});
    }
    rows.push_back({{"start", format_time(interval.start)},
                    {"ingress_bytes", usage.directions[0].bytes[index]},
                    {"egress_bytes", usage.directions[1].bytes[index]},
                    {"open", interval.open},
                    {"servers_with_gaps", interval.servers_with_gaps},
                    {"gaps", std::move(gaps)}});
    ++index;
  }
  return to_text(json);
}

std::string usage_list_json(const Serials& in_shadow, const telemetry::UsagePage& page) {
  Json json = period_json(page.report.intervals);
  json["next_after"] = page.next_after ? Json(*page.next_after) : Json();
  Json& groups = json["groups"] = Json::array();
  for (const telemetry::GroupUsage& usage : page.report.groups)
    groups.push_back(totals_json(usage, in_shadow));
  return to_text(json);
}

std::string overview_json(const FleetStatus& fleet, std::size_t groups, const telemetry::Busiest& busiest) {
  Json json = fleet_json(fleet);
  const std::uint64_t over_cap = busiest.total.dropped[static_cast<std::size_t>(DropCause::kOverCap)];
  json.update({{"groups", groups},
               {"at", busiest.second == 0 ? Json() : Json(format_time(busiest.second))},
               {"servers_heard", busiest.servers_heard},
               {"offered_bps", busiest.total.offered * 8},
               {"forwarded_bps", busiest.total.forwarded * 8},
               {"dropped_over_cap_bps", over_cap * 8},
               {"dropped_below_cap_bps", (busiest.total.all_dropped() - over_cap) * 8},
               {"busiest", Json::array()}});
  for (const telemetry::BusyCap& cap : busiest.caps) {
    json["busiest"].push_back({{"group", cap.name},
                               {"direction", kDirectionNames[cap.key % 2]},
                               {"shadow", cap.shadow},
                               {"cap", cap.cap.bits_per_second},
                               {"servers", cap.servers},
                               {"offered_bps", cap.traffic.offered * 8},
                               {"forwarded_bps", cap.traffic.forwarded * 8},
                               {"dropped_bps", cap.traffic.all_dropped() * 8},
                               {"cause", cause_json(cap.traffic)}});
  }
  return to_text(json);
}

}  // namespace tidegate::monitor
