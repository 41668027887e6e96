#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "base/status.h"
#include "csv/table.h"
#include "lab/archive.h"
#include "scenario/files.h"
#include "scenario/words.h"

namespace {

// A value that the JSON library accepts and tidegate does not.
template <typename Value>
Value or_throw(absl::StatusOr<Value> value) {
  if (!value.ok()) throw std::invalid_argument(tidegate::message_of(value.status()));
  return *std::move(value);
}

}  // namespace

// Times are whole nanoseconds, and an absent value is null.
template <>
struct nlohmann::adl_serializer<tidegate::Duration> {
  static void to_json(json& to, tidegate::Duration span) { to = span.count(); }
  static void from_json(const json& from, tidegate::Duration& span) {
    span = tidegate::Duration{from.get<std::int64_t>()};
    if (span < -std::chrono::hours{24} || span > std::chrono::hours{24})
      throw std::invalid_argument("a time is out of range");
  }
};

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& to, const std::optional<Value>& value) { to = value ? json(*value) : json(); }
  static void from_json(const json& from, std::optional<Value>& value) {
    value = from.is_null() ? std::nullopt : std::optional(from.get<Value>());
  }
};

template <>
struct nlohmann::adl_serializer<tidegate::Prefix> {
  static void to_json(json& to, const tidegate::Prefix& prefix) { to = tidegate::to_string(prefix); }
  static void from_json(const json& from, tidegate::Prefix& prefix) {
    prefix = or_throw(tidegate::parse_prefix(from.get<std::string>()));
  }
};

template <>
struct nlohmann::adl_serializer<tidegate::NodeId> {
  static void to_json(json& to, tidegate::NodeId node) { to = tidegate::to_string(node); }
  static void from_json(const json& from, tidegate::NodeId& node) {
    const auto parsed = tidegate::parse_node_id(from.get<std::string>());
    if (!parsed) throw std::invalid_argument("a node's name is not valid");
    node = *parsed;
  }
};

template <>
struct nlohmann::adl_serializer<tidegate::scenario::FaultAction> {
  static void to_json(json& to, tidegate::scenario::FaultAction action) { to = to_string(action); }
  static void from_json(const json& from, tidegate::scenario::FaultAction& action) {
    const auto parsed = tidegate::scenario::parse_fault_action(from.get<std::string>());
    if (!parsed) throw std::invalid_argument("an action is not valid");
    action = *parsed;
  }
};

namespace tidegate {

NLOHMANN_JSON_SERIALIZE_ENUM(Mode, {{Mode::kStrict, "strict"},
                                    {Mode::kLoose, "loose"}})  // NOLINT: a library's macro.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rate, bits_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupLimits, caps, mode)

namespace scenario {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Degradation, delay, jitter, loss)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResolvedFault, action, target, others, degradation)
}  // namespace scenario

namespace audit {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultRecord, begun, in_force, fault)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadyRecord, at, node)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeRecord, event, sent, acknowledged)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadRecord, asked, answered, group, limits, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DoubtRecord, node, from, until)

// The lab changes no limit, so it has one tolerance.
void to_json(nlohmann::json& json, const History& history) {
  json = {{"tolerated_dead", history.tolerances.front().dead},
          {"counted_zones", history.tolerances.front().zones},
          {"faults", history.faults},
          {"readies", history.readies},
          {"changes", history.changes},
          {"reads", history.reads},
          {"doubts", history.doubts}};
}

void from_json(const nlohmann::json& json, History& history) {
  history.tolerances = {{json.at("tolerated_dead"), json.value<std::uint16_t>("counted_zones", 0)}};
  json.at("faults").get_to(history.faults);
  json.at("readies").get_to(history.readies);
  json.at("changes").get_to(history.changes);
  json.at("reads").get_to(history.reads);
  json.at("doubts").get_to(history.doubts);
}
}  // namespace audit

namespace lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Overflow, server, at_sink, from, until, packets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Costs, control_bytes_per_second, control_messages_per_second,
                                   entries_per_second, most_entries_in_a_second, token_requests_per_second,
                                   server_cpu_seconds, allocator_cpu_seconds, busiest_allocator_cores,
                                   lab_cpu_seconds, largest_server_bytes, largest_allocator_bytes,
                                   leases_lost, packets_cancelled, crashes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TapClock, servers, ahead, gain_ppm, error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Evidence, started_unix_ns, startup_seconds, probed, history, overflows,
                                   complaints, lateness_p99_ms, lateness_max_ms, foreign_packets, costs)

namespace {

using scenario::invalid;

constexpr std::string_view kFileName = "evidence.json";
constexpr int kFormat = 1;

absl::Status check_indexes(const scenario::Scenario& scenario, const audit::History& history) {
  scenario::Fault named;
  for (const audit::FaultRecord& record : history.faults) {
    TIDEGATE_TRY(check_nodes_exist(as_fault(record.fault), scenario.servers, scenario.allocators));
  }
  for (const audit::DoubtRecord& doubt : history.doubts) named.target.nodes.push_back(doubt.node);
  TIDEGATE_TRY(check_nodes_exist(named, scenario.servers, scenario.allocators));
  for (const audit::ChangeRecord& change : history.changes) {
    const bool is_change = change.event < scenario.events.size() &&
                           std::holds_alternative<scenario::Change>(scenario.events[change.event].what);
    if (!is_change || change.acknowledged.value_or(change.sent) < change.sent)
      return invalid("a change does not match the scenario");
  }
  for (const audit::ReadRecord& read : history.reads) {
    if (read.group >= scenario.groups.size()) return invalid("a read names a group that the scenario lacks");
  }
  return absl::OkStatus();
}

absl::StatusOr<audit::FaultRecord> parse_outside_fault(const scenario::Scenario& scenario,
                                                       const csv::Row& row, double start_ms) {
  std::array<Duration, 2> times{};
  for (std::size_t i = 0; i < times.size(); ++i) {
    double unix_ms = 0;
    const bool near = absl::SimpleAtod(row.cells[i], &unix_ms) &&
                      std::abs(unix_ms - start_ms) <= 2 * scenario::to_millis(scenario::kLongestRun);
    if (!near)
      return invalid("each time must be in Unix milliseconds, near the run's start at {:.0f}", start_ms);
    times[i] = scenario::from_millis(unix_ms - start_ms);
  }
  if (times[1] < times[0]) return invalid("in_force_unix_ms is before begun_unix_ms");
  TIDEGATE_ASSIGN(const scenario::Fault fault,
                  scenario::parse_fault(row.cells[2], row.cells[3], row.cells[4]));
  if (fault.target.names_a_role() || fault.others.names_a_role() || fault.target.all)
    return invalid("name the nodes themselves, such as a1");
  scenario::FleetState fleet;
  fleet.servers.resize(scenario.servers);
  fleet.allocators.resize(scenario.allocators);
  TIDEGATE_ASSIGN(scenario::ResolvedFault resolved, resolve(fault, fleet));
  return audit::FaultRecord{times[0], times[1], std::move(resolved)};
}

}  // namespace

nlohmann::json evidence_json(const Evidence& evidence) {
  nlohmann::json json = evidence;
  json["format"] = kFormat;
  json["marked_packets"] = evidence.marked_packets;
  json["failures"] = evidence.failures;
  json["misleading"] = evidence.misleading;
  json["core_wait_max_ms"] = evidence.core_wait_max_ms;
  if (!evidence.taps.empty()) json["taps"] = evidence.taps;
  return json;
}

absl::StatusOr<Evidence> parse_evidence(const scenario::Scenario& scenario, const nlohmann::json& json) try {
  if (json.is_discarded()) return invalid("this is not valid JSON");
  if (json.at("format") != kFormat) return invalid("this version of tidegate did not write it");
  auto evidence = json.get<Evidence>();
  evidence.marked_packets = json.value("marked_packets", std::uint64_t{0});
  evidence.failures = json.value("failures", std::vector<std::string>());
  evidence.misleading = json.value("misleading", !evidence.complaints.empty());
  evidence.core_wait_max_ms = json.value("core_wait_max_ms", 0.0);
  if (json.contains("taps")) json["taps"].get_to(evidence.taps);
  TIDEGATE_TRY(check_indexes(scenario, evidence.history));
  return evidence;
} catch (const std::exception& error) {
  return invalid("{}", error.what());
}

absl::Status write_evidence(const Evidence& evidence, const std::filesystem::path& folder) {
  return scenario::write_file(
      folder / kFileName,
      evidence_json(evidence).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

absl::StatusOr<Evidence> read_evidence(const scenario::Scenario& scenario,
                                       const std::filesystem::path& folder) {
  TIDEGATE_ASSIGN(const std::string text, scenario::read_file(folder / kFileName));
  auto evidence = parse_evidence(scenario, nlohmann::json::parse(text, nullptr, false));
  return evidence.ok() ? evidence : in_context((folder / kFileName).string(), evidence.status());
}

absl::Status add_outside_faults(const scenario::Scenario& scenario, const std::filesystem::path& table,
                                Evidence& evidence) {
  constexpr std::array<csv::Column, 5> kColumns = {
      {{"begun_unix_ms"}, {"in_force_unix_ms"}, {"action"}, {"target"}, {"value"}}};
  TIDEGATE_ASSIGN(const std::string text, scenario::read_file(table));
  std::vector<audit::FaultRecord>& faults = evidence.history.faults;
  const auto problems = csv::read_table(text, kColumns, [&](const csv::Row& row) {
    auto record = parse_outside_fault(scenario, row, scenario::to_millis(Duration{evidence.started_unix_ns}));
    if (record.ok()) faults.push_back(*record);
    return record.status();
  });
  if (!problems.empty())
    return invalid("{}:{}: {}", table.string(), problems.front().line, problems.front().cause);
  std::ranges::stable_sort(faults, {}, &audit::FaultRecord::begun);
  return absl::OkStatus();
}

nlohmann::ordered_json costs_json(const Costs& costs) { return nlohmann::json(costs); }

}  // namespace lab
}  // namespace tidegate
