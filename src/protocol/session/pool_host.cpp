#include "session/pool_host.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr Duration kConfirmationPoll = 1ms;

}  // namespace

void PoolHost::set_ladder(Instant now, const Ladder& ladder) {
  keep_up(now);
  ladder_ = ladder.for_pools();
  keep_up(now);
}

void PoolHost::limits_changed(Instant now, GroupId group) {
  keep_up(now);
  for (const CapId cap : {cap_id(group, Direction::kIngress), cap_id(group, Direction::kEgress)}) {
    if (HostedPool* const pool = find(cap)) pool->set_rate(now, gates_.rate_of(cap));
  }
}

void PoolHost::apply(Instant now, const wire::SliceGrant& grant) {
  keep_up(now);
  HostedPool& pool = open(now, grant.cap());
  const Instant free_from =
      pool.grant(now, granted_share(grant.slice()), std::max(now - micros(grant.age_us()), state_since_));
  if (!grant.is_cut()) return;
  cuts_.emplace_back(grant.cap(), pool.allowance().is_cutting() ? kNever : free_from);
  confirm_at_ = now;
}

void PoolHost::apply(Instant now, const wire::PoolTerms& terms) {
  if (!is_cap(terms.advice().cap())) return;
  keep_up(now);
  HostedPool& pool = open(now, terms.advice().cap());
  terms.is_hosted() ? pool.set_terms(now, read(terms)) : pool.leave();
  schedule(pool);
}

void PoolHost::forfeit(Instant now) {
  keep_up(now);
  for (const auto& [cap, pool] : pools_) pool->forfeit(now);
  tokens_.close_all(now);
}

void PoolHost::forfeit_lapsed(Instant now) {
  if (now >= ladder_.short_lease_until) forfeit(now);
}

void PoolHost::list_holdings(Instant now, Link& link) {
  keep_up(now);
  if (std::ranges::any_of(pools_, [](const auto& pool) { return pool.second->allowance().is_cutting(); }))
    tokens_.close_all(now);
  cuts_.clear();
  confirm_at_ = kNever;
  for (const auto& [cap, pool] : pools_) {
    const HostedHolding holding = pool->holding(now);
    if (holding.share == 0) pool->leave();
    if (holding.share > 0 || holding.owed > 0)
      write(now, holding, *link.batch(kEntryBytes).add_pool_holdings());
  }
}

void PoolHost::add_news(Instant now, Link& link) {
  keep_up(now);
  std::erase_if(cuts_, [&](const auto& cut) {
    const Allowance& allowance = open(now, cut.first).allowance();
    if (cut.second == kNever && allowance.is_cutting()) return false;
    wire::SliceReport& entry = *link.batch(kEntryBytes).add_pool_reports()->mutable_pooled();
    entry.set_cap(cut.first);
    entry.set_released_in_us(micros_until(now, cut.second == kNever ? allowance.owed_until() : cut.second));
    return true;
  });
  confirm_at_ = cuts_.empty() ? kNever : now + kConfirmationPoll;
  reports_.run(
      now, [&](CapId cap) { return find(cap); },
      [&](CapId cap, HostedPool& pool) {
        if (pool.at_rest(now)) return void(pools_.erase(cap));
        if (const std::optional<PoolLoad> load = pool.news(now))
          write(cap, *load, *link.batch(kEntryBytes).add_pool_reports());
        schedule(pool);
      });
}

void PoolHost::receive(Instant now, NodeId from, const wire::SliceMessage& message) {
  const bool direct = from.role == Role::kServer;
  const wire::HostRoute& route = message.to_host();
  if (route.host() != self_.index || message.server() >= kMaxNodeIndex || !message.has_frame() ||
      (direct && from.index != message.server()))
    return;
  keep_up(now);
  const auto server = static_cast<ServerIndex>(message.server());
  askers_.resize(std::max<std::size_t>(askers_.size(), server + 1));
  servers.resize(askers_.size());
  std::unique_ptr<Asker>& asker = askers_[server];
  const bool known = asker && asker->channel == message.channel();
  if (route.host_session() != 0 && (!known || route.host_session() != servers[server].session)) {
    address(server, message.channel(), 0).clear_frame();  // The server then starts afresh.
    return outbox_.send(from, outgoing_);
  }
  if (!known) {
    const Duration guess = std::min<Duration>(micros(route.round_trip_us()), tuning::kFarSlowRoundTrip);
    asker = std::make_unique<Asker>(Asker{message.channel(), Link{guess}});
    servers[server].session = ++sessions_ == 0 ? ++sessions_ : sessions_;
  }
  (direct ? asker->heard_directly : asker->heard_by_relay) = now;
  if (!direct) asker->relay = from;
  asker->link.receive(now, message.frame(), [&](const wire::SliceBatch& batch, bool late) {
    take_batch(now, server, batch, late);
  });
  timers_.wake(server, *asker, asker->link.next_deadline());
}

void PoolHost::tick(Instant now) {
  keep_up(now);
  tokens_.tick(now, [&](Pool& pool) { schedule(*find(pool.cap())); });
  timers_.run(
      now, [&](ServerIndex server) { return askers_[server].get(); },
      [&](ServerIndex server, Asker&) { attend(now, server); });
}

double PoolHost::usable_fraction(Instant now, CapId cap) const {
  const HostedPool* const pool = find(cap);
  return pool == nullptr || ladder_.state(now) != LeaseState::kLeased
             ? 0
             : to_fraction(pool->allowance().slice());
}

void PoolHost::keep_up(Instant now) {
  const LeaseState state = ladder_.state(now);
  if (std::exchange(state_, state) == state) return;
  state_since_ = now;
  for (const auto& [cap, pool] : pools_) {
    pool->follow_ladder(now);
    schedule(*pool);
  }
  tokens_.close_all(now);
}

HostedPool* PoolHost::find(CapId cap) const {
  const auto pool = pools_.find(cap);
  return pool == pools_.end() ? nullptr : pool->second.get();
}

HostedPool& PoolHost::open(Instant now, CapId cap) {
  std::unique_ptr<HostedPool>& pool = pools_[cap];
  if (pool) return *pool;
  pool = std::make_unique<HostedPool>(now, cap, gates_.rate_of(cap), self_.index, static_cast<Askers&>(*this),
                                      ladder_);
  schedule(*pool);
  return *pool;
}

void PoolHost::take_batch(Instant now, ServerIndex server, const wire::SliceBatch& batch, bool late) {
  Asker& asker = *askers_[server];
  servers[server].reach = asker.link.is_failing() ? Reach::kShaky : Reach::kNear;
  servers[server].round_trip = asker.link.slow_round_trip();
  if (!batch.asks().empty()) count(now, asker);
  const Instant used_by = now - micros(batch.receipts_age_us());
  asker.tokens.read_receipts(batch,
                             [&](const Receipt& receipt) { tokens_.take(now, server, receipt, used_by); });
  asker.tokens.read_asks(batch, [&](AskId id, Ask ask) {
    if (ask.bytes == 0 || !std::ranges::all_of(ask.parts, is_cap, &Ask::Part::cap))
      return send(now, server, Answer{.ask = id});
    TokenServer::Pools pools;
    for (Ask::Part& part : ask.parts) {
      if (late) part.demand = 0;
      pools.push_back(&open(now, part.cap));
    }
    tokens_.ask(now, server, id, ask, pools);
    for (const Ask::Part& part : ask.parts) schedule(*find(part.cap));
  });
}

// The span is short, so that only servers which ask often are counted together.
void PoolHost::count(Instant now, Asker& asker) {
  if (now > counting_since_ + std::max(tuning::kAcknowledgementDelay, 2 * gap_)) {
    gap_ = tuning::kHostGapPerAsker * std::exchange(counted_, 0);
    counting_since_ = now;
  }
  if (std::exchange(asker.counted_at, now) < counting_since_) ++counted_;
}

void PoolHost::attend(Instant now, ServerIndex server) {
  Asker& asker = *askers_[server];
  if (now > asker.link.overdue_at() + kLeaseLength) {
    servers[server].session = 0;
    return askers_[server].reset();
  }
  const Instant lately = std::max(asker.heard_directly, asker.heard_by_relay) - tuning::kRouteMemory;
  asker.link.flush(now, [&](wire::SliceFrame& frame) {
    wire::SliceMessage& message = address(server, asker.channel, servers[server].session);
    message.mutable_to_host()->set_heard_directly(asker.heard_directly > lately);
    message.mutable_to_host()->set_gap_us(static_cast<std::uint32_t>(to_micros(gap_)));
    message.mutable_frame()->Swap(&frame);
    outbox_.send(server_id(server), outgoing_);
    if (asker.heard_by_relay > lately) outbox_.send(asker.relay, outgoing_);
    message.mutable_frame()->Swap(&frame);
  });
  timers_.wake(server, asker, asker.link.next_deadline());
}

wire::SliceMessage& PoolHost::address(ServerIndex server, std::uint64_t channel, std::uint32_t session) {
  wire::SliceMessage& message = *outgoing_.mutable_slice();
  message.set_channel(channel);
  message.set_server(server);
  message.mutable_to_host()->set_host(self_.index);
  message.mutable_to_host()->set_from_host(true);
  message.mutable_to_host()->set_host_session(session);
  return message;
}

void PoolHost::send(Instant now, ServerIndex server, const Advice& advice) {
  Asker& asker = *askers_[server];
  write(advice, *asker.link.batch(kEntryBytes, now).add_advice());
  timers_.wake(server, asker, now);
}

void PoolHost::send(Instant now, ServerIndex server, const Answer& answer) {
  Asker& asker = *askers_[server];
  asker.tokens.write(answer, asker.link, now);
  timers_.wake(server, asker, now);
}

}  // namespace tidegate
