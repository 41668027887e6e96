#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/time.h"
#include "session/threads/host.h"

namespace tidegate::sim {

// By the number of the Envelope's field, less one. The last are the checks of two networks.
inline constexpr std::array<std::string_view, 6> kMessageKinds = {"lease",     "slice",     "feed",
                                                                  "consensus", "telemetry", "paths"};

// What control cost one node, or many, since the start of traffic.
struct Costs {
  std::array<std::uint64_t, kMessageKinds.size()> messages{};
  std::array<std::uint64_t, kMessageKinds.size()> bytes{};  // With the frame, and IPv4 and UDP headers.
  Duration control_cpu{};
  Duration packet_cpu{};
  std::array<Duration, kMostSliceThreads> slice_thread_cpu{};  // Of one node. Sums leave it out.
  std::uint64_t packets = 0;                                   // That a server's workers have admitted,
  std::uint64_t held_packets = 0;  // and of those, the ones that no lane could decide.

  void operator+=(const Costs& other) {
    for (std::size_t kind = 0; kind < kMessageKinds.size(); ++kind) {
      messages[kind] += other.messages[kind];
      bytes[kind] += other.bytes[kind];
    }
    control_cpu += other.control_cpu;
    packet_cpu += other.packet_cpu;
    packets += other.packets;
    held_packets += other.held_packets;
  }
};

// What the slice protocol said, in the whole region. A relayed or repeated entry counts each time.
struct SliceTraffic {
  std::uint64_t grants = 0;
  std::uint64_t reports = 0;         // Of demand or holdings.
  std::uint64_t token_requests = 0;  // Not among the reports.
};

// Adds the real time that it lives to a total, if it is given one.
class Stopwatch {
 public:
  explicit Stopwatch(Duration* total) : total_(total) {
    if (total_ != nullptr) *total_ -= read();
  }
  ~Stopwatch() {
    if (total_ != nullptr) *total_ += read();
  }
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;

 private:
  static Duration read() { return std::chrono::steady_clock::now().time_since_epoch(); }

  Duration* total_;
};

}  // namespace tidegate::sim
