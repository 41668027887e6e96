#include "monitor/answers.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <nlohmann/json.hpp>
#include <numeric>

#include "client/group_json.h"
#include "client/words.h"
#include "monitor/changes.h"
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

std::uint64_t mean_bps(std::uint64_t bytes, telemetry::Span span) {
  return bytes * 8 / static_cast<std::uint64_t>(std::max<telemetry::Second>(span.length(), 1));
}

// To the microsecond.
double mean_delay_ms(const auto& bytes) { return std::round(telemetry::mean_wait_millis(bytes) * 1e3) / 1e3; }

Json delay_json(const ExplainedDirection& direction) {
  Json json = {{"mean_ms", mean_delay_ms(direction.total)},
               {"longest_ms", direction.total.longest_wait_micros / 1e3},
               {"each_second_mean_ms", Json::array()},
               {"each_second_longest_ms", Json::array()}};
  for (const ExplainedSecond& second : direction.seconds) {
    json["each_second_mean_ms"].push_back(mean_delay_ms(second.traffic));
    json["each_second_longest_ms"].push_back(second.traffic.longest_wait_micros / 1e3);
  }
  return json;
}

// A group can have thousands of ceilings, so only those that are shown are named, removed ones included.
CeilingNames names_of(const ExplainedDirection& direction, const ExplainedGroup& group) {
  const auto is_shown = [&](telemetry::Serial serial) {
    return std::ranges::count(direction.talkers.ceilings, serial, &telemetry::Talker::ceiling) > 0 ||
           std::ranges::count(direction.busiest_ceilings, serial, &telemetry::Line::ceiling) > 0;
  };
  CeilingNames names;
  for (const FormerSettings& former : group.former) {
    for (const CeilingChange& ceiling : former.ceilings) {
      if (is_shown(ceiling.serial())) names[ceiling.serial()] = ceiling.member();
    }
  }
  if (!group.present) return names;
  for (const PlacedCeiling& ceiling : group.present->ceilings) {
    if (is_shown(ceiling.serial)) names[ceiling.serial] = to_string(ceiling.member);
  }
  return names;
}

void add_talkers(Json& json, const telemetry::Ranking& ranking, telemetry::Span span,
                 const CeilingNames& ceilings) {
  json["top_talkers"] = json["ceilings"] = Json::array();
  for (const telemetry::Talker& talker : ranking.addresses) {
    json["top_talkers"].push_back({{"address", to_string(talker.address)},
                                   {"offered_bps", mean_bps(talker.offered(), span)},
                                   {"forwarded_bps", mean_bps(talker.forwarded, span)},
                                   {"samples", talker.samples}});
  }
  for (const telemetry::Talker& ceiling : ranking.ceilings) {
    const auto member = ceilings.find(ceiling.ceiling);
    json["ceilings"].push_back({{"member", member == ceilings.end() ? Json() : Json(member->second)},
                                {"dropped_bytes", ceiling.dropped},
                                {"dropped_bps", mean_bps(ceiling.dropped, span)}});
  }
}

Json ceiling_rates_json(const ExplainedDirection& direction, telemetry::Span span,
                        const CeilingNames& names) {
  Json rates = Json::array();
  for (const telemetry::Line& sum : direction.busiest_ceilings) {
    const auto member = names.find(sum.ceiling);
    rates.push_back({{"member", member == names.end() ? Json() : Json(member->second)},
                     {"cap", cap_json(sum.cap)},
                     {"offered_bps", mean_bps(sum.offered, span)},
                     {"forwarded_bps", mean_bps(sum.forwarded, span)}});
  }
  return rates;
}

// Adds one measure's total, mean and one-second peak, and its rate in each second.
template <typename Measure, typename Part = decltype(&ExplainedSecond::traffic)>
void add_measure(Json& json, const std::string& name, const ExplainedDirection& direction, Measure measure,
                 Part part = &ExplainedSecond::traffic) {
  std::vector<std::uint64_t> rates;
  rates.reserve(direction.seconds.size());
  for (const ExplainedSecond& second : direction.seconds)
    rates.push_back(std::invoke(measure, std::invoke(part, second)) * 8);
  const std::uint64_t bits = std::reduce(rates.begin(), rates.end());
  json[name] = {{"bytes", bits / 8},
                {"mean_bps", rates.empty() ? 0 : bits / rates.size()},
                {"peak_bps", rates.empty() ? 0 : std::ranges::max(rates)},
                {"each_second_bps", rates}};
}

// The fields that describe drops. `part` picks which of each second's drops those are.
template <typename Part>
Json drops_json(const ExplainedDirection& direction, Part part) {
  Traffic total;
  for (const ExplainedSecond& second : direction.seconds) total.add(std::invoke(part, second));
  Json json = {{"cause", cause_json(total)}, {"cause_below_cap", cause_json(total.below_cap())}};
  for (const telemetry::Cause cause : telemetry::kCauses)
    json["dropped_bytes_by_cause"][std::string(to_string(cause))] = total.dropped_by(cause);
  add_measure(json, "dropped", direction, &Traffic::all_dropped, part);
  add_measure(json, "dropped_below_cap", direction, &Traffic::dropped_below_cap, part);
  return json;
}

Json carrier_json(const telemetry::Carrier& carrier, telemetry::Span span) {
  const auto mean = [&](std::uint64_t bytes) { return mean_bps(bytes, span); };
  const Rate cap = carrier.last.cap == kUnlimited || carrier.last.cap == kBlocked ? Rate{} : carrier.last.cap;
  const double slice = carrier.last.slice_ppm / 1e6;
  const std::uint64_t slice_bps = std::llround(slice * static_cast<double>(cap.bits_per_second));
  const bool has_pool = cap != Rate{} && allows_tokens(carrier.lease_state);
  return {
      {"id", to_string(server_id(carrier.server))},
      {"lease", to_string(carrier.lease_state)},
      {"seconds_without_lease", carrier.seconds_without_lease},
      {"seconds_on_even_share", carrier.seconds_on_even_share},
      {"far", carrier.is_far},
      {"slice", slice},
      {"slice_bps", slice_bps},
      {"pool_bps", has_pool ? telemetry::minus(carrier.last.passed() * 8, slice_bps) : 0},
      {"last_traffic_at", format_time(carrier.last_second)},
      {"last_offered_bps", (carrier.last.offered + carrier.last.refused_elsewhere) * 8},
      {"offered_bps", mean(carrier.sum.offered + carrier.sum.refused_elsewhere)},
      {"peak_offered_bps", carrier.peak_offered * 8},
      {"forwarded_bps", mean(carrier.sum.forwarded)},
      {"dropped_bps", mean(carrier.sum.all_dropped() + carrier.sum.refused_elsewhere + carrier.socket_bytes)},
      {"shadow_dropped_bps", mean(carrier.shadow_dropped)},
      {"mean_delay_ms", mean_delay_ms(carrier.sum)},
      {"longest_delay_ms", carrier.sum.longest_wait_micros / 1e3},
      {"socket_dropped_packets", carrier.socket_dropped_packets}};
}

// A second with traffic has the cap that the servers went by. The last such also stands for a deleted group
// whose settings are not on record.
Json caps_by_second(const telemetry::Explanation& explanation, const ExplainedGroup& group,
                    std::size_t index) {
  const std::vector<ExplainedSecond>& seconds = explanation.directions[index].seconds;
  const auto has_cap = [](const ExplainedSecond& second) { return second.cap != Rate{}; };
  const auto first = std::ranges::find_if(seconds, has_cap);
  Rate seen = first == seconds.end() ? Rate{} : first->cap;
  Json caps = Json::array();
  for (telemetry::Second at = explanation.span.from; const ExplainedSecond& second : seconds) {
    if (has_cap(second)) seen = second.cap;
    const Rate recorded = group.limits_in(at++).caps[index];
    caps.push_back(cap_json(has_cap(second) || recorded == Rate{} ? seen : recorded));
  }
  return caps;
}

Json direction_json(const telemetry::Explanation& explanation, const ExplainedGroup& group,
                    std::size_t index) {
  const ExplainedDirection& direction = explanation.directions[index];
  const telemetry::Span span = explanation.span;
  const Rate current_cap = group.limits.caps[index];
  const auto dropping = [&](bool shadow) {
    return std::ranges::any_of(direction.seconds, [&](const ExplainedSecond& second) {
      return second.shadow == shadow && second.traffic.all_dropped() > 0;
    });
  };
  const bool shadow = std::ranges::any_of(direction.seconds, &ExplainedSecond::shadow) && !dropping(false);
  const Json caps = caps_by_second(explanation, group, index);
  const Json shadow_drops = drops_json(direction, &ExplainedSecond::shadow_drops);

  const CeilingNames ceilings = names_of(direction, group);
  std::string summary = summarise(direction, shadow, ceilings);
  summary += summarise_delay(direction.total);
  if (group.limits_in(span.until).mode == Mode::kExempt)
    summary += " Traffic with an exempt group is neither capped nor counted.";
  const auto is_absent = [](const telemetry::Blank& blank) {
    return blank.kind < telemetry::Blank::Kind::kAveraged;
  };
  if (std::ranges::any_of(explanation.blanks, is_absent))
    summary += " This leaves out servers whose data is missing.";
  Json json = {{"cap", caps.empty() ? cap_json(current_cap) : caps.back()},
               {"current_cap", cap_json(current_cap)},
               {"delay", delay_json(direction)},
               {"summary", summary},
               {"shadow", shadow},
               {"shadow_dropped_bytes", shadow_drops.at("dropped").at("bytes")},
               {"shadow_drops", shadow_drops},
               {"real_drops", drops_json(direction, &ExplainedSecond::real_drops)},
               {"stranded_on", Json::array()},
               {"other_groups", Json::array()},
               {"episodes", Json::array()},
               {"servers", Json::array()}};
  for (const std::uint16_t server : direction.stranded_on)
    json["stranded_on"].push_back(to_string(server_id(server)));
  for (const telemetry::NamedGroup& other : direction.other_groups)
    json["other_groups"].push_back(other.name);
  for (const Episode& episode : episodes_of(direction, span.from)) {
    json["episodes"].push_back({{"from", format_time(episode.span.from)},
                                {"seconds", episode.span.length()},
                                {"cause", to_string(episode.cause)},
                                {"shadow", episode.shadow},
                                {"dropped_bytes", episode.dropped_bytes}});
  }
  for (const telemetry::Carrier& carrier : direction.carriers)
    json["servers"].push_back(carrier_json(carrier, span));
  add_measure(json, "offered", direction, &Traffic::offered);
  add_measure(json, "forwarded", direction, &Traffic::forwarded);
  json.update(drops_json(direction, &ExplainedSecond::traffic));
  add_measure(json, "marked", direction, &Traffic::marked);
  add_talkers(json, direction.talkers, span, ceilings);
  json["ceiling_rates"] = ceiling_rates_json(direction, span, ceilings);
  json["each_second_cap"] = caps;
  return json;
}

// Adds the caps that were in force to a direction, to its summary and to each of its ceilings.
void add_caps(Json& direction, const ExplainedGroup& group, std::size_t index, telemetry::Span span) {
  const Json caps = caps_in_force(group, index, span, direction.at("each_second_cap"));
  direction["caps"] = caps;
  direction["cap"] = caps.back().at("cap");
  if (!direction.at("cause").is_null())
    direction.at("summary").get_ref<std::string&>() += summarise_caps(caps);
  for (Json& ceiling : direction.at("ceilings")) {
    const Json member = ceiling.at("member");
    ceiling["caps"] = member.is_null() ? Json::array() : ceilings_in_force(group, member, index, span);
  }
}

// Makes a direction's summary cover the subject's other groups too, if they had traffic.
void summarise_elsewhere(Json& answer, const char* direction) {
  const bool by_name = answer.at("address").is_null();
  std::string others;
  for (const Json& stay : answer.at("elsewhere")) {
    if (stay.at(direction).at("offered").at("bytes") == 0) continue;
    const std::string name = by_name ? "another group of this name" : stay.at("group").get<std::string>();
    others += said_of_group(name, stay.at(direction).at("summary").get<std::string>()) + " ";
  }
  if (others.empty()) return;
  Json& own = answer.at(direction);
  const std::string name = by_name ? "this group" : answer.at("group").get<std::string>();
  own["summary"] = others + said_of_group(name, own.at("summary").get<std::string>());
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

Json group_json(const ExplainedGroup& group, const telemetry::Explanation& explanation,
                telemetry::Second settings_at, const std::optional<std::string>& address) {
  const GroupLimits& then = group.limits_in(settings_at);
  Json json = {{"group", group.name},
               {"serial", group.limits.serial},
               {"address", group.address ? Json(*group.address) : Json()},
               {"at", group.at ? Json(format_time(*group.at)) : Json()},
               {"moved", group.moved},
               {"partly", group.partly},
               {"also_in", group.also_in},
               {"deleted", group.present == nullptr},
               {"protected", group.present && group.present->plan.is_protected},
               {"mode", to_string(then.mode)},
               {"shadow", then.shadow},
               {"from", format_time(explanation.span.from)},
               {"until", format_time(explanation.span.until)},
               {"seconds", explanation.span.length()},
               {"complete", explanation.blanks.empty() && !group.unsure},
               {"each_second_lacking", explanation.lacking},
               {"missing", Json::array()}};
  if (group.present) {
    json["plan"] = to_json(edit_of(group.present->plan));
    for (const Minimum& minimum : group.present->minimums) json["minimums"].push_back(to_json(minimum));
    add_in_force(group.present->plan, group.present->passing, json);
  }
  for (const telemetry::Blank& blank : explanation.blanks) {
    json["missing"].push_back(
        {{"node", to_string(blank.node)}, {"reason", to_string(blank.kind)}, {"seconds", blank.seconds}});
  }
  if (group.unsure) {
    json["missing"].push_back({{"node", to_string(*group.unsure)},
                               {"reason", "changes_unknown"},
                               {"seconds", explanation.span.length()}});
  }
  for (std::size_t direction = 0; direction < 2; ++direction) {
    json[kDirectionNames[direction]] = direction_json(explanation, group, direction);
    add_caps(json[kDirectionNames[direction]], group, direction, explanation.span);
  }
  add_changes(json, group, explanation.span, address);
  return json;
}

}  // namespace

std::string explanation_json(const ExplainedGroup& group, const telemetry::Explanation& explanation,
                             std::span<const ExplainedStay> elsewhere) {
  Json json = group_json(group, explanation, group.at.value_or(std::numeric_limits<telemetry::Second>::max()),
                         group.address);
  json["elsewhere"] = Json::array();
  json["on_networks"] = Json::array();
  for (const NetworkHolder& other : group.on_networks)
    json["on_networks"].push_back({{"address", other.address}, {"group", other.group}});
  for (const ExplainedStay& stay : elsewhere)
    json["elsewhere"].push_back(
        group_json(stay.group, stay.explanation, stay.explanation.span.until - 1, group.address));
  for (const char* direction : kDirectionNames) summarise_elsewhere(json, direction);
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
      const bool is_known = gap.server != telemetry::kUnknownServer;
      gaps.push_back(
          {{"server", is_known ? to_string(server_id(gap.server)) : "unknown"}, {"seconds", gap.seconds}});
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

std::string overview_json(const KnownFleet& fleet, std::size_t groups, const telemetry::Busiest& busiest) {
  Json json = fleet_json(fleet, busiest);
  const std::uint64_t over_cap =
      telemetry::minus(busiest.total.all_dropped() + busiest.socket_bytes, busiest.dropped_below_cap);
  json.update({{"groups", groups},
               {"at", busiest.second == 0 ? Json() : Json(format_time(busiest.second))},
               {"servers_heard", busiest.servers.size()},
               {"offered_bps", (busiest.total.offered + busiest.socket_bytes) * 8},
               {"forwarded_bps", busiest.total.forwarded * 8},
               {"dropped_over_cap_bps", over_cap * 8},
               {"dropped_below_cap_bps", busiest.dropped_below_cap * 8},
               {"mean_delay_ms", mean_delay_ms(busiest.total)},
               {"longest_delay_ms", busiest.total.longest_wait_micros / 1e3},
               {"busiest", Json::array()}});
  for (const telemetry::BusyCap& cap : busiest.caps) {
    const ExplainedSecond second{.traffic = cap.traffic, .shadow = cap.shadow};
    json["busiest"].push_back({{"group", cap.name},
                               {"direction", kDirectionNames[cap.key % 2]},
                               {"shadow", cap.shadow},
                               {"cap", cap_json(cap.cap)},
                               {"servers", cap.servers},
                               {"offered_bps", cap.traffic.offered * 8},
                               {"forwarded_bps", cap.traffic.forwarded * 8},
                               {"dropped_bps", cap.traffic.all_dropped() * 8},
                               {"dropped_below_cap_bps", second.real_drops().dropped_below_cap() * 8},
                               {"shadow_dropped_bps", second.shadow_drops().all_dropped() * 8},
                               {"mean_delay_ms", mean_delay_ms(cap.traffic)},
                               {"cause", cause_json(cap.traffic)}});
  }
  return to_text(json);
}

}  // namespace tidegate::monitor
