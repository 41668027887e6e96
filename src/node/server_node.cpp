#include "node/server_node.h"

#include <algorithm>

#include "config/feed_client.h"
#include "consensus/witness.h"
#include "lease/client.h"
#include "node/bypass_tally.h"
#include "node/held_addresses.h"
#include "node/talker_sampler.h"
#include "session/agent.h"

namespace tidegate {

class ServerNode::Parts {
 public:
  Parts(Instant now, const ServerOptions& options, Outbox& outbox)
      : id(options.id),
        feed(options.id, options.seeds, options.seed, outbox, options.offload, options.offload_urgently),
        witness(options.seed, options.disk, outbox),
        lease(now, options.id, options.seed, options.disk, outbox),
        slices(options.id, policer, outbox) {
    if (options.sample_talkers) talkers = std::make_unique<TalkerSampler>(now, options.seed);
    if (options.trial) lease.set_override(now, {OverrideMode::kTrial});
  }

  // The version goes last, because the lease client tells others that it is in force.
  void apply_config(Instant now) {
    const ConfigUpdate update = feed.take_update();
    update.apply(feed, [&](GroupId group, const GroupLimits& limits) {
      policer.gates().set_limits(now, group, limits);
    });
    if (feed.version() == applied_version) return;
    for (const Ticket ticket : held.regrouped(feed.addresses())) policer.evict(now, ticket);
    if (update.region_changed) {
      ++region_changes;
      slices.set_region(now, feed.region());
      lease.set_region(feed.region());
      follow_roster(now);
    }
    applied_version = feed.version();
    lease.set_version(now, applied_version);
  }

  // A drained server hands its slices back as one that is stopped does, but may be added again.
  void follow_roster(Instant now) {
    const std::vector<RosterEntry>& roster = feed.region().servers;
    const auto own = std::ranges::find(roster, id, &RosterEntry::id);
    if (own == roster.end()) return;
    if (std::exchange(cordoned, own->cordoned) != own->cordoned) idle_since = now;
    drained = own->state == ServerState::kLeaving;
    if (drained) slices.leave(now);
    if (!drained && !leaving) slices.rejoin(now);
  }

  void share_standing(Instant now) {
    if (lease.standing() == shared_standing) return;
    shared_standing = lease.standing();
    slices.set_standing(now, shared_standing);
  }

  [[nodiscard]] Footing footing(Instant now) const {
    return leaving || drained ? Footing::kStopped : lease.footing(now);
  }

  [[nodiscard]] bool forwards(Instant now) const {
    const Footing step = footing(now);
    if (step != Footing::kStarting) return step != Footing::kStopped;
    return now < lease.standing().uncapped_until || lease.standing().is_open(now);
  }

  // What was a shadow group or unlimited when the server last heard may be capped by now, so it is unknown.
  void forget_uncapped_groups() {
    const auto is_enforced = [&](GroupId slot, Direction direction) {
      for (; slot != kNoGroup; slot = policer.gates().limits(slot).parent) {
        const GroupLimits& limits = policer.gates().limits(slot);
        if (!limits.shadow && limits.cap(direction) != kUnlimited) return true;
      }
      return false;
    };
    for (Charge& charge : charges) {
      if (!is_enforced(charge.source, Direction::kEgress) &&
          !is_enforced(charge.destination, Direction::kIngress))
        charge = {.length = charge.length};
    }
  }

  void bypass(std::span<const PacketHeader> packets, std::uint64_t Usage::* fate) {
    const auto limits_of = [this](GroupId group) { return policer.gates().limits(group); };
    for (const PacketHeader& packet : packets) bypassed.add(packet, fate, feed.addresses(), limits_of);
  }

  void pass_all(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions) {
    std::ranges::fill(decisions.first(packets.size()), Decision{Verdict::kForward});
    counters.unpoliced_packets += packets.size();
    bypass(packets, &Usage::forwarded_bytes);
    if (!talkers) return;
    charges.resize(packets.size());
    feed.addresses().classify(packets, charges);
    talkers->admit(now, packets, charges, decisions);
  }

  void decide_unknown(bool passes, std::span<Decision> decisions) {
    std::uint64_t& packets = passes ? counters.unknown_passed_packets : counters.unknown_dropped_packets;
    std::uint64_t& bytes = passes ? counters.unknown_passed_bytes : counters.unknown_dropped_bytes;
    for (std::size_t i = 0; i < charges.size(); ++i) {
      if (charges[i].source != kNoGroup || charges[i].destination != kNoGroup) continue;
      decisions[i] = {passes ? Verdict::kForward : Verdict::kDrop};
      ++packets;
      bytes += charges[i].length;
    }
  }

  // Without a lease, a packet may leave only if the even share will pay for it before the pledges end.
  void ask_for_time(Instant now, Charge charge) {
    const double bits = 8.0 * charge.length * static_cast<double>(feed.region().servers.size());
    for (const Rate cap : {policer.gates().limits(charge.source).cap(Direction::kEgress),
                           policer.gates().limits(charge.destination).cap(Direction::kIngress)}) {
      const auto rate = static_cast<double>(cap.bits_per_second);
      if (bits < rate) lease.want_to_owe(now, from_seconds(bits / rate));
    }
  }

  NodeId id;
  FeedClient feed;
  consensus::Witness witness;
  LeaseClient lease;
  Policer policer;
  Agent slices;
  std::unique_ptr<TalkerSampler> talkers;

  std::uint64_t applied_version = 0;
  std::uint64_t region_changes = 0;
  Standing shared_standing;
  bool leaving = false;
  bool drained = false;
  bool cordoned = false;
  Instant idle_since;  // The last packet, or the cordon if that came later.
  BypassTally bypassed;
  std::vector<Charge> charges;  // Of the batch being admitted.
  HeldAddresses held;
  ServerCounters counters;
};

ServerNode::ServerNode(Instant now, const ServerOptions& options, Outbox& outbox)
    : parts_(std::make_unique<Parts>(now, options, outbox)) {}

ServerNode::~ServerNode() = default;

void ServerNode::receive(Instant now, NodeId from, const wire::Envelope& message) {
  Parts& parts = *parts_;
  switch (message.body_case()) {
    case wire::Envelope::kLease:
      parts.lease.receive(now, from, message.lease());
      if (const auto version = version_in(message.lease()); version != 0)
        parts.feed.heard_of(now, from, version);
      break;
    case wire::Envelope::kSlice:
      if (from.role == Role::kAllocator) parts.slices.receive(now, message.slice());
      break;
    case wire::Envelope::kFeed:
      parts.feed.receive(now, from, message.feed());
      parts.apply_config(now);
      break;
    case wire::Envelope::kConsensus:
      parts.witness.receive(now, from, message.consensus());
      break;
    default:
      ++parts.counters.refused_messages;
  }
  parts.share_standing(now);
  parts.lease.set_greeted(now, parts.slices.greeted());
}

void ServerNode::tick(Instant now) {
  Parts& parts = *parts_;
  if (now >= parts.lease.next_deadline()) {
    parts.lease.set_prepared_version(parts.feed.prepared_version());
    parts.lease.set_idle(parts.cordoned ? now - parts.idle_since : 0s);
    parts.lease.tick(now, ready(now));
    parts.share_standing(now);
  }
  if (now >= parts.feed.next_deadline()) {
    parts.feed.tick(now);
    parts.apply_config(now);
  }
  if (now >= parts.slices.next_deadline()) parts.slices.tick(now);
}

Instant ServerNode::next_deadline() const {
  const Parts& parts = *parts_;
  return std::min({parts.lease.next_deadline(), parts.feed.next_deadline(), parts.slices.next_deadline(),
                   parts.policer.next_deadline()});
}

void ServerNode::admit(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions) {
  Parts& parts = *parts_;
  if (!packets.empty()) parts.idle_since = now;
  if (!parts.forwards(now)) {
    std::ranges::fill(decisions.first(packets.size()), Decision{Verdict::kDrop});
    parts.counters.out_of_service_packets += packets.size();
    return;
  }
  if (standing().is_open(now)) return parts.pass_all(now, packets, decisions);
  parts.charges.resize(packets.size());
  parts.feed.addresses().classify(packets, parts.charges);
  const bool current = now < standing().uncapped_until;
  if (!current) parts.forget_uncapped_groups();
  parts.policer.admit(now, packets, parts.charges, decisions);
  parts.decide_unknown(current, decisions);
  if (parts.talkers) parts.talkers->admit(now, packets, parts.charges, decisions);
  for (std::size_t i = 0; i < packets.size(); ++i) {
    if (decisions[i].verdict != Verdict::kHold) continue;
    parts.held.add(decisions[i].ticket, packets[i], parts.charges[i]);
    if (now >= standing().lease_until) parts.ask_for_time(now, parts.charges[i]);
  }
}

void ServerNode::release(Instant now, std::vector<Decision>& released) {
  const std::size_t before = released.size();
  parts_->policer.release(now, released);
  if (released.size() == before) return;
  const bool forwards = parts_->forwards(now);
  for (Decision& decision : std::span(released).subspan(before)) {
    parts_->held.remove(decision.ticket);
    if (!forwards) decision.verdict = Verdict::kDrop;
  }
  if (parts_->talkers) parts_->talkers->release(std::span(released).subspan(before));
}

Instant ServerNode::send_deadline() const { return parts_->policer.send_deadline(); }

void ServerNode::sent(Instant now) { parts_->policer.sent(now); }

void ServerNode::count_too_big(Instant now, std::span<const PacketHeader> packets) {
  Parts& parts = *parts_;
  parts.idle_since = now;
  parts.bypass(packets, &Usage::too_big_bytes);
}

void ServerNode::swap_flight(Flight& flight) { parts_->policer.swap_flight(flight); }

bool ServerNode::ready(Instant now) const {
  const Parts& parts = *parts_;
  if (parts.cordoned || !parts.forwards(now)) return false;
  return standing().is_open(now) || parts.lease.is_last_resort(now) ||
         (parts.lease.is_active() && parts.slices.ready(now));
}

void ServerNode::set_override(Instant now, const Override& override) {
  parts_->lease.set_override(now, override);
  parts_->share_standing(now);
}

void ServerNode::leave(Instant now) {
  if (std::exchange(parts_->leaving, true)) return;
  parts_->lease.stop_renewing();
  parts_->slices.leave(now);
}

bool ServerNode::has_left(Instant now) const {
  return parts_->leaving && (now >= standing().lease_until || parts_->slices.has_left());
}

const Region& ServerNode::region() const { return parts_->feed.region(); }

std::uint64_t ServerNode::region_changes() const { return parts_->region_changes; }

ServerStatus ServerNode::status(Instant now) const {
  ServerStatus status{.id = parts_->id,
                      .footing = parts_->footing(now),
                      .ready = ready(now),
                      .vouched = now < standing().vouched_until,
                      .current = now < standing().uncapped_until,
                      .override = parts_->lease.override(now),
                      .applied_version = parts_->applied_version,
                      .counters = parts_->counters};
  const std::uint64_t won = parts_->lease.leases_won();
  status.counters.demand_entries = parts_->slices.stats().demand_entries;
  status.counters.token_requests = parts_->slices.stats().token_requests;
  status.counters.leases_won = won;
  status.counters.leases_lost = won - (now < standing().lease_until ? 1 : 0);
  return status;
}

const Standing& ServerNode::standing() const { return parts_->lease.standing(); }

const AddressTable& ServerNode::addresses() const { return parts_->feed.addresses(); }

const Policer& ServerNode::policer() const { return parts_->policer; }

void ServerNode::collect_usage(Instant /*now*/, std::vector<Usage>& usage) {
  parts_->bypassed.collect(usage);  // First, as the last entry of a cap gives its slice.
  parts_->policer.gates().collect_usage(usage);
}

void ServerNode::collect_talks(std::vector<Talk>& talks) {
  if (parts_->talkers) parts_->talkers->drain(talks);
}

GroupLimits ServerNode::limits(GroupId slot) const { return parts_->feed.limits(slot); }

}  // namespace tidegate
