#include "node/server_node.h"

#include <algorithm>

#include "lease/timing.h"
#include "node/oldest_level.h"
#include "node/server_parts.h"
#include "wire/features.h"
#include "wire/schema.h"

namespace tidegate {
namespace {

// Only the table says whether a server is cordoned or drained. One that can forward without it, as on trial,
// waits this long for it before it calls itself ready.
constexpr Duration kTablePatience = 3s;

// A server that withdraws takes its traffic to have left after a pause this long. Routers that check it once
// a second, and act on the third failure, have time to spare before it stops in any case.
constexpr Duration kTrafficGoneAfter = 1s;
constexpr Duration kLongestWithdrawal = 5s;

// Whether it comes from a replica that has run for a while, and has never had a heartbeat of this server's.
bool is_stranger(NodeId from, const wire::Reminder& reminder) {
  return from.role == Role::kAllocator && reminder.echo() == 0 &&
         micros(reminder.held_us()) > lease::kSettleTime;
}

}  // namespace

ServerNode::ServerNode(Instant now, const ServerOptions& options, Outbox& outbox)
    : parts_(std::make_unique<Parts>(now, options, outbox)) {}

ServerNode::~ServerNode() = default;

bool ServerNode::admits(Instant now, NodeId from, const wire::Envelope& message) {
  if (!may_say(from, parts_->id, message)) return false;
  if (parts_->key != KeyStanding::kCluster && parts_->borrowing.refuses(now, from, message)) return false;
  if (!parts_->filter.admits(now, from, message)) {
    if (parts_->filter.is_table_lost()) parts_->start_over(now);
    return false;
  }
  const absl::Status level = check_level_known("the region", message.level());
  if (from.role == Role::kAllocator) parts_->halt.Update(level);
  parts_->halt.Update(check_level_spoken(region().level, /*is_current=*/false, from, message));
  if (!level.ok() || !parts_->halt.ok()) return false;
  if (parts_->borrowing.is_due(message)) parts_->start_over(now);
  parts_->witness.set_region(parts_->filter.region());
  return true;
}

void ServerNode::stamp(wire::Envelope& message) const {
  parts_->filter.stamp(message);
  if (parts_->feed.loaded()) message.set_level(level_to_wire(region().level));
}

const absl::Status& ServerNode::failure() const { return parts_->halt; }

consensus::RegionId ServerNode::expected_region() const { return parts_->filter.region(); }

std::vector<std::string> ServerNode::problems(Instant now) const {
  return parts_->filter.strangers().problems(now);
}

void ServerNode::receive(Instant now, NodeId from, const wire::Envelope& message) {
  Parts& parts = *parts_;
  if (parts.key != KeyStanding::kCluster &&
      parts.borrowing.declines(now, from, message,
                               {.has_forwarded = parts.lease.lease_state(now) != LeaseState::kStarting,
                                .version = parts.applied_version,
                                .peers = region().servers.size() - 1}))
    return;
  parts.note_standing(now);
  if (parts.threaded) parts.coordinator.land(now);
  switch (message.body_case()) {
    case wire::Envelope::kLease:
      if (parts.has_handed_over) break;
      parts.lease.receive(now, from, message.lease());
      if (parts.lease.take_suspicion()) std::ignore = judge_clock(now, true);
      if (const auto version = parts.lease.version_in(message.lease()); version != 0)
        parts.feed.heard_of(now, from, version);
      if (is_stranger(from, message.lease().reminder()) && now >= parts.current_until())
        parts.feed.try_stranger(now, from);
      if (message.lease().has_reserve_notice()) parts.reserves.receive(now, message.lease().reserve_notice());
      if (message.lease().has_answer()) parts.brief_feed(now);
      parts.release_raises(now);
      break;
    case wire::Envelope::kSlice:
      if (from.role != Role::kAllocator) break;
      parts.slices.note_way(now, from, message.slice());
      parts.slices.receive(now, message.slice());
      break;
    case wire::Envelope::kFeed:
      parts.brief_feed(now);
      parts.feed.receive(now, from, message.feed());
      parts.apply_config(now);
      break;
    case wire::Envelope::kConsensus:
      if (!parts.owns_disk) break;
      if (parts.lease.has_written_record()) parts.witness.forget_earlier_release();
      parts.witness.receive(now, from, message.consensus());
      break;
    default:
      ++parts.counters.refused_messages;
  }
  parts.share_lease_terms(now);
  parts.lease.set_greeted(now, parts.slices.greeted());
  parts.post_bulletin(now);
  // A late server reads all its tokens before its timers run, and a heartbeat must not wait for that.
  if (message.has_slice() && now - lease::kHurriedGap >= parts.lease_deadline()) tick(now);
}

void ServerNode::tick(Instant now) {
  Parts& parts = *parts_;
  parts.note_standing(now);
  if (parts.options.estate != nullptr) parts.options.estate->is_ready = ready(now);
  if (parts.threaded && !parts.in_doubt) serve_workers(now);
  parts.open_rested_slots(now);
  const bool has_beaten = now >= parts.lease_deadline();
  if (has_beaten) {
    parts.redo_recorded_changes(now);
    parts.lease.set_prepared_version(parts.feed.prepared_version());
    parts.lease.set_disk_fails(!parts.can_store || parts.witness.is_disk_broken(now));
    parts.lease.set_idle(
        parts.cordoned ? now - std::min(now, std::max(parts.cordoned_at, parts.coordinator.last_packet()))
                       : 0s);
    parts.lease.tick(now, ready(now));
    parts.share_lease_terms(now);
    parts.reserves.follow(now, region(), now < terms().lease_until);
    parts.slices.review_routes(now, [&](NodeId owner) { return parts.lease.ways_to(now, owner); });
  }
  if (now >= parts.feed.next_deadline()) {
    parts.feed.tick(now);
    parts.apply_config(now);
  }
  if (has_beaten || now >= parts.store.next_deadline()) {
    parts.store.tick(now, parts.feed,
                     parts.owns_disk && now < parts.current_until() && !parts.borrowing.has_borrowed());
    if (parts.applied_version == 0 && parts.feed.loaded()) parts.apply_config(now);
  }
  if (now >= parts.slices.next_deadline()) parts.slices.tick(now);
  parts.post_bulletin(now);
}

void ServerNode::serve_workers(Instant now) {
  Parts& parts = *parts_;
  parts.coordinator.catch_up(now);
  parts.coordinator.take_requests(now, [&](const Charge& charge) { parts.ask_for_time(now, charge); });
  parts.coordinator.release(now);
}

Instant ServerNode::next_deadline() const {
  const Parts& parts = *parts_;
  const Instant packets =
      parts.in_doubt ? kNever : std::min(parts.policer.next_deadline(), parts.coordinator.next_deadline());
  return std::min({parts.lease_deadline(), parts.feed.next_deadline(), parts.store.next_deadline(),
                   parts.slices.next_deadline(), packets});
}

Worker& ServerNode::worker(std::size_t index) { return parts_->coordinator.worker(index); }

void ServerNode::admit(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions) {
  Parts& parts = *parts_;
  parts.coordinator.admit_here(now, packets, decisions,
                               [&](const Charge& charge) { parts.ask_for_time(now, charge); });
}

void ServerNode::release(Instant now, std::vector<Decision>& released) {
  Parts& parts = *parts_;
  parts.coordinator.release_here(now, released,
                                 [&](const Charge& charge) { parts.ask_for_time(now, charge); });
}

void ServerNode::sent(Instant now) { parts_->coordinator.sent_here(now); }

bool ServerNode::ready(Instant now) const {
  const Parts& parts = *parts_;
  if (parts.cordoned || !parts.can_send || parts.withdrawn_by != kNever || !parts.halt.ok()) return false;
  // Its packets are only waiting, and a time daemon may have stepped every other server's clock too.
  if (parts.in_doubt && !parts.leaving) return parts.ready_before_doubt;
  if (!parts.forwards(now) || (parts.applied_version == 0 && now < parts.started + kTablePatience))
    return false;
  if (terms().is_open(now) || parts.lease.is_last_resort(now)) return true;
  // With a policy, an outage of the whole region must withdraw no route, even for a moment. But routers
  // should prefer a server that keeps every promise.
  const bool has_policy =
      region().outage_policy != OutagePolicy::kStop && parts.lease.override(now).mode == OverrideMode::kNone;
  if (has_policy && (parts.lease.policy().in_use(now) != OutagePolicy::kStop ||
                     parts.lease_state(now) == LeaseState::kAlone))
    return now < terms().uncapped_until && !parts.lease.are_others_served(now);
  return parts.lease.is_active() && parts.slices.ready(now);
}

void ServerNode::note_message_arriving(Instant at) { parts_->feed.note_answer_arriving(at); }

void ServerNode::set_can_send(bool can_send) { parts_->can_send = can_send; }

void ServerNode::set_port_fault(std::string_view text) {
  constexpr std::size_t kLongest = 300;  // It goes with every heartbeat.
  const bool names_it = parts_->feed.loaded() && has(region().level, kNamedPortFaults);
  parts_->lease.set_port_fault(!text.empty(), names_it ? text.substr(0, kLongest) : "");
}

void ServerNode::set_key(Instant now, KeyStanding key) {
  if (std::exchange(parts_->key, key) == key) return;
  parts_->lease.set_revoked(now, key == KeyStanding::kRevoked);
  parts_->share_lease_terms(now);
  parts_->post_bulletin(now);
}

void ServerNode::set_can_store(bool can_store) { parts_->can_store = can_store; }

void ServerNode::set_override(Instant now, const Override& override) {
  parts_->lease.set_override(now, override);
  if (Estate* const estate = parts_->options.estate) {
    estate->override_until = kLongAgo;
    estate->override_mode = override.mode;
    estate->override_until = now + override.left;
  }
  parts_->share_lease_terms(now);
  parts_->post_bulletin(now);
}

bool ServerNode::judge_clock(Instant now, bool wall_clock_jumped) {
  if (parts_->threaded) parts_->coordinator.land(now);
  if (!parts_->in_doubt) {
    parts_->ready_before_doubt = ready(now);
    parts_->doubt_began = now;
  }
  parts_->in_doubt = parts_->lease.judge_clock(now, wall_clock_jumped);
  if (!parts_->in_doubt) parts_->policer.note_stall(now, now - parts_->doubt_began);
  parts_->share_lease_terms(now);
  parts_->post_bulletin(now);
  return parts_->in_doubt;
}

bool ServerNode::doubts_clock() const { return parts_->in_doubt; }

void ServerNode::withdraw(Instant now) {
  parts_->withdrawn_by = std::min(parts_->withdrawn_by, now + kLongestWithdrawal);
}

Instant ServerNode::withdrawn_at(Instant now) const {
  const Parts& parts = *parts_;
  if (parts.withdrawn_by == kNever) return kNever;
  if (!parts.forwards(now)) return now;
  return std::min(parts.withdrawn_by, parts.coordinator.last_packet() + kTrafficGoneAfter);
}

void ServerNode::leave(Instant now) {
  if (std::exchange(parts_->leaving, true)) return;
  parts_->note_standing(now);
  parts_->witness.leave(region());
  parts_->lease.stop_renewing();
  parts_->slices.leave(now);
  parts_->post_bulletin(now);
  parts_->coordinator.note_last_batches();
  parts_->last_batches_due = now + kLeaseLength;
}

bool ServerNode::has_left(Instant now) const {
  const Parts& parts = *parts_;
  return parts.leaving && (now >= terms().lease_until || parts.slices.has_left()) &&
         (now >= parts.last_batches_due || parts.coordinator.have_last_batches_ended());
}

std::optional<std::string> ServerNode::hand_over(Instant now) {
  Parts& parts = *parts_;
  if (!has_left(now) || !parts.lease.can_hand_over(now)) return std::nullopt;
  // Each stop states a whole second of usage, so quicker ones would run ahead of what can be billed.
  if (now < parts.started + lease::kServerStartWait) return std::nullopt;
  std::optional<std::string> handover =
      write_handover(now, parts.table_in_force(), parts.options.shards, parts.policer);
  parts.has_handed_over = handover.has_value();
  return handover;
}

void ServerNode::inherit(Instant now, const std::string& handover, Duration age) {
  parts_->inheritance.receive(now, handover, age);
  parts_->take_up_inheritance(now);
}

void ServerNode::take_over(Instant now) { parts_->take_over(now); }

void ServerNode::hear_of(Instant now, NodeId holder, std::uint64_t version) {
  parts_->feed.heard_of(now, holder, version);
}

void ServerNode::own_disk() { parts_->own_disk(); }

const Region& ServerNode::region() const { return parts_->feed.region(); }

std::uint64_t ServerNode::region_changes() const {
  return parts_->region_changes + parts_->lease.outsiders().changes();
}

std::vector<ReplicaEntry> ServerNode::introduced() const {
  std::vector<ReplicaEntry> servers;
  parts_->lease.outsiders().append_to(servers);
  return servers;
}

ServerStatus ServerNode::status(Instant now) const {
  ServerStatus status{.id = parts_->id,
                      .lease_state = parts_->lease_state(now),
                      .ready = ready(now),
                      .vouched = now < terms().vouched_until,
                      .current = now < terms().uncapped_until,
                      .override = parts_->lease.override(now),
                      .applied_version = parts_->applied_version,
                      .counters = parts_->counters,
                      .policy_in_use = parts_->lease.policy().in_use(now),
                      .last_packet = parts_->coordinator.last_packet()};
  status.counters.outage_policy_time = parts_->lease.policy().time_in_use(now);
  parts_->coordinator.add_counters(status.counters);
  if (now >= parts_->last_batches_due && !parts_->coordinator.have_last_batches_ended())
    ++status.counters.billing_doubts;
  const std::uint64_t won = parts_->lease.leases_won();
  status.counters.demand_entries = parts_->slices.stats().demand_entries;
  status.counters.token_requests = parts_->slices.stats().token_requests;
  status.counters.leases_won = won;
  status.counters.revocations = parts_->lease.revocations();
  status.counters.leases_lost = won - (now < terms().lease_until + lease::kPledgeDelay ? 1 : 0);
  return status;
}

const LeaseTerms& ServerNode::terms() const { return parts_->lease.terms(); }

Instant ServerNode::current_until() const { return parts_->current_until(); }

const AddressTable& ServerNode::addresses() const { return parts_->feed.addresses(); }

const Policer& ServerNode::policer() const { return parts_->policer; }

const Bucket& ServerNode::bucket(CapId cap) const { return parts_->coordinator.lanes().buckets()[cap]; }

void ServerNode::collect_usage(Instant now, std::vector<Usage>& usage) {
  parts_->coordinator.collect_usage(now, usage);
}

void ServerNode::collect_talks(std::vector<Talk>& talks) { parts_->coordinator.collect_talks(talks); }

GroupLimits ServerNode::limits(GroupId slot) const { return parts_->feed.limits(slot); }

}  // namespace tidegate
