#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "lab/packet_log.h"
#include "scenario/schedule.h"

namespace tidegate::lab {

// Deals one schedule out to any number of generators, which wake in rotation and take whatever is due. So no
// row or server depends on one thread. It has no lock, so the others cover for one that has lost its core.
class Dispatcher {
 public:
  static constexpr std::uint32_t kLargestBatch = 128;

  // Records of the log that are the taker's to send.
  struct Batch {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    Duration come_back_at{};
  };

  Dispatcher(const scenario::Scenario& scenario, std::span<const std::uint16_t> servers, PacketLog& log)
      : schedule_(scenario, servers), log_(log) {}

  // Writes the packets that are due by `until` to the log. One thread must keep this ahead of the clock.
  void plan(Duration until);

  // Packets that are due at `now`, if any; nothing once all have been dealt. From any thread.
  [[nodiscard]] std::optional<Batch> deal(Duration now);

  // Notes the packets that nobody took as unsent. The other threads must have ended.
  void abandon();

 private:
  [[nodiscard]] Duration book_turn(Duration now, Duration next_packet);

  scenario::Schedule schedule_;
  PacketLog& log_;
  std::atomic<std::uint32_t> planned_ = 0;
  std::atomic<bool> all_planned_ = false;
  std::atomic<Duration> planned_until_ = Duration::min();
  std::atomic<std::uint32_t> dealt_ = 0;
  std::atomic<Duration> last_turn_ = Duration::min();
};

}  // namespace tidegate::lab
