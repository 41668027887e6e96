#pragma once

#include <atomic>
#include <cstdint>

#include "base/cap_array.h"
#include "base/group.h"
#include "base/time.h"
#include "node/batch_watch.h"

namespace tidegate {

// Workers count a packet by its slot, and only when its batch has left. So a slot that a group has left must
// *rest* until every batch that was then in hand has ended. Nobody waits for that.
class SlotRests {
 public:
  // A rest lasts at least `shortest`.
  explicit SlotRests(Duration shortest) : shortest_(shortest) {}

  void add_worker(const std::atomic<std::uint64_t>& batches) { batches_.add_worker(batches); }

  // Call it once no address leads to the slot as that group's, and the table's version has changed.
  void begin(GroupId slot) { rounds_[slot] = wanted_ = begun_ + 1; }

  // Call it often.
  void advance(Instant now);

  [[nodiscard]] bool is_resting(GroupId slot) const { return rounds_[slot] > ended_; }

 private:
  Duration shortest_;
  BatchWatch batches_;  // As the round began.

  // Slots rest together, in one round at a time.
  CapArray<std::uint64_t> rounds_;  // By slot.
  std::uint64_t wanted_ = 0;
  std::uint64_t begun_ = 0;
  std::uint64_t ended_ = 0;
  Instant begun_at_;
};

}  // namespace tidegate
