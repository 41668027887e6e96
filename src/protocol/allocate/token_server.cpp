#include "allocate/token_server.h"

#include <algorithm>

#include "lease/terms.h"

namespace tidegate {
namespace {

// Ends the key of asks that hold places at a slice, which have at most three caps. They must not queue behind
// asks that may wait for longer.
constexpr CapId kHoldsSlice = ~CapId{0};

// A pool with room lets its token wait this much longer for another shard's. Fetching it again would keep the
// other token waiting, which a full cap cannot afford. So unless that is quick, it outlasts its packet's
// hold.
// That leaves the pool less time for its debts, so a short path must not get it for a few slow round trips.
[[nodiscard]] Duration patience_with_room(const ServerView& server, Duration round_trip) {
  if (server.usual_round_trip <= tuning::kCheapRoundTrip) return 100ms;
  return std::max<Duration>(0s, tuning::kLongestHold - 2 * round_trip - tuning::kTokenLife);
}

// A server also looks silent until its stream has learnt that the path has grown longer. A cap with room can
// afford the tokens that are lost if it really is.
[[nodiscard]] bool may_have_tokens(const ServerView& server, std::span<Account* const> pools) {
  if (server.reach == Reach::kSilent) return std::ranges::none_of(pools, &Account::is_full);
  return server.reach != Reach::kFar;
}

}  // namespace

void TokenServer::prefetch_due(Instant now, std::vector<const Account*>& loaded) const {
  timers_.peek_due(now, [&](const QueueKey& key) { accounts_.prefetch(key[0], loaded); });
}

void TokenServer::ask(Instant now, ServerIndex server, AskId id, const Ask& ask) {
  PoolList pools;
  for (const Ask::Part& part : ask.parts) {
    pools.push_back(&accounts_.open(part.cap));
    Account& account = *pools.back();
    if (account.pool().note_asker(now, server) || !account.has_plan()) accounts_.plan_now(now, account);
  }
  for (std::size_t i = 0; i < pools.size(); ++i) pools[i]->note_ask(now, server, ask, ask.parts[i]);
  Waiter waiter{.key = {fleet_.servers[server].session, id},
                .since = now,
                .bytes = ask.bytes,
                .server = server,
                .is_partial = ask.is_partial};
  admit(now, pools, ask, waiter);
  for (Account* const pool : pools) accounts_.schedule(now, *pool);
}

void TokenServer::take(Instant now, ServerIndex server, std::span<const Receipt> receipts, Instant used_by) {
  const std::uint32_t session = fleet_.servers[server].session;
  loans_.take(now, session, receipts, used_by);
  for (const Receipt& receipt : receipts) {
    if (!receipt.used) partial_asks_.erase({session, receipt.ask});
  }
}

void TokenServer::tick(Instant now) {
  loans_.tick(now);
  const auto find = [&](const QueueKey& key) { return find_queue(key); };
  bool is_first = true;  // That batch is for prefetch_due().
  const auto prefetch = [&](std::span<const Timers<QueueKey>::Entry> due) {
    if (std::exchange(is_first, false)) return;
    batch_.clear();
    for (const auto& [at, key] : due) accounts_.prefetch(key[0], batch_);
    for (const Account* const account : batch_) account->prefetch_turn();
  };
  timers_.run_in_batches(now, prefetch, find, [&](const QueueKey& key, AskQueue& queue) {
    const PoolList pools = pools_of(key);
    serve(now, pools, key, queue);
    for (Account* const pool : pools) accounts_.schedule(now, *pool);
  });
}

TokenServer::QueueKey TokenServer::key_of(const Ask& ask) {
  QueueKey key{};
  if (ask.holds_slice) key.back() = kHoldsSlice;
  std::ranges::transform(ask.parts, key.begin(), &Ask::Part::cap);
  return key;
}

TokenServer::PoolList TokenServer::pools_of(const QueueKey& key) const {
  PoolList pools;
  for (const CapId cap : key) {
    if (cap != 0 && cap != kHoldsSlice) pools.push_back(accounts_.find(cap));
  }
  return pools;
}

AskQueue* TokenServer::find_queue(const QueueKey& key) {
  if (is_plain(key)) {
    Account* const account = accounts_.find(key[0]);
    return account == nullptr ? nullptr : &account->queue;
  }
  const auto queue = joint_queues_.find(key);
  return queue == joint_queues_.end() ? nullptr : &queue->second;
}

// Refuses the ask unless every pool has room for it.
void TokenServer::admit(Instant now, Pools pools, const Ask& ask, Waiter& waiter) {
  for (std::size_t i = 0; i < pools.size(); ++i) {
    waiter.deadline =
        std::max(waiter.deadline, now + pools[i]->pool().longest_wait(now, ask.precedence.priority));
    waiter.fit = std::min(waiter.fit, pools[i]->fit(now, waiter.server, ask));
    if (waiter.fit == Fit::kNoRoom)
      return fleet_.send(now, waiter.server,
                         Answer{.ask = waiter.key.second, .refuser = static_cast<std::uint8_t>(i)});
  }
  if (waiter.is_partial) partial_asks_.insert(waiter.key);
  take_places(now, pools, ask.holds_slice, waiter);
  enqueue(now, pools, key_of(ask), waiter);
}

// A slice, or a pool with a short queue, cannot make up for the time that its packets spend behind trains
// at another pool. So they wait no longer at any than their shortest queue allows, and the trains wait.
void TokenServer::take_places(Instant now, Pools pools, bool holds_slice, Waiter& waiter) {
  Duration shortest = holds_slice ? tuning::kPoolQueue : kWindow;
  for (Account* const pool : pools) shortest = std::min(shortest, pool->shaper().limits().queue);
  std::array<Duration, kMostCaps> skipped{};
  Duration wait{};
  for (std::size_t i = 0; i < pools.size(); ++i) {
    const Shaper& shaper = pools[i]->shaper();
    const Duration own = shaper.wait(now, shaper.rate());
    // Trains would take each opening of the guard from a cap that has a shorter queue.
    waiter.goes_first[i] = shaper.limits().queue > shortest;
    if (waiter.goes_first[i]) skipped[i] = std::max<Duration>(0s, own - shortest);
    wait = std::max(wait, own - skipped[i]);
  }
  for (std::size_t i = 0; i < pools.size(); ++i) {
    Shaper& shaper = pools[i]->shaper();
    waiter.postponed[i] = wait > shaper.wait(now, shaper.rate()) + shaper.limits().queue;
    waiter.places[i] = shaper.join(now, waiter.bytes) - shaper.rate() * to_seconds(skipped[i]);
    if (waiter.postponed[i]) shaper.postpone(waiter.bytes);
  }
}

// With nobody ahead of it, the waiter may have its answer at once.
void TokenServer::enqueue(Instant now, Pools pools, const QueueKey& key, const Waiter& waiter) {
  AskQueue* queue = find_queue(key);
  if (queue != nullptr && !queue->waiters.empty()) {
    queue->waiters.push_back(waiter);
    return serve(now, pools, key, *queue);  // A busy owner's timers come late.
  }
  std::size_t slowest = 0;
  const Instant next = try_answer(now, pools, waiter, 0s, slowest);
  if (next == now) return;
  if (queue == nullptr) queue = &joint_queues_[key];
  queue->waiters.push_back(waiter);
  timers_.wake(key, *queue, queue->due_at = next);
}

void TokenServer::serve(Instant now, Pools pools, const QueueKey& key, AskQueue& queue) {
  const Duration late = std::clamp<Duration>(now - queue.due_at, 0s, tuning::kUsualStall);
  for (; !queue.waiters.empty(); queue.waiters.pop_front()) {
    std::size_t slowest = 0;
    const Instant next = try_answer(now, pools, queue.waiters.front(), late, slowest);
    if (next == now) continue;
    if (pools.size() > 1) postpone_overdue(now, pools, queue, slowest);
    return timers_.wake(key, queue, queue.due_at = next);
  }
  queue.wake_at = kNever;
  if (!is_plain(key)) joint_queues_.erase(key);
}

// Packets can wait at one pool for longer than was foreseen. They must not keep others out of the rest.
void TokenServer::postpone_overdue(Instant now, Pools pools, AskQueue& queue, std::size_t slowest) {
  for (std::size_t i = 0; i < pools.size(); ++i) {
    if (i == slowest) continue;
    Shaper& shaper = pools[i]->shaper();
    for (std::uint32_t place = 0; place < queue.waiters.size(); ++place) {
      Waiter& waiter = queue.waiters[place];
      if (now <= waiter.since + shaper.limits().queue) break;
      if (!std::exchange(waiter.postponed[i], true)) shaper.postpone(waiter.bytes);
    }
  }
}

Instant TokenServer::try_answer(Instant now, Pools pools, const Waiter& waiter, Duration late,
                                std::size_t& slowest) {
  const ServerView& server = fleet_.servers[waiter.server];
  const bool in_session = server.session == waiter.key.first;
  const bool is_wanted = in_session && (!waiter.is_partial || partial_asks_.contains(waiter.key));

  const auto leave = [&] {
    if (waiter.is_partial) partial_asks_.erase(waiter.key);
    for (std::size_t i = 0; i < pools.size(); ++i) {
      if (waiter.postponed[i]) pools[i]->shaper().resume(now, waiter.bytes);
    }
    return now;
  };

  if (is_wanted && may_have_tokens(server, pools) && now <= waiter.deadline) {
    const Instant turn = try_lend(now, pools, waiter, late, slowest);
    if (turn == now) return leave();
    pools[slowest]->note_wait();
    // The pool's share changes under a queue, which looks again now and then.
    return std::min(turn,
                    now + std::max(tuning::kShortestRetry, (now - waiter.since) / tuning::kRetriesPerAge));
  }
  leave();
  for (Account* const pool : pools) pool->shaper().withdraw(waiter.bytes);
  if (is_wanted) fleet_.send(now, waiter.server, Answer{.ask = waiter.key.second});
  return now;
}

Instant TokenServer::try_lend(Instant now, Pools pools, const Waiter& waiter, Duration late,
                              std::size_t& slowest) {
  Instant turn = now;
  for (std::size_t i = 0; i < pools.size(); ++i) {
    const Instant own = pools[i]->shaper().turn(now, pools[i]->ledger().pool(), waiter.places[i],
                                                waiter.bytes, waiter.goes_first[i]);
    if (own > turn) std::tie(turn, slowest) = std::pair(own, i);
  }
  if (turn > now) return turn;

  const ServerView& server = fleet_.servers[waiter.server];
  const Duration round_trip = std::min(server.round_trip, 2 * tuning::kFarRoundTrip);
  // A token that ran out unread would only be asked for again. One that has waited in a queue waits for a
  // frame too.
  const Instant usual_end = now + std::min(round_trip + server.lateness, 2 * tuning::kFarRoundTrip) +
                            tuning::kTokenLife + (waiter.since < now ? fleet_.spacing : 0s);
  // Another shard's token may have run out while this one was queued, and must then be fetched again.
  auto extension = 0ms;
  if (waiter.is_partial) {
    const Duration patience =
        std::ranges::none_of(pools, &Account::is_full) ? patience_with_room(server, round_trip) : 0s;
    extension = std::chrono::floor<std::chrono::milliseconds>(round_trip + fleet_.spacing + patience);
  }
  const Instant until = waiter.is_partial ? usual_end + at_least(extension) : usual_end;
  absl::InlinedVector<Loans::Part, kMostCaps> parts;
  Duration debt{};
  bool is_urgent = false;
  for (Account* const pool : pools) {
    const auto reservation = pool->ledger().try_lend(now, pool->cost(waiter.bytes), until);
    if (!reservation) {
      slowest = parts.size();
      for (const Loans::Part& part : parts) part.account->ledger().cancel(now, part.reservation);
      return kNever;
    }
    parts.push_back({pool, *reservation});
    debt = std::max(debt, pool->ledger().pool().debt(now));
    // A full cap loses the time from a token's lending to its use, out of every second. But where all tokens
    // queue, a datagram for each would be too many.
    is_urgent |= pool->shaper().limits().has_brief_queue();
  }
  for (Account* const pool : pools) pool->pool().send(now, waiter.bytes, late);
  fleet_.send(now, waiter.server,
              Answer{.ask = waiter.key.second,
                     .fit = waiter.fit,
                     .is_urgent = is_urgent,
                     .until = usual_end,
                     .debt = debt,
                     .extension = extension});
  loans_.open(waiter.key, waiter.bytes, parts, until + round_trip + at_least(kRemindedWithin));
  return now;
}

}  // namespace tidegate
