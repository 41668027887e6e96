#pragma once

#include <cstdint>
#include <vector>

#include "audit/audit.h"
#include "scenario/schedule.h"
#include "sim/costs.h"
#include "sim/plan.h"

namespace tidegate::sim {

// Either floor, missed on a cap with huge trains.
inline constexpr std::string_view kHugeTrainsCheck = "floor-huge-trains";

// What a run showed.
struct Outcome {
  audit::Report report;
  std::vector<Violation> violations;  // The broken promises of the report, and every other check that failed.
  std::vector<audit::PacketRecord> packets;

  // From the start of traffic to its end.
  std::vector<Costs> servers;
  std::vector<Costs> allocators;
  std::vector<SliceTraffic> slice_traffic;  // For each second.

  std::uint64_t leases_lost = 0;  // By the servers that are up at the end.

  std::uint64_t steps = 0;
  std::uint64_t faults = 0;  // Repairs are not counted.
  std::uint64_t admin_calls = 0;
  std::uint64_t bills = 0;  // See bill_check.h.
  std::uint64_t exact_bills = 0;
  std::optional<Duration> slowest_quota;  // See quota_check.h.
  double highest_ledger_sum = 0;
};

// Brings a region up, plays the plan on the shipped nodes, and audits the result. It does no IO, and equal
// plans give equal outcomes, CPU times aside.
[[nodiscard]] Outcome simulate(const Plan& plan, const audit::AuditOptions& audit_options,
                               TraceOptions trace = {});

[[nodiscard]] inline audit::PacketRecord record_of(const scenario::TimedPacket& packet) {
  return {.sent_us = static_cast<std::uint32_t>(to_micros(packet.at)),
          .row = packet.row,
          .server = packet.server,
          .bytes = packet.bytes};
}

[[nodiscard]] std::string describe(const audit::Place& place);
[[nodiscard]] std::vector<Violation> broken_promises(const audit::Report& report);

}  // namespace tidegate::sim
