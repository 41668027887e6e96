#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/cap_array.h"
#include "enforce/bucket.h"
#include "enforce/ladder.h"
#include "enforce/meter.h"

namespace tidegate {

class Allowance;
class WorkerCredit;

// Nothing is drawn that would leave its batch less time than this.
inline constexpr Duration kShortestBatch = 5ms;

struct alignas(64) CreditDeadlines {
  std::atomic<Instant> until{kLongAgo};        // Credit is good for packets that leave before this.
  std::atomic<Instant> large_until{kLongAgo};  // The same for large shares.
};

// The credit of cores that draw from the buckets inside the kernel. Only the control thread calls it.
class KernelCredit {
 public:
  virtual ~KernelCredit() = default;

  // Lets the kernel see the array that starts here, which is still all zero.
  virtual void share(Bucket* buckets) = 0;
  [[nodiscard]] virtual CreditDeadlines& deadlines() = 0;

  // No packet that comes from now on spends the present credit for the cap.
  virtual void recall(CapId cap) = 0;

  // A time by which every packet had passed that may have missed one of the first so many recalls. None if
  // such a packet is still being decided.
  [[nodiscard]] virtual std::optional<Instant> heard_by(std::uint64_t recalls) = 0;
};

// A server's buckets, one for each cap, and the way in which its control thread takes credit back from the
// workers. It publishes a *recall*, which each worker reads before its next batch. The recall is complete
// once every batch that began without it has left, or is past its deadline. Nobody waits for anybody.
class Buckets {
 public:
  explicit Buckets(KernelCredit* kernel = nullptr);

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
    Duration longest_backlog{};  // Of that bucket.
  };

  CapArray<Bucket> buckets_;
  KernelCredit* kernel_;
  CreditDeadlines own_deadlines_;
  CreditDeadlines& deadlines_;  // Those, or the kernel's.
  std::atomic<std::uint64_t> recalls_ = 0;
  std::atomic<std::uint64_t> revocations_ = 0;
  alignas(64) std::array<std::atomic<CapId>, kRecallsKept> recalled_{};

  LeaseState state_ = LeaseState::kAlone;
  Instant state_until_ = kLongAgo;
  std::vector<const WorkerCredit*> worker_credits_;
  std::deque<Pending> pending_;
};

}  // namespace tidegate
