#include "enforce/buckets.h"

#include "enforce/allowance.h"
#include "enforce/worker_credit.h"

namespace tidegate {

Buckets::Buckets(KernelCredit* kernel)
    : kernel_(kernel), deadlines_(kernel == nullptr ? own_deadlines_ : kernel->deadlines()) {
  if (kernel_ != nullptr) kernel_->share(&buckets_[0]);
}

void Buckets::set_ladder(Instant now, const Ladder& ladder) {
  const auto publish = [&](std::atomic<Instant>& deadline, LeaseState state) {
    const Instant until =
        std::min(ladder.end_of(state), ladder.held_until(state, kWholeCap) - kDeepestBucket);
    if (until != deadline.load()) deadline.store(until);
  };
  const LeaseState state = ladder.state(now);
  publish(deadlines_.large_until, state);
  publish(deadlines_.until, state == LeaseState::kLeased ? LeaseState::kLapsed : state);
  if (is_below(state, state_) && now < state_until_) ++revocations_;
  state_ = state;
  state_until_ = ladder.end_of(state);
}

void Buckets::recall(CapId cap) {
  const std::uint64_t recalls = recalls_.load();
  recalled_[recalls % kRecallsKept].store(cap, std::memory_order_release);
  recalls_.store(recalls + 1);
  if (kernel_ != nullptr) kernel_->recall(cap);
}

void Buckets::conclude(Instant now) {
  while (!pending_.empty()) {
    Instant left_by = now;
    for (const WorkerCredit* const worker_credit : worker_credits_) {
      if (!worker_credit->has_heard(now, pending_.front().recalls)) return;
      left_by = std::max(left_by, worker_credit->landed_at());
    }
    if (kernel_ != nullptr) {
      const std::optional<Instant> heard_by = kernel_->heard_by(pending_.front().recalls);
      if (!heard_by) return;
      left_by = std::max(left_by, *heard_by);
    }
    const Pending recall = pending_.front();
    pending_.pop_front();
    recall.lender->conclude(recall, left_by);
  }
}

}  // namespace tidegate
