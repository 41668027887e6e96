#include "node/worker.h"

#include <algorithm>
#include <bit>

namespace tidegate {
namespace {

constexpr std::size_t kRun = 64;  // Packets whose waits for memory overlap.

constexpr std::size_t kMostShadowPackets = kMaxHeldPackets / 2;

// A worker that holds so many is not being asked for its waiters as fast as they come.
constexpr std::size_t kCrowdedTickets = kMaxHeldPackets / 4 * 3;

[[nodiscard]] CapId source_cap(const Charge& charge) { return cap_id(charge.source, Direction::kEgress); }
[[nodiscard]] CapId destination_cap(const Charge& charge) {
  return cap_id(charge.destination, Direction::kIngress);
}

// With one end, the packet's other end must be in no group.
template <std::size_t kEnds>
[[nodiscard]] std::array<CapId, kEnds> caps_of(const Charge& charge) {
  if constexpr (kEnds == 2) {
    return {source_cap(charge), destination_cap(charge)};
  } else {
    return {cap_id(charge.source | charge.destination, static_cast<Direction>(charge.source != kNoGroup))};
  }
}

}  // namespace

Worker::Worker(Instant now, Lanes& lanes, const AddressTable& addresses, const Bulletin& bulletin,
               std::uint64_t seed, bool sample_talkers)
    : lanes_(lanes),
      classifier_(addresses, lanes, bulletin),
      bulletin_(bulletin),
      reader_(addresses.quiescence()),
      policer_(lanes, addresses, seed),
      talkers_(sample_talkers ? std::make_unique<TalkerSampler>(now, seed) : nullptr),
      requests_(kMaxHeldPackets),
      replies_(kMaxHeldPackets),
      shadow_packets_(kMostShadowPackets) {
  favoured_.reserve(kRun);
}

void Worker::begin(Instant now) {
  reader_.quiescent();
  if (std::exchange(in_batch_, true)) return;
  ++batches_;  // Either the control thread sees this, or the batch sees its table_version().
  look_for_stall(now);
  table_revocations_ = lanes_.buckets().revocations();
  const Instant uncapped_until = bulletin_.uncapped_until.get();
  policer_.begin(now, now < uncapped_until);
  trusts_table_until_ = policer_.is_current() && !bulletin_.is_open(now) ? uncapped_until : kNever;
}

void Worker::look_for_stall(Instant now) {
  const Instant last = std::exchange(seen_at_, now);
  if (now - tuning::kTimerSlack <= last) return;
  stalls_.note(now, now - last);
  counters_.backlog_until.set(stalls_.backlog_until());
}

void Worker::admit(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions) {
  std::array<Charge, kRun> charges;
  for (std::size_t first = 0; first < packets.size(); first += kRun) {
    const std::size_t count = std::min(kRun, packets.size() - first);
    const std::uint32_t version = table_version();
    classify(packets.subspan(first, count), std::span(charges).first(count));
    admit(now, packets.subspan(first, count), std::span(charges).first(count),
          decisions.subspan(first, count), version);
  }
}

void Worker::classify(std::span<const PacketHeader> packets, std::span<Charge> charges) {
  reader_.quiescent();
  classifier_.classify(packets, charges);
}

void Worker::find_customers(std::span<const PacketHeader> packets, std::span<Charge> charges) {
  reader_.quiescent();
  classifier_.find_customers(packets, charges);
}

void Worker::admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                   std::span<Decision> decisions) {
  admit(now, packets, charges, decisions, table_version_);
}

// `charged_at` is a version of the table that is no later than the charges.
void Worker::admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                   std::span<Decision> decisions, std::uint32_t charged_at) {
  if (packets.empty()) return;
  begin(now);
  counters_.last_packet.set(now);
  if (!bulletin_.is_open(now) && now >= bulletin_.serves_until.get()) {
    std::ranges::fill(decisions.first(packets.size()), Decision{Verdict::kDrop});
    counters_.out_of_service_packets.add(packets.size());
    return;
  }
  decide(now, packets, charges, decisions);
  if (table_version() == charged_at) {
    outcomes_.pass(packets, charges, decisions);
  } else {
    for (std::size_t i = 0; i < packets.size(); ++i)
      pass_or_decide_again(now, packets[i], charges[i], decisions[i], i);
  }
  if (talkers_) talkers_->admit(now, packets, charges, decisions);
}

void Worker::decide(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                    std::span<Decision> decisions) {
  bulletin_.is_open(now) ? pass_unpoliced(now, packets, charges, decisions)
                         : police(now, packets, charges, decisions);
}

// Once an address has left a slot, the slot's limits may rise, or be another group's. So a packet passes only
// if it is still in the slots that let it.
void Worker::pass_or_decide_again(Instant now, const PacketHeader& header, Charge charge, Decision& decision,
                                  std::size_t place) {
  const auto has_paid = [this](GroupId paid, GroupId due) { return due == paid || due == customer_of(paid); };
  while (passes(decision.verdict)) {
    const Charge present = charge_of(header);
    if (has_paid(charge.source, present.source) && has_paid(charge.destination, present.destination))
      return outcomes_.pass(header, present);
    charge = present;
    decide(now, {&header, 1}, {&charge, 1}, {&decision, 1});
    if (decision.verdict == Verdict::kHold) held_[decision.ticket].place = place;
  }
}

// A block needs no share, so it holds whatever the server can prove.
void Worker::pass_unpoliced(Instant now, std::span<const PacketHeader> packets,
                            std::span<const Charge> charges, std::span<Decision> decisions) {
  for (std::size_t i = 0; i < packets.size(); ++i) {
    const Charge& charge = charges[i];
    const bool is_dropped = classifier_.is_blocked(charge) && !passes(rule(now, packets[i], charge).verdict);
    decisions[i] = {is_dropped ? Verdict::kDrop : Verdict::kForward};
    if (HeldLines::Line* const line = held_.size() > 0 ? held_.find(charge) : nullptr)
      line->overtaken_at = now;
    counters_.unpoliced_packets.add(is_dropped ? 0 : 1);
    counters_.unattributed_packets.add((charge.source | charge.destination) == kNoGroup ? 1 : 0);
  }
}

// Returns a bit for each packet that is left. It does not branch on a packet's fate, which in a flood would
// be guessed wrong every other time.
template <std::size_t kEnds>
std::uint64_t Worker::spend_credit(std::span<const Charge> charges) {
  WorkerCredit& worker_credit = policer_.worker_credit();
  for (const Charge& charge : charges) {
    for (const CapId cap : caps_of<kEnds>(charge)) worker_credit.prefetch(cap);
  }
  const bool holds = held_.size() > 0;
  std::uint64_t left = 0;
  std::uint64_t bit = 1;
  for (const Charge& charge : charges) {
    bool allowed = (charge.source | charge.destination) != kNoGroup;
    if (holds) allowed &= !held_.may_have_line(charge);
    left |=
        bit & (std::uint64_t{worker_credit.try_spend(caps_of<kEnds>(charge), charge.length, allowed)} - 1);
    bit <<= 1U;
  }
  return left;
}

// Of the packets between two groups, those that credit in hand pays for come first, so taking the others last
// keeps their order.
template <std::size_t kEnds>
void Worker::police_run(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                        std::span<Decision> decisions, std::size_t first) {
  const std::uint64_t all = ~std::uint64_t{0} >> (kRun - charges.size());
  std::uint64_t left = policer_.may_draw() ? spend_credit<kEnds>(charges) : all;
  used_credit_ |= left != all;
  for (std::uint64_t rest = left; rest != 0; rest &= rest - 1) {
    const std::size_t i = std::countr_zero(rest);
    for (const CapId cap : caps_of<kEnds>(charges[i])) policer_.prefetch(cap, packets[first + i]);
  }
  for (; left != 0; left &= left - 1) {
    const std::size_t i = first + std::countr_zero(left);
    decisions[i] = police_one(now, packets[i], charges[i - first]);
    if (decisions[i].verdict == Verdict::kHold) held_[decisions[i].ticket].place = i;
  }
}

void Worker::police(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                    std::span<Decision> decisions) {
  std::ranges::fill(decisions.first(charges.size()), Decision{Verdict::kForward});
  for (std::size_t first = 0; first < charges.size(); first += kRun) {
    const auto run = charges.subspan(first, std::min(kRun, charges.size() - first));
    GroupId second_ends = kNoGroup;
    for (const Charge& charge : run) second_ends |= std::min(charge.source, charge.destination);
    second_ends == kNoGroup ? police_run<1>(now, packets, run, decisions, first)
                            : police_run<2>(now, packets, run, decisions, first);
  }
}

inline Decision Worker::police_one(Instant now, const PacketHeader& header, const Charge& charge) {
  if (const std::optional<Verdict> verdict = decide_unknown(charge)) return {*verdict};
  if (!favoured_.empty() && take_favour(header) && policer_.is_enforced(charge)) {
    PacketHeader first = header;
    first.goes_first = true;
    return hold(now, first, charge, {});  // A lane knows no ranks.
  }
  if (held_.size() > 0 && is_behind_line(now, header, charge)) return hold(now, header, charge, {});
  const LanePolicer::Ruling ruling = rule(now, header, charge);
  if (ruling.verdict == Verdict::kHold) return hold(now, header, charge, ruling.overflowed);
  return {ruling.verdict};
}

void Worker::favour(Instant now, const PacketHeader& header) {
  if (now > std::exchange(favoured_at_, now) + tuning::kTimerSlack) favoured_.clear();
  if (!lanes_.never_holds() && favoured_.size() < favoured_.capacity()) favoured_.push_back(header);
}

bool Worker::take_favour(const PacketHeader& header) {
  const auto found = std::ranges::find_if(favoured_, [&](const PacketHeader& one) {
    return one.length == header.length && one.source.in({}) == header.source.in({}) &&
           one.destination.in({}) == header.destination.in({});
  });
  if (found == favoured_.end()) return false;
  favoured_.erase(found);
  return true;
}

// A packet that no cap is enforced on is never held, as a held packet can be lost.
LanePolicer::Ruling Worker::rule(Instant now, const PacketHeader& header, const Charge& charge) {
  const LanePolicer::Ruling ruling = policer_.police(now, header, charge);
  used_credit_ |= passes(ruling.verdict) && policer_.may_draw();
  if (ruling.verdict != Verdict::kHold || !policer_.is_current() || policer_.is_enforced(charge))
    return ruling;
  if (!shadow_packets_.push({header, charge, ruling.overflowed}))
    policer_.refuse(now, header, charge, Verdict::kForward);
  return {Verdict::kForward};
}

// What was a shadow group or unlimited when the server last heard may be capped by now, so it is then
// unknown.
inline std::optional<Verdict> Worker::decide_unknown(const Charge& charge) {
  const bool current = policer_.is_current();
  if (current ? (charge.source | charge.destination) != kNoGroup : policer_.is_enforced(charge))
    return std::nullopt;
  (current ? counters_.unknown_passed_packets : counters_.unknown_dropped_packets).add(1);
  (current ? counters_.unknown_passed_bytes : counters_.unknown_dropped_bytes).add(charge.length);
  if (!current) outcomes_.lose(charge, PacketOutcomes::kUnknown);
  return current ? Verdict::kForward : Verdict::kDrop;
}

// A line that only the releases' lack of room keeps from its lanes would grow for as long as its flow lasts.
// It is given up, so that the flow loses those packets once. Other traffic need not keep its order with TCP.
bool Worker::is_behind_line(Instant now, const PacketHeader& header, const Charge& charge) {
  HeldLines::Line* const line = held_.find(charge);
  if (line == nullptr || (header.tcp_flow == kNotTcp && line->has_only_tcp())) return false;
  if (held_.size() - held_.abandoned() < kCrowdedTickets || line->deferred > 0 || must_defer(now, *line))
    return true;
  held_.abandon(*line);
  return false;
}

// A packet whose lanes are open waits here for its line, or a dense flow would never get back to them.
Decision Worker::hold(Instant now, PacketHeader header, const Charge& charge, Overflows overflowed) {
  if (policer_.screen(now, header, charge)) return {Verdict::kDrop};
  const HeldLines::Line* const line = header.goes_first ? nullptr : held_.find(charge);
  const bool waits = line == nullptr ? policer_.queue_at(overflowed) != LaneQueue::kNone
                                     : line->first_waiting != HeldLines::kNone || !must_defer(now, *line);
  const HeldLines::Customers customers{customer_of(charge.source), customer_of(charge.destination)};
  const std::size_t own = held_.size_of(customers);
  const bool is_flooding =
      own >= HoldQuota::of_tickets(held_.size()) ||
      (waits && header.is_tcp() && held_.bytes() > most_held_bytes_) ||
      ((line == nullptr || must_defer(now, *line)) &&
       !quota_.has_place(now, own, held_.size(), kMaxHeldPackets - requests_.write_available()));
  // A full lane that keeps no queue is busy with the one that it has inherited.
  if (is_flooding || (waits && policer_.meets_lane(charge, LaneTerms::kFull | LaneTerms::kDrops))) {
    policer_.drop(now, header, charge);
    return {Verdict::kDrop};
  }
  const Ticket ticket = held_.add(header, charge, customers);
  held_[ticket].came_at = now - std::max<Duration>(header.unread_ms * 1ms, stalls_.time_unread(now));
  if (waits) {
    held_.wait(ticket);
    policer_.start_waiting(now, header, charge);
  } else {
    defer(now, ticket, overflowed);
  }
  return {Verdict::kHold, ticket};
}

bool Worker::must_defer(Instant now, const HeldLines::Line& line) const {
  const Charge charge{line.source, line.destination};
  return (line.overflowed_at == now || !policer_.may_draw() || !policer_.has_lanes(charge)) &&
         policer_.is_enforced(charge);
}

void Worker::defer(Instant now, Ticket ticket, Overflows overflowed) {
  const HeldLines::Packet& packet = held_[ticket];
  HeldLines::Line& line = *packet.line;
  ++line.deferred;
  if (overflowed != Overflows{}) line.overflowed_at = now;
  requests_.push({packet.header,
                  {line.source, line.destination, packet.header.length},
                  ticket,
                  overflowed,
                  table_version_,
                  packet.came_at});
}

Instant Worker::send_deadline(Heed heed, Instant own) const {
  const Instant until = paid_until(own);
  if (until == kNever) return kNever;
  return heed(until) ? paid_until(own) : kLongAgo;
}

Instant Worker::paid_until(Instant own) const {
  if (has_payments_ && revocations_ != lanes_.buckets().revocations()) return kLongAgo;
  return std::min(
      {own, slices_deadline_, used_credit_ ? policer_.worker_credit().deadline() : kNever, table_deadline()});
}

// A later word that the table is current says nothing of the table that this batch went by.
Instant Worker::table_deadline() const {
  if (trusts_table_until_ == kNever) return kNever;
  if (table_revocations_ != lanes_.buckets().revocations()) return kLongAgo;
  return std::min(trusts_table_until_, bulletin_.uncapped_until.get());
}

bool Worker::may_leave_late(Instant now, const PacketHeader& header, Heed heed) {
  if (!heed(kLongAgo) || now >= std::min(bulletin_.uncapped_until.get(), bulletin_.serves_until.get()))
    return false;
  return !policer_.is_enforced(charge_of(header));
}

void Worker::sent(Instant now) {
  look_for_stall(now);
  if (!always_polls_ && (held_.size() == 0 || !lanes_.is_threaded())) seen_at_ = kNever;
  if (!std::exchange(in_batch_, false)) return;
  policer_.worker_credit().land(now);
  outcomes_.land();
  batches_.store(batches_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  replies_sent_.store(replies_taken_, std::memory_order_release);
  used_credit_ = has_payments_ = false;
  table_version_ = table_version();
  slices_deadline_ = leave_by_ = trusts_table_until_ = kNever;
}

void Worker::count_unsent(const PacketHeader& header) { outcomes_.withdraw(header, charge_of(header)); }

void Worker::count_refused_for(const Address& peer, PacketHeader header, Direction refusing) {
  (refusing == Direction::kEgress ? header.destination : header.source) = peer;
  const Charge charge = charge_of(header);
  if (charge.source == kNoGroup || charge.destination == kNoGroup) return;
  CapId bystander = cap_id(charge.source, Direction::kEgress);
  CapId blamed = cap_id(charge.destination, Direction::kIngress);
  if (refusing == Direction::kEgress) std::swap(bystander, blamed);
  policer_.other_end_drops().count(bystander, blamed, header.length);
}

void Worker::count_lost(Instant now, const PacketHeader& header, PacketOutcomes::Loss loss) {
  counters_.last_packet.set(now);
  outcomes_.lose(charge_of(header), loss);
}

Charge Worker::charge_of(const PacketHeader& header) {
  Charge charge;
  classify({&header, 1}, {&charge, 1});
  return charge;
}

}  // namespace tidegate
