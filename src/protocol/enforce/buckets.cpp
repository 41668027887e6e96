#include "enforce/buckets.h"

#include "enforce/allowance.h"
#include "enforce/worker_credit.h"

namespace tidegate {

void Buckets::set_ladder(Instant now, const Ladder& ladder) {
  const auto publish = [&](std::atomic<Instant>& deadline, LeaseState state) {
    const Instant until =
        std::min(ladder.end_of(state), ladder.held_until(state, kWholeCap) - kDeepestBucket);
    if (until != deadline.load()) deadline.store(until);
  };
  const LeaseState state = ladder.state(now);
  publish(large_until_, state);
  publish(until_, state == LeaseState::kLeased ? LeaseState::kLapsed : state);
  if (is_below(state, state_) && now < state_until_) ++revocations_;
  state_ = state;
  state_until_ = ladder.end_of(state);
}

void Buckets::recall(CapId cap) {
  const std::uint64_t recalls = recalls_.load();
  recalled_[recalls % kRecallsKept].store(cap, std::memory_order_release);
  recalls_.store(recalls + 1);
}

void Buckets::conclude(Instant now) {
  while (!pending_.empty()) {
    Instant left_by = now;
    for (const WorkerCredit* const worker_credit : worker_credits_) {
      if (!worker_credit->has_heard(now, pending_.front().recalls)) return;
      left_by = std::max(left_by, worker_credit->landed_at());
    }
    const Pending recall = pending_.front();
    pending_.pop_front();
    recall.lender->conclude(recall, left_by);
  }
}

}  // namespace tidegate
