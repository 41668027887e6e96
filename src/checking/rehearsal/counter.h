#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "rehearsal/board.h"
#include "rehearsal/generator.h"
#include "rehearsal/lanes.h"

namespace tidegate::rehearsal {

// Counts a policer's verdicts for each lane and step. A count bears the time at which its step began. Held
// packets are counted in the step of their release, and taken to have waited as long as the first of them.
class Counter {
 public:
  Counter(const ServerLoad& load, const Board& board);  // Both must outlive it.

  // Unless `in_time`, what passed could no longer be sent, and counts as dropped.
  void count_admitted(Duration now, const Generator::Batch& batch,
                      std::span<const tidegate_decision> decisions, bool in_time);
  void count_released(Duration now, std::span<const tidegate_decision> decisions, bool in_time);

  // Counts whatever is still held as dropped.
  void finish(Duration now);

 private:
  struct Open {
    audit::PacketCount* count = nullptr;
    std::uint32_t until_us = 0;
    std::uint32_t sent_step = 0;

    [[nodiscard]] bool takes(std::uint32_t now_us) const {
      return now_us < until_us && count->packets < UINT16_MAX;
    }
  };
  using ByFate = std::array<Open, 2>;  // Indexed by whether the packets were forwarded.

  struct Held {
    std::uint32_t lane = 0;
    std::uint32_t bytes = 0;  // 0 while the ticket is free.
    std::uint32_t sent_us = 0;
  };

  void begin(Open& open, std::uint32_t lane, std::uint32_t now_us, std::uint32_t waited_us, bool forwarded);
  void settle(Held& held, std::uint32_t now_us, bool forwarded);

  const ServerLoad& load_;
  const Board& board_;
  std::vector<ByFate> admitted_;  // By lane.
  std::vector<ByFate> released_;
  std::vector<Held> held_;  // By ticket.
  audit::PacketCount spilled_;
};

}  // namespace tidegate::rehearsal
