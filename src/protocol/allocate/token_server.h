#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "allocate/account.h"
#include "base/ring.h"
#include "base/timers.h"

namespace tidegate {

// Answers asks from the caps' pools. An ask is granted by all of its pools at one moment, or charged to none.
// Most are answered at once; the others wait in a queue for each list of caps.
class TokenServer {
 public:
  using Pools = absl::InlinedVector<Account*, 2>;  // They stay in place while they have asks or tokens out.

  explicit TokenServer(FleetView& fleet) : fleet_(fleet) {}

  void ask(Instant now, ServerIndex server, AskId id, const Ask& ask, const Pools& pools);

  // On a clock that stands still a token outlives its end. So it stays reserved until its receipt says by
  // when it was used. Without one, it counts as used when its server must have heard of any such stop.
  void take(Instant now, ServerIndex server, const Receipt& receipt, Instant used_by);

  // Calls `waited` for pools whose queues it has served.
  void tick(Instant now, absl::FunctionRef<void(Account&)> waited);
  [[nodiscard]] Instant next_deadline() const;

 private:
  using QueueKey = std::array<CapId, kMostCaps>;
  using LoanKey = std::pair<std::uint32_t, AskId>;  // The session comes first.

  struct Waiter {
    ServerIndex server = 0;
    Fit fit = Fit::kRoom;
    LoanKey key;
    std::uint32_t bytes = 0;
    Instant since;
    Instant deadline = kLongAgo;
    Duration late{};  // By so much the owner came to its queue after it was due.
    std::array<Shaper::Place, kMostCaps> places{};
    std::array<bool, kMostCaps> postponed{};
    std::array<bool, kMostCaps> goes_first{};
  };
  struct Queue {
    Pools pools;
    Ring<Waiter> waiters;
    Instant wake_at = kNever;
    Instant due_at;  // Of the first waiter.
  };
  struct Loan {
    Pools pools;
    absl::InlinedVector<Meter::Reservation, 2> reservations;
    std::uint32_t bytes = 0;
  };

  // Both return `now` if the waiter has its answer, and otherwise when to try again.
  [[nodiscard]] Instant serve(Instant now, const Pools& pools, const Waiter& waiter, std::size_t& slowest);
  [[nodiscard]] Instant try_lend(Instant now, const Pools& pools, const Waiter& waiter, std::size_t& slowest);
  void serve(Instant now, const QueueKey& key, Queue& queue);
  static void postpone_overdue(Instant now, Queue& queue, std::size_t slowest);
  void close(Instant now, LoanKey key, bool used, Instant used_by);

  FleetView& fleet_;
  std::map<QueueKey, Queue> queues_;
  Timers<QueueKey> timers_;
  absl::flat_hash_map<LoanKey, Loan> loans_;
  Ring<std::pair<Instant, LoanKey>> expiries_;  // Roughly in order.
};

}  // namespace tidegate
