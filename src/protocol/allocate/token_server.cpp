#include "allocate/token_server.h"

#include <algorithm>

#include "lease/terms.h"

namespace tidegate {
namespace {

// A server also looks silent until its stream has learnt that the path has grown longer. A cap with room can
// afford the tokens that are lost if it really is.
[[nodiscard]] bool may_have_tokens(const ServerView& server, const TokenServer::Pools& pools) {
  if (server.reach == Reach::kSilent) return std::ranges::none_of(pools, &Account::is_full);
  return server.reach != Reach::kFar;
}

}  // namespace

void TokenServer::ask(Instant now, ServerIndex server, AskId id, const Ask& ask, const Pools& pools) {
  Waiter waiter{
      .server = server, .key = {fleet_.servers[server].session, id}, .bytes = ask.bytes, .since = now};
  QueueKey key{};
  // Such an ask leaves the last place free, and must not queue behind those that may wait for longer.
  if (ask.holds_slice) key.back() = ~CapId{0};
  for (std::size_t i = 0; i < pools.size(); ++i) {
    key[i] = ask.parts[i].cap;
    pools[i]->note_ask(now, server, ask, ask.parts[i]);
  }
  for (std::size_t i = 0; i < pools.size(); ++i) {
    waiter.deadline = std::max(waiter.deadline, now + pools[i]->longest_wait());
    waiter.fit = std::min(waiter.fit, pools[i]->fit(now, server, ask));
    if (waiter.fit == Fit::kNoRoom)
      return fleet_.send(now, server, Answer{.ask = id, .refuser = static_cast<std::uint8_t>(i)});
  }
  const auto queue = pools[0]->shaper().has_queue() ? queues_.find(key) : queues_.end();
  // A slice, or a pool with a short queue, cannot make up for the time that its packets spend behind trains
  // at another pool. So they wait no longer at any than their shortest queue allows, and the trains wait.
  Duration shortest = ask.holds_slice ? tuning::kPoolQueue : kWindow;
  for (Account* const pool : pools) shortest = std::min(shortest, pool->shaper().limits().queue);
  std::array<Duration, kMostCaps> skipped{};
  Duration wait{};
  for (std::size_t i = 0; i < pools.size(); ++i) {
    const Shaper& shaper = pools[i]->shaper();
    const Duration own = shaper.wait(now, shaper.rate());
    // Trains would take each opening of the guard from a cap that has next to no queue.
    waiter.goes_first[i] = shaper.limits().queue > shortest && shortest <= tuning::kPoolQueue;
    if (shaper.limits().queue > shortest) skipped[i] = std::max<Duration>(0s, own - shortest);
    wait = std::max(wait, own - skipped[i]);
  }
  for (std::size_t i = 0; i < pools.size(); ++i) {
    Shaper& shaper = pools[i]->shaper();
    waiter.postponed[i] = wait > shaper.wait(now, shaper.rate()) + shaper.limits().queue;
    waiter.places[i] = shaper.join(now, ask.bytes) - shaper.rate() * to_seconds(skipped[i]);
    if (waiter.postponed[i]) shaper.postpone(ask.bytes);
  }
  // A busy owner's timers come late.
  if (queue != queues_.end()) {
    queue->second.waiters.push_back(waiter);
    return serve(now, key, queue->second);
  }
  std::size_t slowest = 0;
  const Instant next = serve(now, pools, waiter, slowest);
  if (next == now) return;
  Queue& fresh = queues_[key] = {pools};
  fresh.waiters.push_back(waiter);
  timers_.wake(key, fresh, fresh.due_at = next);
}

void TokenServer::take(Instant now, ServerIndex server, const Receipt& receipt, Instant used_by) {
  close(now, {fleet_.servers[server].session, receipt.ask}, receipt.used, used_by);
}

void TokenServer::tick(Instant now, absl::FunctionRef<void(Account&)> waited) {
  for (; !expiries_.empty(); expiries_.pop_front()) {
    const auto [at, key] = expiries_.front();
    if (now < at && loans_.contains(key)) break;
    close(now, key, true, now);
  }
  const auto find = [&](const QueueKey& key) {
    const auto queue = queues_.find(key);
    return queue == queues_.end() ? nullptr : &queue->second;
  };
  timers_.run(now, find, [&](const QueueKey& key, Queue& queue) {
    const Pools pools = queue.pools;
    serve(now, key, queue);
    for (Account* const pool : pools) waited(*pool);
  });
}

Instant TokenServer::next_deadline() const {
  return std::min(timers_.next(), expiries_.empty() ? kNever : expiries_[0].first);
}

void TokenServer::serve(Instant now, const QueueKey& key, Queue& queue) {
  const Duration late = std::clamp<Duration>(now - queue.due_at, 0s, tuning::kLongestCatchUp);
  for (; !queue.waiters.empty(); queue.waiters.pop_front()) {
    std::size_t slowest = 0;
    queue.waiters.front().late = late;
    const Instant next = serve(now, queue.pools, queue.waiters.front(), slowest);
    if (next == now) continue;
    if (queue.pools.size() > 1) postpone_overdue(now, queue, slowest);
    return timers_.wake(key, queue, queue.due_at = next);
  }
  queues_.erase(key);
}

// Packets can wait at one pool for longer than was foreseen. They must not keep others out of the rest.
void TokenServer::postpone_overdue(Instant now, Queue& queue, std::size_t slowest) {
  for (std::size_t i = 0; i < queue.pools.size(); ++i) {
    if (i == slowest) continue;
    Shaper& shaper = queue.pools[i]->shaper();
    for (std::uint32_t place = 0; place < queue.waiters.size(); ++place) {
      Waiter& waiter = queue.waiters[place];
      if (now <= waiter.since + shaper.limits().queue) break;
      if (!std::exchange(waiter.postponed[i], true)) shaper.postpone(waiter.bytes);
    }
  }
}

Instant TokenServer::serve(Instant now, const Pools& pools, const Waiter& waiter, std::size_t& slowest) {
  const ServerView& server = fleet_.servers[waiter.server];
  const bool in_session = server.session == waiter.key.first;

  const auto leave = [&] {
    for (std::size_t i = 0; i < pools.size(); ++i) {
      if (waiter.postponed[i]) pools[i]->shaper().resume(now, waiter.bytes);
    }
    return now;
  };

  if (in_session && may_have_tokens(server, pools) && now <= waiter.deadline) {
    const Instant turn = try_lend(now, pools, waiter, slowest);
    if (turn == now) return leave();
    pools[slowest]->note_wait();
    // The pool's share changes under a queue, which looks again now and then.
    return std::min(turn,
                    now + std::max(tuning::kShortestRetry, (now - waiter.since) / tuning::kRetriesPerAge));
  }
  leave();
  for (Account* const pool : pools) pool->shaper().withdraw(waiter.bytes);
  if (in_session) fleet_.send(now, waiter.server, Answer{.ask = waiter.key.second});
  return now;
}

Instant TokenServer::try_lend(Instant now, const Pools& pools, const Waiter& waiter, std::size_t& slowest) {
  Instant turn = now;
  for (std::size_t i = 0; i < pools.size(); ++i) {
    const Instant own = pools[i]->shaper().turn(now, pools[i]->ledger().pool(), waiter.places[i],
                                                waiter.bytes, waiter.goes_first[i]);
    if (own > turn) std::tie(turn, slowest) = std::pair(own, i);
  }
  if (turn > now) return turn;

  const Duration round_trip = std::min(fleet_.servers[waiter.server].round_trip, 2 * tuning::kFarRoundTrip);
  // One that has waited in a queue waits for a frame too.
  const Duration leeway = tuning::leeway(fleet_.frame_gap);
  const Instant until = now + round_trip + tuning::kTokenLife + (waiter.since < now ? leeway : 0s);
  Loan loan{.pools = pools, .bytes = waiter.bytes};
  Duration debt{};
  for (Account* const pool : pools) {
    const auto reservation = pool->ledger().try_lend(now, pool->cost(waiter.bytes), until);
    if (!reservation) {
      slowest = loan.reservations.size();
      for (std::size_t i = 0; i < slowest; ++i) pools[i]->ledger().cancel(now, loan.reservations[i]);
      return kNever;
    }
    loan.reservations.push_back(*reservation);
    debt = std::max(debt, pool->ledger().pool().debt(now));
  }
  for (Account* const pool : pools) pool->send(now, waiter.bytes, waiter.late);
  fleet_.send(now, waiter.server,
              Answer{.ask = waiter.key.second, .fit = waiter.fit, .until = until, .debt = debt});
  expiries_.push_back({until + round_trip + at_least(kRemindedWithin), waiter.key});
  loans_.emplace(waiter.key, std::move(loan));
  return now;
}

void TokenServer::close(Instant now, LoanKey key, bool used, Instant used_by) {
  const auto found = loans_.find(key);
  if (found == loans_.end()) return;
  const Loan& loan = found->second;
  for (std::size_t i = 0; i < loan.pools.size(); ++i) {
    Account& pool = *loan.pools[i];
    if (used) {
      pool.ledger().settle(now, loan.reservations[i], used_by);
    } else {
      pool.ledger().cancel(now, loan.reservations[i]);
      pool.shaper().refund(loan.bytes);
    }
  }
  loans_.erase(found);
}

}  // namespace tidegate
