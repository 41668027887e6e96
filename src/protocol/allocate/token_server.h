#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>

#include "allocate/accounts.h"
#include "allocate/ask_queue.h"
#include "allocate/loans.h"
#include "base/timers.h"

namespace tidegate {

// Answers asks from the caps' pools. An ask is granted by all of its pools at one moment, or charged to none.
// One that cannot be answered at once waits in a queue for its list of caps.
class TokenServer {
 public:
  TokenServer(FleetView& fleet, Accounts& accounts) : fleet_(fleet), accounts_(accounts) {}

  // Starts to load the first accounts of some queues that are due, and lists them.
  void prefetch_due(Instant now, std::vector<const Account*>& loaded) const;
  [[nodiscard]] const Loans& loans() const { return loans_; }

  void ask(Instant now, ServerIndex server, AskId id, const Ask& ask);

  // On a clock that stands still a token outlives its end. So it stays reserved until its receipt says by
  // when it was used. Without one, it counts as used when its server must have heard of any such stop.
  // A receipt for a partial ask that is still waiting withdraws it.
  void take(Instant now, ServerIndex server, std::span<const Receipt> receipts, Instant used_by);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return std::min(timers_.next(), loans_.next_deadline()); }

 private:
  // The accounts of an ask's caps. They stay in place while they have asks waiting or tokens out.
  using Pools = std::span<Account* const>;
  using PoolList = absl::InlinedVector<Account*, kMostCaps>;

  // An ask's caps, and then zeros.
  using QueueKey = std::array<CapId, kMostCaps>;

  // Whether its queue is the one in its cap's account.
  [[nodiscard]] static bool is_plain(const QueueKey& key) { return key[1] == 0 && key.back() == 0; }

  [[nodiscard]] static QueueKey key_of(const Ask& ask);
  [[nodiscard]] PoolList pools_of(const QueueKey& key) const;
  [[nodiscard]] AskQueue* find_queue(const QueueKey& key);

  void admit(Instant now, Pools pools, const Ask& ask, Waiter& waiter);
  static void take_places(Instant now, Pools pools, bool holds_slice, Waiter& waiter);
  void enqueue(Instant now, Pools pools, const QueueKey& key, const Waiter& waiter);
  void serve(Instant now, Pools pools, const QueueKey& key, AskQueue& queue);
  static void postpone_overdue(Instant now, Pools pools, AskQueue& queue, std::size_t slowest);

  // Both return `now` if the waiter has its answer, and otherwise when to try again, with the pool that holds
  // it up in `slowest`. The owner has come to the waiter's queue so `late` after it was due.
  [[nodiscard]] Instant try_answer(Instant now, Pools pools, const Waiter& waiter, Duration late,
                                   std::size_t& slowest);
  [[nodiscard]] Instant try_lend(Instant now, Pools pools, const Waiter& waiter, Duration late,
                                 std::size_t& slowest);

  FleetView& fleet_;
  Accounts& accounts_;
  absl::flat_hash_map<QueueKey, AskQueue> joint_queues_;  // All but the plain ones.
  Timers<QueueKey> timers_;
  Loans loans_;
  absl::flat_hash_set<AskKey> partial_asks_;  // Those that wait, and have not been withdrawn.
  std::vector<const Account*> batch_;         // Those that are being prefetched. It is kept for its memory.
};

}  // namespace tidegate
