#pragma once

#include <span>

#include "base/time.h"
#include "rehearsal/board.h"
#include "rehearsal/lanes.h"

namespace tidegate::rehearsal {

// A packet that could not be offered within this time of being due is skipped, and counts against the run.
inline constexpr Duration kLatestOffer = 250ms;

// The policer that is being rehearsed, in the terms of a worker of the C library, and the clock.
class DataPlane {
 public:
  virtual ~DataPlane() = default;

  [[nodiscard]] virtual Duration now() = 0;  // By the steady clock.
  virtual void sleep(Duration longest) = 0;  // It ends early if the policer holds packets.

  [[nodiscard]] virtual std::span<const tidegate_decision> release() = 0;
  virtual void admit(std::span<const tidegate_packet> packets, std::span<tidegate_decision> decisions) = 0;
  [[nodiscard]] virtual bool may_send() = 0;
  virtual void sent() = 0;
};

// Waits for the board's start, offers the load to the policer, and counts the verdicts on the board.
void play(const ServerLoad& load, const Board& board, DataPlane& plane);

}  // namespace tidegate::rehearsal
