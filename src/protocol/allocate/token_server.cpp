#include "allocate/token_server.h"

#include <algorithm>

namespace tidegate {
namespace {

[[nodiscard]] bool may_have_tokens(const ServerView& server) {
  return server.reach == Reach::kNear || server.reach == Reach::kShaky;
}

}  // namespace

void TokenServer::ask(Instant now, ServerIndex server, AskId id, const Ask& ask, const Pools& pools) {
  if (redirect(now, server, id, pools)) return;
  Waiter waiter{
      .server = server, .key = {askers_.servers[server].session, id}, .bytes = ask.bytes, .since = now};
  QueueKey key{};
  for (std::size_t i = 0; i < pools.size(); ++i) {
    key[i] = ask.parts[i].cap;
    pools[i]->note_ask(now, server, ask, ask.parts[i]);
  }
  for (std::size_t i = 0; i < pools.size(); ++i) {
    waiter.deadline = std::max(waiter.deadline, now + pools[i]->longest_wait());
    waiter.fit = std::min(waiter.fit, pools[i]->fit(now, server, ask, ask.parts[i]));
    if (waiter.fit == Fit::kNoRoom)
      return askers_.send(now, server, Answer{.ask = id, .refuser = static_cast<std::uint8_t>(i)});
  }
  const auto queue = pools[0]->shaper().has_queue() ? queues_.find(key) : queues_.end();
  Duration wait{};
  for (Pool* const pool : pools) wait = std::max(wait, pool->shaper().wait(now, pool->shaper().rate()));
  for (std::size_t i = 0; i < pools.size(); ++i) {
    Shaper& shaper = pools[i]->shaper();
    waiter.postponed[i] = wait > shaper.wait(now, shaper.rate()) + shaper.limits().queue;
    waiter.places[i] = shaper.join(now, ask.bytes);
    if (waiter.postponed[i]) shaper.postpone(ask.bytes);
  }
  // A busy owner's timers come late.
  if (queue != queues_.end()) {
    queue->second.waiters.push_back(waiter);
    return serve(now, key, queue->second);
  }
  const Instant next = serve(now, pools, waiter);
  if (next == now) return;
  Queue& fresh = queues_[key] = {pools};
  fresh.waiters.push_back(waiter);
  timers_.wake(key, fresh, next);
}

bool TokenServer::redirect(Instant now, ServerIndex server, AskId id, const Pools& pools) {
  if (std::ranges::all_of(pools, &Pool::is_here)) return false;
  for (Pool* const pool : pools) {
    if (!pool->is_here()) pool->advise(now, server);
  }
  askers_.send(now, server, Answer{.ask = id, .ask_again = true});
  return true;
}

void TokenServer::close_all(Instant now) {
  for (; !expiries_.empty(); expiries_.pop_front()) close(now, expiries_.front().second, true, kNever);
}

void TokenServer::take(Instant now, ServerIndex server, const Receipt& receipt, Instant used_by) {
  close(now, {askers_.servers[server].session, receipt.ask}, receipt.used, used_by);
}

void TokenServer::tick(Instant now, absl::FunctionRef<void(Pool&)> waited) {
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
    for (Pool* const pool : pools) waited(*pool);
  });
}

Instant TokenServer::next_deadline() const {
  return std::min(timers_.next(), expiries_.empty() ? kNever : expiries_[0].first);
}

void TokenServer::serve(Instant now, const QueueKey& key, Queue& queue) {
  for (; !queue.waiters.empty(); queue.waiters.pop_front()) {
    const Instant next = serve(now, queue.pools, queue.waiters.front());
    if (next != now) return timers_.wake(key, queue, next);
  }
  queues_.erase(key);
}

Instant TokenServer::serve(Instant now, const Pools& pools, const Waiter& waiter) {
  const ServerView& server = askers_.servers[waiter.server];
  const bool in_session = server.session == waiter.key.first;

  const auto leave = [&] {
    for (std::size_t i = 0; i < pools.size(); ++i) {
      if (waiter.postponed[i]) pools[i]->shaper().resume(waiter.bytes);
    }
    return now;
  };

  std::size_t slowest = 0;
  const bool moved = in_session && redirect(now, waiter.server, waiter.key.second, pools);
  if (in_session && !moved && may_have_tokens(server) && now <= waiter.deadline) {
    const Instant turn = try_lend(now, pools, waiter, slowest);
    if (turn == now) return leave();
    pools[slowest]->note_wait();
    // The pool's share changes under a queue, which looks again now and then.
    return std::min(turn,
                    now + std::max(tuning::kShortestRetry, (now - waiter.since) / tuning::kRetriesPerAge));
  }
  for (Pool* const pool : pools) pool->shaper().withdraw(waiter.bytes);
  if (in_session && !moved) askers_.send(now, waiter.server, Answer{.ask = waiter.key.second});
  return leave();
}

Instant TokenServer::try_lend(Instant now, const Pools& pools, const Waiter& waiter, std::size_t& slowest) {
  Instant turn = now;
  for (std::size_t i = 0; i < pools.size(); ++i) {
    const Instant own = pools[i]->shaper().turn(now, pools[i]->meter(), waiter.places[i], waiter.bytes);
    if (own > turn) std::tie(turn, slowest) = std::pair(own, i);
  }
  if (turn > now) return turn;

  const Duration round_trip = std::min(askers_.servers[waiter.server].round_trip, 2 * tuning::kFarRoundTrip);
  Loan loan{.pools = pools, .bytes = waiter.bytes, .until = now + round_trip + tuning::kTokenLife};
  Duration debt{};
  for (Pool* const pool : pools) {
    const auto reservation = pool->try_lend(now, waiter.bytes, loan.until);
    if (!reservation) {
      slowest = loan.reservations.size();
      for (std::size_t i = 0; i < slowest; ++i) pools[i]->cancel(now, loan.reservations[i]);
      return kNever;
    }
    loan.reservations.push_back(*reservation);
    debt = std::max(debt, pool->meter().debt(now));
  }
  for (Pool* const pool : pools) pool->shaper().send(now, waiter.bytes);
  askers_.send(now, waiter.server,
               Answer{.ask = waiter.key.second, .fit = waiter.fit, .until = loan.until, .debt = debt});
  expiries_.push_back({loan.until + round_trip + tuning::kAcknowledgementDelay, waiter.key});
  loans_.emplace(waiter.key, std::move(loan));
  return now;
}

void TokenServer::close(Instant now, LoanKey key, bool used, Instant used_by) {
  const auto found = loans_.find(key);
  if (found == loans_.end()) return;
  const Loan& loan = found->second;
  for (std::size_t i = 0; i < loan.pools.size(); ++i) {
    Pool& pool = *loan.pools[i];
    if (used) {
      pool.settle(now, loan.reservations[i], std::min(used_by, loan.until));
    } else {
      pool.cancel(now, loan.reservations[i]);
      pool.shaper().refund(loan.bytes);
    }
  }
  loans_.erase(found);
}

}  // namespace tidegate
