#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/published.h"
#include "enforce/buckets.h"
#include "enforce/drawing.h"

namespace tidegate {

// One worker's credit: for each cap, a few bytes that it has drawn from the cap's bucket and can spend
// without touching anything shared. Spending credit is the only way for a worker to come by permission to
// forward.
//
// All calls but the control thread's come between begin() and land(), and what they pay for must leave before
// deadline().
class WorkerCredit {
 public:
  // On the control thread, before any batch. It must last as long as anything uses `buckets`.
  explicit WorkerCredit(Buckets& buckets);

  // Reads the recalls. Returns false if no credit may be used in this batch.
  [[nodiscard]] bool begin(Instant now);
  [[nodiscard]] Instant deadline() const {
    return revocations_ == buckets_.revocations_.load() ? until_ : kLongAgo;
  }
  void land(Instant time);

  // Only before the batch has spent anything.
  void void_credit() { epoch_ = std::max(epoch_ + 2, 2U); }

  // These start reading what try_spend() and try_draw() will need.
  [[gnu::always_inline]] void prefetch(CapId cap) const { __builtin_prefetch(&credits_[cap], 1); }
  [[gnu::always_inline]] void prefetch_draw(CapId cap) const {
    __builtin_prefetch(&loans_[cap], 1);
    __builtin_prefetch(&buckets_[cap]);
  }

  // Pays all of some different caps from credit that is in hand and not set aside, or pays none. Credit that
  // falls short is set aside, so that no shorter packet overtakes this one. It has no branch.
  template <std::size_t kCaps>
  [[nodiscard, gnu::always_inline]] bool try_spend(std::array<CapId, kCaps> caps, std::uint32_t length,
                                                   bool allowed) {
    Credit* const credits = &credits_[0];
    auto pays = static_cast<std::uint32_t>(allowed);
#pragma GCC unroll 2
    for (const CapId cap : caps) {
      Credit& credit = credits[cap];
      credit.tag |= credit.left < length ? kSetAside : 0;
      pays &= static_cast<std::uint32_t>(credit.tag == epoch_);
    }
#pragma GCC unroll 2
    for (const CapId cap : caps) take(credits[cap], length & -pays);
    return pays != 0;
  }

  [[nodiscard]] bool has(CapId cap, std::uint32_t length) const {
    return is_current(credits_[cap]) && credits_[cap].left >= length;
  }

  // Draws enough for `length` bytes, and at least `bytes`, unless the backlog would pass `limit`. No more
  // than `bytes` outlast the batch. Credit that is `set_aside` is only for spend().
  [[nodiscard]] bool try_draw(Instant now, CapId cap, std::uint32_t length, std::uint32_t bytes,
                              Duration limit, bool set_aside);

  // Gives credit for a direction that has no cap. It lasts until a recall.
  void waive(CapId cap, bool set_aside);

  // Requires has().
  void spend(CapId cap, std::uint32_t length) { take(credits_[cap], length); }

  // ---- The control thread

  [[nodiscard]] std::uint64_t spent(CapId cap) const { return credits_[cap].spent.get(); }  // Ever.

  // Whether nothing can leave any more on credit that the first so many recalls took back. Then all that did
  // had left by `now` or by landed_at().
  [[nodiscard]] bool has_heard(Instant now, std::uint64_t recalls) const {
    return heard_.load() >= recalls || busy_until_.load() <= now;
  }
  [[nodiscard]] Instant landed_at() const { return landed_at_.load(); }

  void populate(CapId cap);

 private:
  static constexpr std::uint32_t kSetAside = 1;
  static constexpr CapId kEndOfList = ~CapId{0};

  struct Credit {
    Published<std::uint64_t> spent;
    std::uint32_t left;
    std::uint32_t tag;  // The epoch in which it is good, plus kSetAside.
  };

  // What a credit has open in its bucket.
  struct alignas(32) Loan : Drawing {
    std::uint32_t most_kept;  // Of its bytes, between batches.
    CapId next;               // In the list of those to settle when this batch has left.
    bool listed;
  };

  static void take(Credit& credit, std::uint32_t length) {
    credit.left -= length;
    credit.spent.add(length);
  }

  [[nodiscard]] bool is_current(const Credit& credit) const { return (credit.tag & ~kSetAside) == epoch_; }
  void read_recalls();
  void settle(CapId cap, Instant left_by);
  void trim(CapId cap);
  void give_back(Instant now, CapId cap);

  Buckets& buckets_;
  CapArray<Credit> credits_;
  CapArray<Loan> loans_;
  std::uint32_t epoch_ = 2;  // Even. Changing it voids all credit at once.
  CapId to_settle_ = kEndOfList;
  Instant until_ = kLongAgo;        // Of the batch in hand.
  Instant small_until_ = kLongAgo;  // Of credit, as it was when the batch began.
  Instant large_until_ = kLongAgo;
  bool may_draw_large_ = false;
  std::uint64_t revocations_ = 0;

  alignas(64) std::atomic<Instant> busy_until_{kLongAgo};  // The deadline of the batch in hand.
  std::atomic<std::uint64_t> heard_ = 0;                   // How many recalls it has read.
  std::atomic<Instant> landed_at_{kLongAgo};
};

}  // namespace tidegate
