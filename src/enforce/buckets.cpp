#include "enforce/buckets.h"

#include <utility>

#include "enforce/allowance.h"
#include "enforce/purse.h"

namespace tidegate {

void Buckets::set_ladder(const Ladder& ladder, Rung rung) {
  const Instant until = std::min(ladder.end_of(rung), ladder.held_until(rung, kWholeCap) - kDeepestBucket);
  if (until != until_.load()) until_.store(until);
  if (rung < std::exchange(rung_, rung)) ++descents_;
}

void Buckets::recall(CapId cap) {
  const std::uint64_t recalls = recalls_.load();
  recalled_[recalls % kRecallsKept].store(cap, std::memory_order_release);
  recalls_.store(recalls + 1);
}

void Buckets::conclude(Instant now) {
  while (!pending_.empty()) {
    Instant left_by = now;
    for (const Purse* const purse : purses_) {
      if (!purse->has_heard(now, pending_.front().recalls)) return;
      left_by = std::max(left_by, purse->landed_at());
    }
    const Pending recall = pending_.front();
    pending_.pop_front();
    recall.lender->conclude(recall, left_by);
  }
}

}  // namespace tidegate
