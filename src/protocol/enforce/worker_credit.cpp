#include "enforce/worker_credit.h"

#include <utility>

namespace tidegate {
namespace {

// More would make a batch long. All credit is then void, and is given back as each cap's packets come.
constexpr std::uint64_t kMostRecallsRead = 256;

constexpr Duration kLongestBatch = 400ms;  // No recall waits longer for a worker that has stalled.

constexpr std::uint32_t kWaivedBytes = 1U << 31U;

}  // namespace

WorkerCredit::WorkerCredit(Buckets& buckets) : buckets_(buckets) { buckets.worker_credits_.push_back(this); }

// The control thread publishes a recall before any later deadline, and before it looks at `busy_until_`. So
// either this batch reads the recall, or the recall waits for this batch.
bool WorkerCredit::begin(Instant now) {
  revocations_ = buckets_.revocations_.load();
  until_ = small_until_ = std::min(buckets_.deadlines_.until.load(), now + kLongestBatch);
  const Instant large_until = large_until_ = buckets_.deadlines_.large_until.load();
  // One large share must not leave the others' packets too little time.
  const bool large = now + kShortestBatch < large_until || large_until >= until_;
  if (std::exchange(may_draw_large_, large) && !large) void_credit();
  if (large) until_ = std::min(until_, large_until);
  busy_until_.store(until_);
  read_recalls();
  return now < until_;
}

void WorkerCredit::read_recalls() {
  const std::uint64_t first = heard_.load(std::memory_order_relaxed);
  const std::uint64_t end = buckets_.recalls_.load();
  if (first == end) return;
  const bool few = end - first <= kMostRecallsRead;
  for (std::uint64_t i = first; few && i < end; ++i)
    credits_[buckets_.recalled_[i % Buckets::kRecallsKept].load(std::memory_order_acquire)].tag = 0;
  const bool overwritten = buckets_.recalls_.load() - first >= Buckets::kRecallsKept;
  if (!few || overwritten) void_credit();
  heard_.store(end, std::memory_order_release);
}

void WorkerCredit::land(Instant time) {
  while (to_settle_ != kEndOfList) {
    const CapId cap = std::exchange(to_settle_, loans_[to_settle_].next);
    loans_[cap].listed = false;
    settle(cap, time);
    trim(cap);
  }
  landed_at_.store(time, std::memory_order_release);
  busy_until_.store(kLongAgo, std::memory_order_release);
}

bool WorkerCredit::try_draw(Instant now, CapId cap, std::uint32_t length, std::uint32_t bytes, Duration limit,
                            bool set_aside) {
  Credit& credit = credits_[cap];
  Loan& loan = loans_[cap];
  Bucket& bucket = buckets_[cap];
  if (!is_current(credit)) give_back(now, cap);
  if (loan.bytes == 0) {
    credit.left = 0;
    loan.generation = bucket.generation();
  }
  if (!std::exchange(loan.listed, true)) loan.next = std::exchange(to_settle_, cap);
  const bool is_slow = bucket.is_slow();
  loan.most_kept = is_slow ? 0 : bytes;
  bytes = std::max(loan.most_kept, length);
  const Bucket::Tariff tariff = bucket.tariff();
  if (tariff.is_large() && !may_draw_large_) return false;
  const Instant ends = tariff.is_large() ? large_until_ : small_until_;
  limit = std::min(limit, is_slow ? longest_backlog(now + kShortestBatch, ends) : kDeepestBucket);
  if (!loan.try_add(bucket, now, bytes, limit, tariff)) return false;
  if (is_slow) until_ = std::min(until_, ends - std::max(0ns, bucket.unsettled() - kDeepestBucket));
  credit.left += bytes;
  credit.tag = epoch_ | (set_aside ? kSetAside : 0);
  return true;
}

void WorkerCredit::waive(CapId cap, bool set_aside) {
  // What it still owes of a loan was covered when the bucket closed.
  loans_[cap].bytes = 0;
  loans_[cap].cost = {};
  credits_[cap].left = kWaivedBytes;
  credits_[cap].tag = epoch_ | (set_aside ? kSetAside : 0);
}

// Settles the part of the loan that has been spent.
void WorkerCredit::settle(CapId cap, Instant left_by) {
  loans_[cap].settle(buckets_[cap], credits_[cap].left, left_by);
}

// Credit takes room in its bucket until this worker next sees the cap, which may be never. So it gives back
// what it drew for a packet that did not pass, and all workers together keep no more than half the bucket.
void WorkerCredit::trim(CapId cap) {
  Loan& loan = loans_[cap];
  if (loan.bytes == 0) return;
  Bucket& bucket = buckets_[cap];
  std::uint64_t left = std::min<std::uint64_t>(loan.bytes, loan.most_kept);
  if (const Duration all = 2 * std::ssize(buckets_.worker_credits_) * loan.cost; all > bucket.depth())
    left = std::min(left, loan.bytes * bucket.depth().count() / all.count());
  if (left == loan.bytes) return;
  loan.give_back(bucket, left);
  credits_[cap].left = left;
}

// Credit goes out of date only between batches, so what was spent of it has left.
void WorkerCredit::give_back(Instant now, CapId cap) {
  settle(cap, now);
  loans_[cap].give_back(buckets_[cap], 0);
}

void WorkerCredit::populate(CapId cap) {
  credits_.populate(cap);
  loans_.populate(cap);
}

}  // namespace tidegate
