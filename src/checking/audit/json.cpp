#include <map>
#include <nlohmann/json.hpp>

#include "audit/render.h"
#include "base/node_id.h"
#include "scenario/words.h"

namespace tidegate::audit {
namespace {

using Json = nlohmann::ordered_json;
using scenario::to_millis;

constexpr int kReportFormat = 1;

Json json_of(const Place& place, const Json& more) {
  Json json = {
      {"group", place.group}, {"direction", direction_name(place.direction)}, {"at_ms", to_millis(place.at)}};
  json.update(more);
  return json;
}

Json json_of(const Finding& finding) {
  return finding.place.group.empty() ? Json() : json_of(finding.place, {{"value", finding.value}});
}

Json json_of(const Quantiles& values) {
  return {{"p50", to_millis(values.p50)},
          {"p99", to_millis(values.p99)},
          {"max", to_millis(values.max)},
          {"count", values.count}};
}

Json json_of(const GroupDelay& group) {
  return group.delay.count == 0 ? Json() : json_of(group.place, json_of(group.delay));
}

Json json_of(const Delays& delays) {
  Json json;
  for (std::size_t i = 0; i < kDelayClasses.size(); ++i)
    json[std::string(kDelayClasses[i])] = json_of(delays.by_class[i]);
  const GroupDelay& busy = delays.worst_busy_smooth;
  json["worst_busy_smooth"] = busy.delay.count == 0 ? json_of(busy.delay) : json_of(busy);
  return json;
}

Json json_of(const GroupDrops& group) {
  return json_of(group.place, {{"loss", group.loss.shortfall()},
                               {"dropped_bytes", static_cast<std::uint64_t>(group.loss.short_bytes)}});
}

Json json_of(const Unfairness& unfairness) {
  return json_of(unfairness.place, {{"server", to_string(server_id(unfairness.server))},
                                    {"server_loss", unfairness.server_loss},
                                    {"cap_loss", unfairness.cap_loss}});
}

Json json_of(const Loss& loss) {
  return {{"shortfall", loss.shortfall()},
          {"ideal_bytes", static_cast<std::uint64_t>(loss.ideal_bytes)},
          {"short_bytes", static_cast<std::uint64_t>(loss.short_bytes)}};
}

Json json_of(const GroupLoss& group) {
  Json json = json_of(group.place, json_of(group.loss));
  json.update({{"cap", group.cap.bits_per_second},
               {"peak_load", group.peak_load},
               {"most_servers", group.most_servers}});
  return json;
}

Json json_of(const Recovery& recovery) {
  return json_of(recovery.place, {{"ms", to_millis(recovery.took)},
                                  {"cause", to_string(recovery.cause)},
                                  {"interrupted", recovery.interrupted},
                                  {"servers_before", recovery.servers_before},
                                  {"servers_after", recovery.servers_after},
                                  {"load", recovery.load}});
}

Json json_of(const MoveTimes& move) {
  return {{"servers_before", move.servers_before},
          {"servers_after", move.servers_after},
          {"recovery_ms", json_of(move.took)}};
}

Json json_of(const Breach& breach) {
  return json_of(breach.place, {{"promise", to_string(breach.promise)},
                                {"measured", breach.measured},
                                {"limit", breach.limit},
                                {"detail", breach.detail},
                                {"huge_trains", breach.huge_trains}});
}

template <typename Item>
Json list_of(const std::vector<Item>& items) {
  Json json = Json::array();
  for (const Item& item : items) json.push_back(json_of(item));
  return json;
}

template <std::size_t kCount>
Json classes_of(const std::array<std::string_view, kCount>& names, const std::array<Loss, kCount>& losses) {
  Json json;
  for (std::size_t i = 0; i < kCount; ++i) json[std::string(names[i])] = json_of(losses[i]);
  return json;
}

Json json_of(const Shortfall& shortfall) {
  Json by_second = Json::array();
  for (const Loss& loss : shortfall.by_second) by_second.push_back(loss.shortfall());
  return {{"total", json_of(shortfall.total)},
          {"by_load", classes_of(kLoadClasses, shortfall.by_load)},
          {"by_thickness", classes_of(kThicknessClasses, shortfall.by_thickness)},
          {"by_age", classes_of(kAgeClasses, shortfall.by_age)},
          {"by_pacing", classes_of(kPacingClasses, shortfall.by_pacing)},
          {"by_mode", classes_of(kModeClasses, shortfall.by_mode)},
          {"by_second", by_second},
          {"worst_busy_groups", list_of(shortfall.worst_busy)},
          {"most_bytes_lost", list_of(shortfall.most_bytes)}};
}

Json watched_json(const std::vector<Watched>& all) {
  Json json = Json::array();
  for (const Watched& watched : all) {
    json.push_back({{"group", watched.group},
                    {"direction", direction_name(watched.direction)},
                    {"shortfall", watched.loss.shortfall()},
                    {"worst_window", watched.worst_window},
                    {"floor", watched.floor ? Json(*watched.floor) : Json()},
                    {"mean_rate", watched.mean_rate},
                    {"longest_excess_ms", to_millis(watched.longest_excess)},
                    {"delay_ms", json_of(watched.delay)},
                    {"moves", list_of(watched.moves)},
                    {"recoveries", list_of(watched.recoveries)}});
  }
  return json;
}

// One entry for each server, and another for its time without allocators. Means are weighted by packets
// allowed.
Json unleased_json(const std::vector<UnleasedSpell>& spells) {
  std::map<std::pair<std::uint16_t, bool>, UnleasedSpell> by_server;
  for (const UnleasedSpell& spell : spells) {
    UnleasedSpell& sum = by_server[{spell.server, spell.majority_lost}];
    sum.worst_window = std::max(sum.worst_window, spell.worst_window);
    sum.mean_share += spell.mean_share * spell.allowed_packets;
    sum.allowed_packets += spell.allowed_packets;
    if (spell.poorest_second)
      sum.poorest_second =
          std::min(*spell.poorest_second, sum.poorest_second.value_or(*spell.poorest_second));
  }
  Json json = Json::array();
  for (const auto& [key, sum] : by_server) {
    json.push_back({{"server", to_string(server_id(key.first))},
                    {"majority_lost", key.second},
                    {"worst_window", sum.worst_window},
                    {"mean_share", sum.mean_share / sum.allowed_packets}});
    if (sum.poorest_second) json.back()["poorest_second"] = *sum.poorest_second;
  }
  return json;
}

Json promises_json(const Report& report) {
  Json json;
  for (std::size_t i = 0; i < kPromiseCount; ++i) {
    const auto promise = static_cast<Promise>(i);
    json[std::string(to_string(promise))] = {{"held", report.held(promise)},
                                             {"unscored", report.coverage[i].unscored()}};
  }
  return json;
}

Json places_json(const Report& report) {
  Json delays;
  for (std::size_t i = 0; i < kDelayClasses.size(); ++i)
    delays[std::string(kDelayClasses[i])] = json_of(report.delays.worst[i]);
  return {{"worst_strict_window", json_of(report.worst_strict_window)},
          {"worst_loose_window", json_of(report.worst_loose_window)},
          {"longest_loose_excess", json_of(report.longest_loose_excess)},
          {"floor", json_of(report.floor.value_or(Finding{}))},
          {"added_delay_ms", delays},
          {"overdue_packets", json_of(report.delays.most_overdue)},
          {"loss_under_cap", list_of(report.worst_under_cap)},
          {"unfairness", report.unfairness ? json_of(*report.unfairness) : Json()}};
}

}  // namespace

Json to_json(const Report& report) {
  Json by_cause;
  for (std::size_t i = 0; i < report.recovery_by_cause.size(); ++i) {
    by_cause[std::string(to_string(static_cast<Cause>(i)))] = json_of(report.recovery_by_cause[i]);
  }
  const Totals& totals = report.totals;
  return {{"format", kReportFormat},
          {"broken_promises", list_of(report.breaches)},
          {"promises", promises_json(report)},
          {"shortfall", report.shortfall.total.shortfall()},
          {"recovery_ms", json_of(report.recovery)},
          {"worst_strict_window", report.worst_strict_window.value},
          {"worst_strict_window_lengthened", report.worst_strict_range.highest},
          {"worst_loose_window", report.worst_loose_window.value},
          {"longest_loose_excess_ms", 1000 * report.longest_loose_excess.value},
          {"floor", report.floor ? Json(report.floor->value) : Json()},
          {"added_delay_ms", json_of(report.delays)},
          {"overdue_packets", report.delays.overdue},
          {"loss_under_cap", report.under_cap.shortfall()},
          {"unfairness", report.unfairness ? Json(report.unfairness->gap()) : Json()},
          {"change_delay_ms", json_of(report.change_delay)},
          {"changes_acknowledged", report.changes_acknowledged},
          {"lost_changes", report.lost_changes},
          {"packets",
           {{"sent", totals.sent},
            {"received", totals.received},
            {"marked", totals.marked},
            {"lost_by_harness", totals.lost_by_harness},
            {"sent_bytes", totals.sent_bytes},
            {"received_bytes", totals.received_bytes}}},
          {"where", places_json(report)},
          {"watched", watched_json(report.watched)},
          {"share_without_lease", unleased_json(report.unleased)},
          {"shortfall_detail", json_of(report.shortfall)},
          {"recovery_ms_by_cause", by_cause},
          {"slowest_recoveries", list_of(report.slowest_recoveries)}};
}

}  // namespace tidegate::audit
