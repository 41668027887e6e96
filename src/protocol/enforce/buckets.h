#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <vector>

#include "base/cap_array.h"
#include "enforce/bucket.h"
#include "enforce/ladder.h"
#include "enforce/meter.h"

namespace tidegate {

class Allowance;
class WorkerCredit;

// A server's buckets, one for each cap, and the way in which its control thread takes credit back from the
// workers. It publishes a *recall*, which each worker reads before its next batch. The recall is complete
// once every batch that began without it has left, or is past its deadline. Nobody waits for anybody.
class Buckets {
 public:
  [[nodiscard]] Bucket& operator[](CapId cap) const { return buckets_[cap]; }

  // How often the server has lost its shares before their time. Nothing may leave on what they paid for.
  [[nodiscard]] std::uint64_t revocations() const { return revocations_.load(); }

  // ---- The control thread

  // Call it once every Allowance has followed the ladder.
  void set_ladder(Instant now, const Ladder& ladder);

  // No worker spends its present credit for the cap in a later batch.
  void recall(CapId cap);

  // Tells the allowances of the recalls that are complete. Call it often while has_recalls().
  void conclude(Instant now);
  [[nodiscard]] bool has_recalls() const { return !pending_.empty(); }

  void populate(CapId cap) { buckets_.populate(cap); }

 private:
  friend class Allowance;
  friend class WorkerCredit;

  static constexpr std::size_t kRecallsKept = 4096;

  struct Pending {
    std::uint64_t recalls = 0;  // How many a worker must have read.
    Allowance* lender = nullptr;
    Meter::Reservation cover;  // Stands in its meter for what workers may still send.
    Bucket::Generation generation = 0;
    bool closes = false;
  };

  CapArray<Bucket> buckets_;
  alignas(64) std::atomic<Instant> until_{kLongAgo};  // Credit is good for packets that leave before this.
  std::atomic<Instant> large_until_{kLongAgo};        // The same for large shares.
  std::atomic<std::uint64_t> recalls_ = 0;
  std::atomic<std::uint64_t> revocations_ = 0;
  alignas(64) std::array<std::atomic<CapId>, kRecallsKept> recalled_{};

  LeaseState state_ = LeaseState::kAlone;
  Instant state_until_ = kLongAgo;
  std::vector<const WorkerCredit*> worker_credits_;
  std::deque<Pending> pending_;
};

}  // namespace tidegate
