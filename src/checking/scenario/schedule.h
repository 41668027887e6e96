#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"
#include "scenario/random.h"
#include "scenario/scenario.h"

namespace tidegate::scenario {

struct TimedPacket {
  Duration at{};          // From the start of traffic.
  std::uint32_t row = 0;  // Indexes Scenario::rows.
  std::uint16_t server = 0;
  std::uint16_t bytes = 0;

  bool operator==(const TimedPacket&) const = default;
};

// The packets of one row on one server. They depend only on the scenario's seed, the row and the server.
class Lane {
 public:
  Lane(const Scenario& scenario, std::uint32_t row, std::uint16_t server);

  [[nodiscard]] bool done() const { return packet_.at >= end_; }
  [[nodiscard]] const TimedPacket& packet() const { return packet_; }  // Requires !done().
  void advance();

 private:
  void settle();

  TimedPacket packet_;
  Random random_;
  Duration end_;
  double at_ns_;
  double gap_ns_;  // The mean time from one packet, or one burst, to the next.
  std::uint32_t burst_;
  std::uint32_t left_in_burst_;
  bool poisson_;
  bool imix_;
};

// A scenario's packets in order of time. The scenario must outlive it.
class Schedule {
 public:
  explicit Schedule(const Scenario& scenario);

  // Only the packets for these servers, so that threads and hosts can share the work.
  Schedule(const Scenario& scenario, std::span<const std::uint16_t> servers);

  [[nodiscard]] bool done() const { return due_.empty(); }
  [[nodiscard]] const TimedPacket& packet() const { return lanes_[due_.front().lane].packet(); }
  void advance();  // Both require !done().

 private:
  struct Due {
    Duration at;
    std::uint32_t lane;
  };

  void open_started_rows();
  void open(const Lane& lane);
  void sink_front();

  const Scenario* scenario_;
  std::vector<bool> carried_;                // By server.
  std::vector<std::uint32_t> waiting_rows_;  // The next to start is last.
  Duration next_start_{};
  std::vector<Lane> lanes_;
  std::vector<std::uint32_t> free_lanes_;
  std::vector<Due> due_;  // A heap, earliest first. No waiting row starts before its front.
};

// The mean number of packets in the scenario's schedule.
[[nodiscard]] double expected_packets(const Scenario& scenario);

}  // namespace tidegate::scenario
