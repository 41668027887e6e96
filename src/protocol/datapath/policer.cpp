// What becomes of a packet as it arrives.
#include "datapath/policer.h"

#include <algorithm>
#include <bit>

#include "datapath/ask_rules.h"
#include "datapath/cap_chain.h"

namespace tidegate {
namespace {

// Without a slice, a server hears that a cap is no longer full only when it next asks.
// A packet within a minimum does ask, and would lose its rank with the advice.
[[nodiscard]] bool has_old_advice(Instant now, const Gate& gate, const Packet& packet) {
  return gate.fairness.full && gate.allowance.slice() == 0 &&
         now > gate.demand.last_arrival() + tuning::kAdviceLife &&
         (gate.addresses == nullptr || !gate.addresses->has_minimum(packet.key_at(gate)));
}

// Returns whether so much has come that even the whole cap would take long to send it.
[[nodiscard]] bool count_towards_burst(Instant now, Gate& gate, double bytes) {
  const double cap = std::max(1.0, bytes_per_second(kWholeCap, gate.allowance.cap()));
  gate.whole_cap_busy_until = std::min(std::max(gate.whole_cap_busy_until, now) + from_seconds(bytes / cap),
                                       now + tuning::kLongestHold);
  return gate.whole_cap_busy_until > now + tuning::kLongestBurst;
}

[[nodiscard]] bool is_full_in_two_shards(const Path& path, const Gate& gate) {
  return gate.fairness.full && std::ranges::any_of(path, [&](const Gate* other) {
           return other->fairness.full && other->shard != gate.shard;
         });
}

// Returns whether the packet is within a minimum at any of its caps.
[[nodiscard]] bool spend_rights(const Path& path, std::span<const Odds> odds, const Packet& packet) {
  for (std::size_t i = 0; i < path.size; ++i) {
    if (odds[i].is_guaranteed) path[i].addresses->count_guaranteed(packet.key_at(path[i]), packet.length);
  }
  return std::ranges::any_of(odds, &Odds::is_guaranteed);
}

// Whether every full cap spares the packet as side traffic.
[[nodiscard]] bool try_spare(const Path& path, const Packet& packet) {
  return !packet.precedence.is_tcp && meets_full(path) && std::ranges::all_of(path, [&](Gate* gate) {
    return !gate->fairness.full || gate->side_traffic.try_spare(packet.length);
  });
}

[[nodiscard]] bool minimums_fill_slice(const Gate& gate) {
  return gate.addresses == nullptr ||
         (!gate.slice_is_all && gate.addresses->guaranteed_rate() > tuning::kFairPart * gate.shaper.rate());
}

// Books the packet at each slice that has room for it. The other caps' pools will be asked.
void take_places(Instant now, const Path& path, Packet& packet) {
  for (std::size_t i = 0; i < path.size; ++i) {
    if (has(packet.unplaced, i)) {
      const double came_before = path[i].demand.arrival() - packet.weights[i] * packet.length;
      packet.in_train &=
          path[i].asked_at >= path[i].demand.last_arrival() && came_before >= path[i].batch_bytes();
      path[i].asked_at = now;
    } else {
      packet.places[i] = path[i].shaper.join(now, packet.length);
    }
  }
}

}  // namespace

void Policer::admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                    std::span<Decision> decisions, Duration waited) {
  keep_up(now);
  waited_ = waited;
  if (gates_.take_path_change()) drop_diverted(now);
  for (std::size_t i = 0; i < charges.size(); ++i) decisions[i] = admit(now, packets[i], charges[i]);
}

void Policer::keep_up(Instant now) {
  gates_.keep_up(now);
  const Instant due = std::min(timers_.next(), gates_.next_deadline());
  if (now > due) note_stall(now, now - due);
}

Decision Policer::admit(Instant now, const PacketHeader& header, const Charge& charge) {
  const QueueKey key{
      .source = charge.source, .destination = charge.destination, .goes_first = header.goes_first};
  const Decision decision = offer(now, key, path_of(now, key), header);
  if (passes(decision.verdict)) offer_to_shadow_caps(now, header, charge);
  if (decision.verdict == Verdict::kHold &&
      (gates_.limits(charge.source).shadow || gates_.limits(charge.destination).shadow))
    unmeasured_[decision.ticket] = {header, charge};
  return decision;
}

void Policer::measure(Instant now, const PacketHeader& header, const Charge& charge) {
  admit(now, {}, {}, {});  // Catches up.
  offer_to_shadow_caps(now, header, charge);
}

void Policer::offer_to_shadow_caps(Instant now, const PacketHeader& header, const Charge& charge) {
  for (const QueueKey shadow_key :
       {QueueKey{charge.source, kNoGroup, true}, {kNoGroup, charge.destination, true}})
    std::ignore = offer(now, shadow_key, path_of(now, shadow_key), header);
}

Path Policer::path_of(Instant now, QueueKey key) {
  Path path;
  for (const Direction direction : {Direction::kEgress, Direction::kIngress}) {
    const GroupId slot = direction == Direction::kEgress ? key.source : key.destination;
    if (gates_.limits(slot).shadow != key.is_shadow) continue;
    walk_chain(slot, direction, [&](CapId cap, std::size_t) {
      if (gates_.rate_of(cap) != kUnlimited) path.gates[path.size++] = &gates_.open(now, cap);
      return gates_.limits(group_of(cap)).parent;
    });
  }
  return path;
}

// Later packets of these queues would go another way, and could overtake them.
void Policer::drop_diverted(Instant now) {
  queues_.for_each([&](Queue& queue) {
    if (queue.path == path_of(now, queue.key) && std::ranges::none_of(queue.path, &Gate::is_blocked)) return;
    while (queue.first != kNoTicket) evict(now, queue.first);
  });
}

Duration Policer::answer_time(const Path& path, PathMask places) const {
  Duration slowest{};
  for (std::size_t i = 0; i < path.size; ++i) {
    if (has(places, i)) slowest = std::max(slowest, answer_time(path[i]));
  }
  return slowest;
}

Decision Policer::offer(Instant now, QueueKey key, const Path& path, const PacketHeader& header) {
  if (path.size == 0) return {Verdict::kForward};
  Packet packet = describe(now, header, key.is_shadow);
  for (Gate* const gate : path) {
    if (gate->is_blocked()) {
      count_drop(key, path, packet, *gate, false);
      return {Verdict::kDrop};
    }
    if (has_old_advice(now, *gate, packet)) gates_.advise(now, {.cap = gate->cap});
  }
  const double excess = classify(now, path, packet, header.halvings);
  const Queue* const queue = path[0].held_bytes > 0 ? queues_.find(key) : nullptr;
  const Duration held_up = queue != nullptr && queue->unplaced > 0 ? answer_time(path, kAllPlaces) : 0s;
  const PathMask refusers = choose_payers(now, path, packet, excess, held_up);
  if (refusers != 0 || waited_ > tuning::kLongestHold) return refuse(key, path, packet, refusers);
  take_places(now, path, packet);
  if (queue == nullptr && packet.unplaced == 0 && try_pay(now, path, packet, {}) == now)
    return {packet.marked ? Verdict::kMark : Verdict::kForward};
  return hold(now, key, path, packet);
}

Packet Policer::describe(Instant now, const PacketHeader& header, bool is_shadow) const {
  return {.arrived = now,
          .unread = std::max(waited_, stalls_.time_unread(now)),
          .length = header.length,
          .precedence = {.markable = header.markable && !is_shadow, .is_tcp = header.is_tcp()},
          .tcp_flow = header.tcp_flow,
          .after_stall = header.unread_ms * 1ms > tuning::kTimerSlack ||
                         now < std::max(stalls_.backlog_until(), workers_backlog_until_),
          .goes_first = header.goes_first,
          .keys = {key_of(header.destination), key_of(header.source)}};
}

// Notes in the packet which caps' slices have no room for it. Returns those whose pools are not worth asking
// either.
PathMask Policer::choose_payers(Instant now, const Path& path, Packet& packet, double excess,
                                Duration held_up) {
  PathMask refusers = 0;
  for (std::size_t i = 0; i < path.size; ++i) {
    Gate& gate = path[i];
    const bool slice_ends = gates_.needs_pool(now, gate, packet.length);
    if (!slice_ends && fits_slice(now, gate, packet, held_up)) continue;
    packet.unplaced |= 1U << i;
    const AskCase ask{meets_full(path), excess, answer_time(gate), is_full_in_two_shards(path, gate),
                      slice_ends};
    if (!decide_to_ask(now, gate, packet, ask) || !gates_.has_pool(gate)) refusers |= 1U << i;
  }
  return refusers;
}

// The last of the `refusers` counts the drop, or the first cap if the packet is only too old.
Decision Policer::refuse(QueueKey key, const Path& path, const Packet& packet, PathMask refusers) {
  Gate& refuser = path[std::bit_width(refusers | 1U) - 1];
  if (std::has_single_bit(refusers)) refuser.joint.count(packet.length);
  if (gates_.has_pool(refuser)) count_unasked(path, packet, packet.unplaced);
  count_drop(key, path, packet, refuser, false);
  return {Verdict::kDrop};
}

// Marks the packet if it only just fits. It is `held_up` for so long anyway, behind packets that need tokens.
bool Policer::fits_slice(Instant now, const Gate& gate, Packet& packet, Duration held_up) const {
  // A slice that overflows is no sign of congestion while its cap has room.
  Precedence precedence = packet.precedence;
  precedence.markable &= gate.fairness.full;
  // A longer wait only takes room from other traffic. Where there is none, the pool has what the slice lacks.
  if (precedence.priority == Priority::kGuaranteed && gates_.has_pool(gate) && minimums_fill_slice(gate))
    precedence.priority = Priority::kLight;
  const Fit fit = gate.shaper.fit(now, gate.allowance.meter(), packet.length, precedence,
                                  gate.shaper.limits().queue, held_up);
  packet.marked |= fit == Fit::kMarked;
  return fit != Fit::kNoRoom;
}

// Gives the packet its priority, and counts it as demand. Returns its rank among its address's packets, in
// fair parts: above 1 it is excess.
double Policer::classify(Instant now, const Path& path, Packet& packet, std::uint8_t halvings) {
  std::array<Odds, kMostCaps> odds;
  std::array<Prospect, kMostCaps> prospects;
  const std::span route(prospects.data(), path.size);
  Chance least = kCertain;
  Chance least_passing = kCertain;
  for (std::size_t i = 0; i < path.size; ++i) {
    Gate& gate = path[i];
    gate.last_key = packet.key_at(gate);
    odds[i] = gates_.odds(now, gate, gate.last_key);
    route[i] = {gate.cap, after_halvings(to_chance(odds[i].chance), halvings),
                after_halvings(to_chance(odds[i].passing), halvings), gate.fairness.full,
                gate.fairness.is_thinning()};
    if (gate.fairness.full && route[i].chance < least) packet.strictest = i;
    least = std::min(least, route[i].chance);
    least_passing = std::min(least_passing, route[i].passing);
    packet.precedence.is_overdrawn |= odds[i].is_overdrawn;
  }
  for (std::size_t i = 0; i < path.size; ++i)
    packet.weights[i] = count_demand(now, path, path[i], packet, to_part(weight_at(route, route[i])));

  const Chance luck = least == kCertain ? 0 : roll(random_);
  Priority& priority = packet.precedence.priority = rank(route, luck);
  if (packet.goes_first || (priority != Priority::kExcess && spend_rights(path, odds, packet))) {
    priority = Priority::kGuaranteed;
    return 0;
  }
  if (!packet.precedence.is_favoured() && try_spare(path, packet)) {
    priority = Priority::kLight;
    return 0;
  }
  // Credit changes whose packets go first, but not how many are worth asking for.
  return luck / (tuning::kFairPart * std::max<Chance>(1, least_passing));
}

// Returns the weight by which it has counted the packet.
float Policer::count_demand(Instant now, const Path& path, Gate& gate, Packet& packet, double weight) {
  bool is_joint = false;
  for (const Gate* const other : path) {
    if (other == &gate) continue;
    gate.joined_at = now;
    if (!other->fairness.full) continue;
    gate.met_full_at = now;
    if (direction_of(other->cap) == direction_of(gate.cap)) continue;
    is_joint = true;
    if (other->allowance.slice() == 0) gate.joint.note_pooled(now);
  }
  // What workers send on a lent slice is not seen here.
  if (is_joint && !gate.allowance.is_lent()) weight = gate.joint.follow(now, weight, gate.demand.lump());
  const double bytes = weight * packet.length;
  packet.in_burst |= count_towards_burst(now, gate, bytes);
  gate.lane.packet_bytes += (static_cast<float>(packet.length) - gate.lane.packet_bytes) / 32;
  gate.lane.note_length(now, packet.length);
  gate.tcp.count(now, packet.length, packet.precedence.is_tcp, gate.shaper);
  if (packet.precedence.is_tcp && gate.lane.is_small && !gate.allowance.is_lent())
    gate.lane.too_shallow_at = now;  // See Lanes::read_arrivals().
  if (gate.addresses != nullptr) gate.addresses->count_offered(gate.last_key, bytes);
  if (gate.addresses != nullptr && gate.lane.screens) gate.addresses->publish(gate.last_key);
  gates_.count_demand(now, gate, bytes, now);
  return static_cast<float>(weight);
}

Decision Policer::hold(Instant now, QueueKey key, const Path& path, const Packet& packet) {
  if (!queues_.has_ticket()) {
    for (std::size_t i = 0; i < path.size; ++i) {
      if (!has(packet.unplaced, i)) path[i].shaper.withdraw(packet.length);
    }
    count_drop(key, path, packet, path[0], true);
    return {Verdict::kDrop};
  }
  Queue& queue = queues_.open(key, path);
  const Ticket ticket = queues_.push(queue, packet);
  const GroupId slot = group_of(path[packet.unplaced != 0 ? std::countr_zero(packet.unplaced) : 0].cap);
  const GroupId parent = gates_.limits(slot).parent;
  queue.asker = parent != kNoGroup ? parent : slot;
  tokens_.want(queue, packet.unplaced);
  if (queue.first == ticket)
    wake(queue, now + (packet.unplaced != 0 ? answer_time(path, packet.unplaced) : 1ns));
  postpone_overdue(now, queue);
  if (queues_.is_crowded()) {
    for (const Ticket surplus : queues_.surplus()) drop(surplus, 0, true);
  }
  return {Verdict::kHold, ticket};
}

}  // namespace tidegate
