#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "rehearsal/lanes.h"
#include "scenario/random.h"

namespace tidegate::rehearsal {

// Makes a server's packet headers, a tick's worth at a time. The lanes wait in a timing wheel. Within a
// batch, which a policer takes at one moment, their packets are mixed.
class Generator {
 public:
  static constexpr Duration kTick = Duration{1ms} / 16;
  static constexpr std::size_t kFullBatch = 256;

  struct Batch {
    Duration due{};  // When the first of them could have been offered.
    std::span<const tidegate_packet> packets;
    std::span<const std::uint32_t> lanes;  // For each packet.
  };

  explicit Generator(const ServerLoad& load);  // The load must outlive it.

  // The packets of the ticks that have ended by `now`, or of as many as fill a batch. Valid until the next.
  [[nodiscard]] Batch next(Duration now);

  [[nodiscard]] bool done() const { return tick_ > last_tick_; }

 private:
  static constexpr std::int64_t kSlots = 256;

  // Times are in ticks.
  struct Flow {
    double due = 0;
    double end = 0;
    double even_gap = 0;
    double random_gap = 0;
    std::uint32_t burst = 1;
  };

  struct alignas(64) Pattern {
    tidegate_packet header{};
    std::uint32_t imix_mask = 0;
    std::uint32_t address = 0;
    std::uint32_t first_address = 0;
    std::uint32_t last_address = 0;
    std::uint32_t varied_offset = 0;
  };

  void open_started_lanes();
  void play_tick();
  void write_headers();
  void schedule(std::uint32_t lane);

  const ServerLoad& load_;
  scenario::Random random_;
  std::array<float, 1024> exponentials_{};  // Equally likely, with a mean of 1.
  std::vector<Flow> flows_;                 // By lane, for those that have started.
  std::vector<Pattern> patterns_;
  std::array<std::vector<std::uint32_t>, kSlots> wheel_;
  std::int64_t tick_ = 0;  // The next to play.
  std::int64_t last_tick_ = 0;
  std::vector<std::uint32_t> runs_;  // The lanes of the batch's packets, before they are mixed.
  std::size_t size_ = 0;             // Of the batch.
  std::vector<tidegate_packet> packets_;
  std::vector<std::uint32_t> lanes_;
};

}  // namespace tidegate::rehearsal
