#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "audit/records.h"

namespace tidegate::lab {

// Packets that the kernel dropped, between two looks at a socket's counter.
struct Overflow {
  static constexpr std::int32_t kAnyServer = -1;
  static constexpr Duration kCounterLag = 300ms;  // How long before `from` the drops may have begun.

  std::int32_t server = kAnyServer;  // Whose packets they were.
  bool at_sink = false;
  Duration from{};
  Duration until{};
  std::uint64_t packets = 0;
};

// What the region spent during the traffic, by its own counters and the kernel's. No promise rests on it.
struct Costs {
  double control_bytes_per_second = 0;
  double control_messages_per_second = 0;
  double entries_per_second = 0;  // Of slices and of demand.
  double most_entries_in_a_second = 0;
  double token_requests_per_second = 0;
  double server_cpu_seconds = 0;
  double allocator_cpu_seconds = 0;
  double busiest_allocator_cores = 0;
  double lab_cpu_seconds = 0;
  std::uint64_t largest_server_bytes = 0;
  std::uint64_t largest_allocator_bytes = 0;
  std::uint64_t leases_lost = 0;
  std::uint64_t packets_cancelled = 0;
  std::uint64_t crashes = 0;
};

// The clock of a host whose tap took part, against the lab's.
struct TapClock {
  std::string servers;
  Duration ahead{};  // At the start of traffic.
  double gain_ppm = 0;
  Duration error{};  // The most that is left of the difference in its records.
};

// All that a run records besides its scenario and its packets.
struct Evidence {
  std::int64_t started_unix_ns = 0;
  double startup_seconds = 0;  // To start the region and load its groups.
  bool probed = false;         // The scenario's last row is the probes of path_jitter.h.
  audit::History history;
  std::vector<Overflow> overflows;
  std::vector<std::string> failures;    // Of the region, which the packets' records do not show.
  std::vector<std::string> complaints;  // Each makes the run invalid.
  bool misleading = false;              // One of them is that times or faults are wrong, not just missing.
  double lateness_p99_ms = 0;           // Of the generators; with taps, of the worst host's.
  double lateness_max_ms = 0;
  double core_wait_max_ms = 0;  // Of any server, in any 400 ms.
  std::uint64_t foreign_packets = 0;
  std::uint64_t marked_packets = 0;
  std::optional<Costs> costs;  // Only for a region that the lab started.
  std::vector<TapClock> taps;

  void distrust(std::string reason) {
    complaints.push_back(std::move(reason));
    misleading = true;
  }
};

}  // namespace tidegate::lab
