// What becomes of the packets that the Policer holds.
#include <algorithm>
#include <bit>

#include "datapath/ask_rules.h"
#include "datapath/policer.h"

namespace tidegate {
namespace {

// Queues are served on this grid, so that a dense one sends in batches.
constexpr Duration kTimerGrain = 200us;

// A true second is shorter than the guard's window and its margin, and the timer is late.
constexpr Duration kHoleWidth = 3ms + kBurstMargin;

[[nodiscard]] Instant hold_ends(const Path& path, const HeldPacket& packet) {
  // Only a pool knows whether the trains are still huge, and it says so before it answers.
  // Another full cap could keep the packet waiting as well, and allows no such hold.
  const auto is_huge = [](const Gate* gate) { return gate->fairness.huge_trains; };
  const auto allows = [&](const Gate* gate) {
    return is_huge(gate) || (!gate->fairness.full && gate->full_at < packet.arrived);
  };
  const bool huge =
      packet.has_asked() && std::ranges::any_of(path, is_huge) && std::ranges::all_of(path, allows);
  return packet.arrived - packet.unread + (huge ? tuning::kLongestHugeHold : tuning::kLongestHold);
}

// The place of the cap that the packet is waiting for.
[[nodiscard]] std::size_t slowest(Instant now, const Path& path, const Packet& packet) {
  if (packet.unplaced != 0) return std::countr_zero(packet.unplaced);
  for (std::size_t i = 1; i < path.size; ++i) {
    if (path[i].shaper.turn(now, path[i].allowance.meter(), packet.places[i], packet.length) > now) return i;
  }
  return 0;
}

// The places for which it needs a token, and has no ask open.
[[nodiscard]] PathMask unasked(const HeldPacket& packet) {
  PathMask places = 0;
  for (std::size_t i = 0; i < kMostCaps; ++i) places |= packet.asks[i] == 0 ? 1U << i : 0U;
  return places & packet.unplaced;
}

// Whether the slice would take a packet from this place within its usual queue, and so much `more`.
[[nodiscard]] bool has_turn_soon(Instant now, const Gate& gate, Shaper::Place place, std::uint32_t length,
                                 Duration more) {
  return gate.shaper.turn(now, gate.allowance.meter(), place, length) <=
         now + gate.shaper.limits().queue + more;
}

// A packet that waits at such a slice with a full pool's token in hand loses the token, and holds up those
// behind it. So the slice books it on arrival, and then leaves its pace to that pool. Its own cap loses
// nothing by that: what the slice turns away meanwhile goes to a pool with room.
[[nodiscard]] bool is_slow_beside_full(const Path& path, std::size_t place, std::uint32_t length) {
  const Gate& gate = path[place];
  const double arrival = std::max<double>(length, gate.demand.lump());
  return !gate.fairness.full && meets_full(path) &&
         arrival > gate.shaper.rate() * to_seconds(tuning::kSliceBurst);
}

}  // namespace

void Policer::release(Instant now, std::vector<Decision>& decisions) {
  keep_up(now);
  gates_.tick(now);
  if (gates_.take_path_change()) drop_diverted(now);
  tokens_.expire(now, [&](Ticket ticket, PathMask places) { miss_token(now, ticket, places); });
  timers_.run(
      now, [&](QueueKey key) { return queues_.find(key); },
      [&](QueueKey, Queue& queue) { serve(now, queue); });
  while (!released_.empty()) {  // A shadow packet may crowd others out.
    const auto first = decisions.insert(decisions.end(), released_.begin(), released_.end());
    released_.clear();
    for (auto next = first; next != decisions.end() && !unmeasured_.empty(); ++next) {
      if (const auto held = unmeasured_.extract(next->ticket); held && passes(next->verdict))
        measure(now, held.mapped().first, held.mapped().second);
    }
  }
  queues_.recycle();
}

// The packet's token for these places has run out.
void Policer::miss_token(Instant now, Ticket ticket, PathMask places) {
  HeldPacket& packet = queues_[ticket];
  if (tokens_.granted(packet).places != packet.unplaced) {
    tokens_.renew(now, packet, places);
  } else if (meets_full(packet.queue->path)) {
    // At a full pool a second ask would be answered last, while the tokens of the packets behind ran out too.
    evict(now, ticket);
  } else {
    tokens_.ask_again(packet, places);
  }
}

void Policer::evict(Instant now, Ticket ticket) {
  if (!queues_.holds(ticket)) return;
  const HeldPacket& packet = queues_[ticket];
  timers_.wake(packet.queue->key, *packet.queue, now);
  drop(ticket, slowest(now, packet.queue->path, packet));
}

void Policer::sent(Instant now) {
  Departure departure;
  take_off(departure);
  land(departure, now);
}

void Policer::take_off(Departure& departure) {
  std::swap(flight_, departure.flight);
  tokens_.take_spent(departure.tokens);
}

void Policer::land(Departure& departure, Instant time) {
  departure.flight.land(time);
  tokens_.land(departure.tokens, time);
}

Instant Policer::next_deadline() const {
  return released_.empty() ? std::min(timers_.next(), gates_.next_deadline()) : kLongAgo;
}

void Policer::take(Instant now, ShardId shard, const Answer& answer, Instant short_lease_until) {
  const TokenClient::Answered answered = tokens_.take(shard, answer, short_lease_until);
  for (const Ticket ticket : answered.packets) {
    HeldPacket& packet = queues_[ticket];
    Queue& queue = *packet.queue;
    if (answer.fit != Fit::kNoRoom && packet.due_since > packet.arrived && unasked(packet) != 0)
      tokens_.renew(now, packet, unasked(packet));
    if (queue.first == ticket) timers_.wake(queue.key, queue, now);
    if (answer.fit != Fit::kNoRoom && tokens_.granted(packet).places == packet.unplaced)
      note_paid(now, queue, ticket);
    std::size_t part = 0;
    std::size_t refuser = 0;
    for (std::size_t i = 0; i < queue.path.size; ++i) {
      if (!has(answered.places, i)) continue;
      if (part++ <= answer.refuser) refuser = i;
      follow_answer(queue.path[i], packet, answer.fit);
    }
    if (answer.fit == Fit::kNoRoom) drop(ticket, refuser);
  }
}

void Policer::note_paid(Instant now, Queue& queue, Ticket ticket) {
  if (queue.last_paid == kNoTicket || queues_[queue.last_paid].arrived <= queues_[ticket].arrived) {
    queue.last_paid = ticket;
    queue.last_paid_at = now;
  }
  if (queue.paid != kNoTicket) return;
  queue.paid = ticket;
  queue.paid_at = now;
  wake(queue, now + tuning::kOverdue / 2);
}

// Returns `now` if the packet is paid for, and otherwise a later time at which to try again.
Instant Policer::try_pay(Instant now, const Path& path, const Packet& packet,
                         std::span<Token* const> tokens) {
  Instant turn = now;
  std::array<Allowance*, kMostCaps> allowances{};
  for (std::size_t i = 0; i < path.size; ++i) {
    allowances[i] = &path[i].allowance;
    if (has(packet.unplaced, i)) continue;
    const Meter& meter = allowances[i]->meter();
    // This batch has as much of the slice as it can without cutting its own deadline short.
    if (meter.reserved_time() > 0s && !allowances[i]->is_lent() &&
        gates_.needs_pool(now, path[i], packet.length))
      return now + kTimerGrain;
    const bool is_paced = !tokens.empty() && is_slow_beside_full(path, i, packet.length);
    turn = std::max(
        turn, is_paced ? meter.guard_opens(now, allowances[i]->price().of(packet.length))
                       : path[i].shaper.turn(now, meter, packet.places[i], packet.length, packet.goes_first));
  }
  if (turn > now) return turn;
  // A shadow cap must not make real packets miss a deadline.
  const auto is_shadow = [&](const Gate* gate) { return gates_.limits(group_of(gate->cap)).shadow; };
  Flight& flight = std::ranges::all_of(path, is_shadow) ? shadow_flight_ : flight_;
  if (!flight.try_spend(now, gates_.ladder(), std::span(allowances).first(path.size), tokens,
                        packet.length)) {
    // A shaper does not see what workers draw from a lent share.
    const bool lent = std::ranges::any_of(path, [](const Gate* gate) { return gate->allowance.is_lent(); });
    return lent ? now + kTimerGrain : kNever;
  }
  shadow_flight_.land(now);
  const Duration waited = now - packet.arrived;
  for (std::size_t i = 0; i < path.size; ++i) {
    Gate& gate = path[i];
    if (has(packet.postponed & ~packet.unplaced, i)) gate.shaper.resume(now, packet.length);
    if (!has(packet.unplaced, i)) gate.shaper.send(now, packet.length);
    gate.joint.count(packet.length);
    gate.forwarded_bytes += packet.length;
    if (packet.precedence.is_tcp) gate.side_traffic.count_passed_tcp(packet.length);
    if (gate.addresses != nullptr) gate.addresses->count_passed(packet.key_at(gate), packet.length);
    if (packet.marked) gate.marked_bytes += packet.length;
    if (waited == 0s || is_shadow(&gate)) continue;
    gate.waited_byte_seconds += to_seconds(waited) * packet.length;
    gate.longest_wait = std::max(gate.longest_wait, waited);
  }
  return now;
}

// Shares, tokens and the lease change under a queue. It is not told of each, but looks again now and then.
void Policer::serve(Instant now, Queue& queue) {
  while (queue.first != kNoTicket) {
    const Instant next = serve_first(now, queue);
    if (next == now) continue;
    const HeldPacket& packet = queues_[queue.first];
    // A token that runs out behind this packet is lost to a full cap for as long as it lived. A light packet
    // has a longer queue, and is worth that. One within a minimum is worth the token.
    const Duration patience =
        tuning::kOverdue / 2 + (packet.precedence.is_favoured() ? tuning::kLightQueue : 0s);
    const Instant in_the_way = queue.paid != kNoTicket && queue.paid != queue.first &&
                                       meets_full(queue.path) &&
                                       packet.precedence.priority != Priority::kGuaranteed
                                   ? queue.paid_at + patience
                                   : kNever;
    if (now >= in_the_way) {
      drop(queue.first, slowest(now, queue.path, packet));
      continue;
    }
    postpone_overdue(now, queue);
    const Duration retry = std::max(tuning::kShortestRetry, (now - packet.arrived) / tuning::kRetriesPerAge);
    return wake(queue, std::min({next, in_the_way, now + retry, hold_ends(queue.path, packet)}));
  }
  queues_.close_if_empty(queue);
}

// Packets that a pool holds up may never leave. They must not keep others out of a slice meanwhile.
void Policer::postpone_overdue(Instant now, Queue& queue) {
  const HeldPacket& first = queues_[queue.first];
  // One that has its token is waiting for a slice, which must go on counting it.
  if (tokens_.granted(first).places == first.unplaced ||
      now <= first.arrived + tuning::kOverdueAnswers * answer_time(queue.path, first.unplaced) +
                 tuning::kPoolQueue)
    return;
  for (std::size_t i = 0; i < queue.path.size; ++i) {
    // A slice that is slow for trains keeps all its packets, which may be too many to walk past each time.
    if (has(first.unplaced, i) || is_slow_beside_full(queue.path, i, 0)) continue;
    for (Ticket ticket = queue.last; ticket != kNoTicket; ticket = queues_[ticket].previous) {
      HeldPacket& packet = queues_[ticket];
      if (has(packet.postponed, i)) break;
      const bool has_place = !has(packet.unplaced, i);
      if (has_place && is_slow_beside_full(queue.path, i, packet.length)) continue;
      packet.postponed |= 1U << i;
      if (has_place) queue.path[i].shaper.postpone(packet.length);
    }
  }
}

// Returns `now` if the first packet has gone.
Instant Policer::serve_first(Instant now, Queue& queue) {
  const Ticket ticket = queue.first;
  HeldPacket& packet = queues_[ticket];
  if (now > hold_ends(queue.path, packet) + tuning::kTimerSlack) {
    drop(ticket, slowest(now, queue.path, packet));
    return now;
  }
  leave_slow_slices(now, queue);
  // A flood keeps its lane on any slice, and the lane would idle behind a packet that it can never take.
  for (std::size_t i = 0; i < queue.path.size; ++i) {
    if (has(packet.unplaced, i) || !queue.path[i].allowance.is_too_long(packet.length)) continue;
    drop(ticket, i);
    return now;
  }
  TokenClient::Granted granted = tokens_.granted(packet);
  const bool is_paid = granted.places == packet.unplaced;
  if (is_paid && now < granted.until && now + send_time_ >= granted.until) {
    meets_full(queue.path) ? drop(ticket, slowest(now, queue.path, packet)) : tokens_.ask_again(packet);
    return now;
  }
  const bool has_pools = gates_.has_pools(queue.path, packet.unplaced);
  if (!is_paid || !has_pools) {
    const bool overdue =
        now > packet.arrived + answer_time(queue.path, packet.unplaced) + tuning::kOverdue / 2;
    const bool raised =
        std::ranges::any_of(queue.path, [&](const Gate* gate) { return gate->raised_at >= packet.arrived; });
    if (!(overdue || raised || !has_pools) || !try_slices_instead(now, packet, overdue)) {
      // Slices that are in use must not stand still behind a pool that does not answer.
      const std::size_t place =
          std::countr_zero<PathMask>(is_paid ? packet.unplaced : packet.unplaced & ~granted.places);
      const bool blocks = overdue && queue.path[place].fairness.full && queue.path[place].shaper.has_queue();
      if (has_pools && !blocks && now < hold_ends(queue.path, packet)) return kNever;
      drop(ticket, place);
      return now;
    }
    granted.tokens.clear();
    granted.until = kNever;
    granted.marked = false;
  }
  packet.marked |= granted.marked;
  const Instant next = try_pay(now, queue.path, packet, granted.tokens);
  if (next == now) {
    tokens_.note_use(packet);
    if (ticket >= token_ends_.size()) token_ends_.resize(ticket + 1);
    token_ends_[ticket] = granted.until;
    finish(ticket, packet.marked ? Verdict::kMark : Verdict::kForward);
  } else if (now >= hold_ends(queue.path, packet) || would_leave_hole(now, packet)) {
    drop(ticket, slowest(now, queue.path, packet));
    return now;
  }
  return next;
}

// While a long packet waits for the guard, the last second lacks nearly its length. Just before the guard
// opens it also lacks the old packet that makes the room. A shorter one from behind could fill it meanwhile.
bool Policer::would_leave_hole(Instant now, const HeldPacket& packet) {
  return std::ranges::any_of(packet.queue->path, [&](const Gate* gate) {
    if (gates_.has_pool(*gate)) return false;
    const Meter& meter = gate->allowance.meter();
    const Price& price = gate->allowance.price();
    const auto hole =
        static_cast<Area>(tuning::kFloorMargin * static_cast<double>(area(meter.share(), kWindow)));
    const Area cost = price.of(packet.length);
    if (cost <= hole) return false;
    // Dropping it must not leave a hole of its own, if the guard opens further before the next ones come.
    const Duration refill =
        from_seconds(tuning::kRefillLumps * gate->demand.lump() / std::max(1.0, gate->shaper.rate()));
    if (meter.guard_allows(now + refill, price.of(gate->held_bytes) + hole)) return false;
    const Instant opens = meter.guard_opens(now, cost);
    if (opens == now || opens == kNever || !meter.guard_allows(opens + kHoleWidth, cost + hole)) return false;
    for (Ticket ticket = packet.next; ticket != kNoTicket; ticket = queues_[ticket].next) {
      if (meter.guard_allows(opens - 1ns, price.of(queues_[ticket].length))) return true;
    }
    return false;
  });
}

// For a packet without its token: a slice may have been granted since, or have room by now.
bool Policer::try_slices_instead(Instant now, HeldPacket& packet, bool overdue) {
  const Path& path = packet.queue->path;
  const Duration time_left = packet.arrived + tuning::kLongestHold - now;
  if (time_left <= 0s) return false;
  for (std::size_t i = 0; i < path.size; ++i) {
    if (!has(packet.unplaced, i)) continue;
    const Gate& gate = path[i];
    if (gates_.needs_pool(now, gate, packet.length)) return false;
    const bool blocks = overdue && !gate.fairness.full && gate.shaper.has_queue() &&
                        has_turn_soon(now, gate, 0, packet.length, answer_time(gate));
    const Duration queue = blocks ? time_left : gate.shaper.limits().queue;
    if (gate.shaper.fit(now, gate.allowance.meter(), packet.length, {packet.precedence.priority}, queue) ==
        Fit::kNoRoom)
      return false;
  }
  tokens_.detach(packet);
  // It keeps the first place: from the last it would hold up all that is behind it in the queue.
  for (std::size_t i = 0; i < path.size; ++i) {
    if (!has(packet.unplaced, i)) continue;
    path[i].shaper.join(now, packet.length);
    packet.places[i] = 0;
  }
  packet.postponed &= ~std::exchange(packet.unplaced, 0);
  --packet.queue->unplaced;
  return true;
}

// A slice that was cut under the queue would keep its packets for long, or for ever. And a small one would
// set the pace of all that is behind them, though the cap has room. They ask the pool instead.
void Policer::leave_slow_slices(Instant now, Queue& queue) {
  const HeldPacket& first = queues_[queue.first];
  for (std::size_t i = 0; i < queue.path.size; ++i) {
    Gate& gate = queue.path[i];
    const bool was_cut = gate.cut_at >= first.arrived;
    if (has(first.unplaced, i) || !gates_.has_pool(gate)) continue;
    // A raise past the even share shortens the time for which the slice is held.
    const bool cannot_pay = gate.raised_at >= first.arrived && gates_.needs_pool(now, gate, first.length);
    const bool is_slow =
        (was_cut || !meets_full(queue.path)) &&
        !has_turn_soon(now, gate, first.places[i], first.length, was_cut ? 0s : answer_time(gate));
    if (!cannot_pay && !is_slow) continue;
    for (Ticket ticket = queue.first; ticket != kNoTicket; ticket = queues_[ticket].next) {
      HeldPacket& packet = queues_[ticket];
      if (has(packet.unplaced, i)) continue;
      gate.shaper.withdraw(packet.length, has(packet.postponed, i));
      if (packet.unplaced == 0) ++queue.unplaced;
      packet.unplaced |= 1U << i;
      // They ask together, but the pool must not take them for a train unless they came as one.
      packet.in_train &= packet.previous != kNoTicket &&
                         packet.arrived < queues_[packet.previous].arrived + tuning::kTrainSpan;
      tokens_.ask_again(packet);
    }
  }
}

void Policer::wake(Queue& queue, Instant at) {
  timers_.wake(queue.key, queue, at + (kTimerGrain - at.time_since_epoch() % kTimerGrain) % kTimerGrain);
}

void Policer::drop(Ticket ticket, std::size_t refuser, bool for_room) {
  const HeldPacket& packet = queues_[ticket];
  const Path& path = packet.queue->path;
  for (std::size_t i = 0; i < path.size; ++i) {
    if (!has(packet.unplaced, i)) path[i].shaper.withdraw(packet.length, has(packet.postponed, i));
  }
  path[refuser].joint.count(packet.length);
  count_drop(packet.queue->key, path, packet, path[refuser], for_room);
  finish(ticket, Verdict::kDrop);
}

void Policer::finish(Ticket ticket, Verdict verdict) {
  HeldPacket& packet = queues_[ticket];
  if (!packet.queue->key.is_shadow) released_.push_back({verdict, ticket});
  tokens_.detach(packet);
  queues_.remove(ticket);
}

// Only one cap counts a drop: the others were neither charged for the packet nor short. An excess packet is
// turned away early by every cap on its path, so it counts at the full one that gave it the least chance.
void Policer::count_drop(QueueKey key, const Path& path, const Packet& packet, Gate& refuser, bool for_room) {
  Gate& strictest = path[packet.strictest];
  const bool is_excess = packet.precedence.priority == Priority::kExcess && gates_.has_pool(refuser);
  Gate& blamed = is_excess && strictest.fairness.full ? strictest : refuser;
  // A cap that has been enforced or deleted since would count a shadow packet as a real one.
  if (key.is_shadow && !gates_.limits(group_of(blamed.cap)).shadow) return;
  const DropCause cause = gates_.drop_cause(blamed, for_room || packet.in_burst);
  blamed.dropped_bytes[static_cast<std::size_t>(cause)] += packet.length;
  const CapId other_end = direction_of(blamed.cap) == Direction::kIngress
                              ? cap_id(key.source, Direction::kEgress)
                              : cap_id(key.destination, Direction::kIngress);
  if (group_of(other_end) != kNoGroup) other_end_drops_.count(other_end, blamed.cap, packet.length);
}

}  // namespace tidegate
