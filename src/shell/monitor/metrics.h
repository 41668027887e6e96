#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "base/counters.h"
#include "http/certificate.h"
#include "http/message.h"
#include "node/status.h"
#include "packet/verdict.h"
#include "telemetry/explain/busiest.h"

// Prometheus metrics. A server's name no group, and an allocator's name only the busiest few, so the number
// of series does not depend on the number of groups.
namespace tidegate::monitor {

// What a monitor reports about itself.
struct OwnHealth {
  std::uint64_t storage_errors = 0;
  std::optional<Duration> ahead_of_wall_clock;
};

// One server's bytes since it started, by Direction.
struct ByteTotals {
  std::array<std::uint64_t, 2> offered{};
  std::array<std::uint64_t, 2> forwarded{};
  std::array<std::array<std::uint64_t, kDropCauses>, 2> dropped{};
  std::array<std::uint64_t, 2> shadow_dropped{};
  std::array<std::uint64_t, 2> over_ceiling{};
  std::array<std::uint64_t, 2> too_big{};
  std::array<std::uint64_t, 2> unsent{};
  std::array<std::uint64_t, 2> marked{};
  std::array<double, 2> waited_byte_seconds{};
  std::deque<std::array<std::uint64_t, 2>> longest_wait_micros;  // In each of the last few seconds.

  void add_second(std::span<const telemetry::Line> lines);
};

struct ServerMetrics {
  ServerStatus status;
  NodeCounters counters;
  ByteTotals bytes;
  OwnHealth health;
};

struct AllocatorMetrics {
  FleetStatus fleet;
  NodeCounters counters;
  std::size_t groups = 0;
  std::size_t members = 0;
  Duration rollout_delay{};
  std::uint64_t late_rollouts = 0;
  telemetry::Busiest busiest;
  OwnHealth health;
  std::size_t problems = 0;
  std::optional<http::CertificateLife> certificate;
};

[[nodiscard]] http::Response render_metrics(const ServerMetrics& metrics);
[[nodiscard]] http::Response render_metrics(const AllocatorMetrics& metrics);

}  // namespace tidegate::monitor
