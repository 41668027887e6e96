#include "node/server_node.h"

#include <algorithm>

#include "config/feed/feed_client.h"
#include "consensus/old_disks/witness.h"
#include "lease/server/client.h"
#include "lease/timing.h"
#include "node/handover.h"
#include "node/region_filter.h"
#include "node/withheld_raises.h"
#include "node/worker_coordinator.h"
#include "session/agent.h"
#include "session/peer_reserves.h"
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

// With these, a record still fits in the one block that it has on a full disk.
constexpr std::size_t kRecordedDeltaBytes = 3800;

// With these and a server's last deltas, a chunk still fits in a message.
constexpr std::size_t kLentWithheldBytes = std::size_t{1} << 20U;

// Whether it comes from a replica that has run for a while, and has never had a heartbeat of this server's.
bool is_stranger(NodeId from, const wire::Reminder& reminder) {
  return from.role == Role::kAllocator && reminder.echo() == 0 &&
         micros(reminder.held_us()) > lease::kSettleTime;
}

}  // namespace

class ServerNode::Parts {
 public:
  Parts(Instant now, ServerOptions given, Outbox& given_outbox)
      : options(std::move(given)),
        outbox(given_outbox),
        id(options.id),
        feed(options.id, options.seeds, options.seed, outbox, options.offload, options.offload_urgently,
             [this](Instant at) { apply_limits(at); }),
        witness(options.seed, options.disk, outbox),
        lease(now, options.id, options.seed, options.disk, outbox),
        policer(options.seed, options.shards),
        coordinator(now, policer, feed.addresses(),
                    {.workers = std::max<std::size_t>(1, options.workers),
                     .lanes = {.threaded = options.workers > 0,
                               .never_holds = options.never_hold,
                               .kernel = options.kernel},
                     .seed = options.seed,
                     .sample_talkers = options.sample_talkers}),
        slices(options.id, policer, outbox, options.never_hold),
        threaded(options.workers > 0),
        started(now) {
    policer.gates().use(feed.minimums());
    feed.add_to_copies(std::bind_front(&Parts::lend_withheld, this));
    start_lease(now);
  }

  void start_lease(Instant now) {
    lease.set_seeds(now, options.seeds, witness.region() != consensus::kUnknownRegion);
    if (options.trial) lease.set_override(now, {OverrideMode::kTrial});
    version_at_start = lease.recorded_version();
    lease.record_changes(std::bind_front(&Parts::write_notes, this));
    post_bulletin(now);
  }

  [[nodiscard]] wire::RestartNotes note_withheld() const {
    wire::RestartNotes notes;
    *notes.mutable_withheld() = raises.save();
    if (raises.any() && feed.region().level >= kSecondLevel) notes.set_withheld_after(withheld_after);
    return notes;
  }

  void lend_withheld(wire::TableChunk& chunk) const {
    wire::RestartNotes notes = note_withheld();
    if (notes.withheld_after() != 0 && notes.ByteSizeLong() <= kLentWithheldBytes)
      *chunk.mutable_withheld() = std::move(notes);
  }

  // A first table has no older caps to keep, but the lender or the last process may have kept some. The
  // lender's count only if this server has had none of those raises, which would else be rolled back.
  void resume_withheld(Instant now) {
    const auto resume = [&](const wire::RestartNotes& notes) {
      raises.resume(now, *this, notes.withheld());
      withheld_after = std::max(withheld_after, notes.withheld_after());
    };
    if (version_at_start <= feed.withheld_by_lender().withheld_after()) resume(feed.withheld_by_lender());
    resume(read_notes());
  }

  [[nodiscard]] std::string write_notes(std::uint64_t version) const {
    wire::RestartNotes notes = note_withheld();
    notes.set_region(filter.region());
    *notes.mutable_deltas() = feed.last_deltas(version, kRecordedDeltaBytes, version_before);
    return notes.SerializeAsString();
  }

  [[nodiscard]] wire::RestartNotes read_notes() const {
    wire::RestartNotes notes;
    if (!notes.ParseFromString(lease.recorded_changes()) || notes.region() != filter.region()) notes.Clear();
    return notes;
  }

  void redo_recorded_changes(Instant now) {
    if (applied_version == 0 || !lease.must_redo_changes(now)) return;
    brief_feed(now);
    feed.redo(now, id, read_notes().deltas());
    apply_config(now);
  }

  void apply_limits(Instant now) {
    if (feed.is_provisional()) coordinator.bulletin().serves_until.update(kLongAgo);
    if (feed.version() != applied_version || feed.is_writing()) coordinator.outdate_charges();
    const ConfigUpdate update = feed.take_update();
    region_changed |= update.region_changed;
    for (const auto& [group, limits] : update.coming_cuts) raises.cut_early(now, group, limits);
    update.apply(feed, [&](GroupId group, const GroupLimits& limits) {
      if (!std::ranges::binary_search(update.renumbered, group))
        coordinator.expect_limits(now, group, limits);
      raises.set_limits(now, group, coordinator.allowed(group, limits), table_at(now));
    });
  }

  [[nodiscard]] GroupLimits limits(GroupId slot) const {
    return coordinator.allowed(slot, feed.limits(slot));
  }

  // A new group has no older caps to keep.
  void open_rested_slots(Instant now) {
    for (const GroupId slot : coordinator.take_rested_slots(now))
      raises.set_limits(now, slot, feed.limits(slot), WithheldRaises::Table::kCurrent);
  }

  [[nodiscard]] Instant current_until() const {
    return std::max(lease.current_until(), lease.terms().lease_until);
  }

  // A table that no packet has gone by has no caps to keep.
  [[nodiscard]] WithheldRaises::Table table_at(Instant now) const {
    using enum WithheldRaises::Table;
    if (now < current_until() || lease.awaits_first_table()) return kCurrent;
    return feed.is_provisional() ? kProvisional : kInDoubt;
  }

  void release_raises(Instant now) {
    if (now < current_until() && raises.any()) lease.record_changes_anew();
    if (now < current_until()) raises.review(now, *this, WithheldRaises::Table::kCurrent);
    if (!raises.any()) withheld_after = applied_version;
  }

  // The version goes last, because the lease client tells others that it is in force.
  void apply_config(Instant now) {
    apply_limits(now);
    if (feed.version() == applied_version || feed.is_provisional()) return;
    raises.review(now, *this, table_at(now));
    if (lease.awaits_first_table()) resume_withheld(now);
    coordinator.follow_table(now);
    if (std::exchange(region_changed, false) || applied_version == 0) {
      ++region_changes;
      slices.set_region(now, feed.region());
      lease.set_region(feed.region());
      follow_roster(now);
    }
    if (applied_version == 0 && feed.was_load_slow()) lease.doubt_table(now);
    version_before = std::exchange(applied_version, feed.version());
    lease.set_version(now, applied_version);
    release_raises(now);
    take_up_inheritance(now);
  }

  [[nodiscard]] TableInForce table_in_force() const { return {filter.region(), applied_version}; }

  void take_up_inheritance(Instant now) {
    if (lease.terms().lease == 0 && inheritance.try_take_up(now, table_in_force(), policer.gates()))
      lease.end_start_wait(now);
  }

  [[nodiscard]] Instant lease_deadline() const { return has_handed_over ? kNever : lease.next_deadline(); }

  // These two have read the disk, and have timed their waits, while the last process could still change that
  // and make promises. Nothing points into them, so they can be made anew in place.
  void take_over(Instant now) {
    std::destroy_at(&witness);
    std::construct_at(&witness, options.seed, options.disk, outbox);
    std::destroy_at(&lease);
    std::construct_at(&lease, now, id, options.seed, options.disk, outbox);
    lease.own_disk();
    started = now;
    start_lease(now);
    if (applied_version == 0) return;
    lease.set_region(feed.region());
    lease.doubt_table(now);
    lease.set_version(now, applied_version);
  }

  void brief_feed(Instant now) {
    feed.set_standing({.current_until = current_until(),
                       .has_served = lease.lease_state(now) != LeaseState::kStarting,
                       .headless_until = lease.terms().headless_until});
    const lease::VersionBound newest = lease.newest_version();
    feed.confirm(now, newest.version, newest.as_of);
  }

  // The old table stays in place until another is whole, but nothing is forwarded by it.
  void start_over(Instant now) {
    if (!feed.start_over()) return;
    if (threaded) coordinator.land(now);
    filter.forget_table();
    applied_version = 0;
    lease.start_over(now);
    share_lease_terms(now);
    post_bulletin(now);
  }

  // A drained server hands its slices back as one that is stopped does, but may be added again.
  void follow_roster(Instant now) {
    const std::vector<RosterEntry>& roster = feed.region().servers;
    const auto own = std::ranges::find(roster, id, &RosterEntry::id);
    if (own == roster.end()) return;
    if (std::exchange(cordoned, own->cordoned) != own->cordoned) cordoned_at = now;
    drained = own->state == ServerState::kLeaving;
    if (drained) slices.leave(now);
    if (!drained && !leaving) slices.rejoin(now);
  }

  void share_lease_terms(Instant now) {
    if (lease.terms() == shared_terms) return;
    shared_terms = lease.terms();
    slices.set_lease_terms(now, shared_terms);
  }

  [[nodiscard]] LeaseState lease_state(Instant now) const {
    return leaving || drained ? LeaseState::kStopped : lease.lease_state(now);
  }

  [[nodiscard]] bool forwards(Instant now) const {
    const LeaseState step = lease_state(now);
    if (step != LeaseState::kStarting) return step != LeaseState::kStopped;
    return now < lease.terms().uncapped_until || lease.terms().is_open(now);
  }

  // Even the little that it may forward alone would undo a block among the changes that it is still fetching.
  [[nodiscard]] bool check_is_left_behind(Instant now) {
    const bool is_behind = now >= current_until() && lease.newest_version().version > applied_version;
    behind_since = is_behind ? std::min(behind_since, now) : kNever;
    return is_behind && now >= behind_since + lease::kMaxConfigLag / 2;
  }

  // It must follow the Policer's part of any change, because workers act on it at once.
  void post_bulletin(Instant now) {
    const LeaseTerms terms = lease_state(now) == LeaseState::kStopped ? LeaseTerms{} : lease.terms();
    const LeaseState unleased = lease_state(std::max(now, terms.lease_until));
    Instant serves_until = kNever;
    if (unleased == LeaseState::kStopped) serves_until = terms.lease_until;
    if (check_is_left_behind(now) && unleased == LeaseState::kAlone) serves_until = terms.uncapped_until;
    if (unleased == LeaseState::kStarting) serves_until = std::max(terms.lease_until, terms.uncapped_until);
    Bulletin& bulletin = coordinator.bulletin();
    bulletin.serves_until.update(feed.is_provisional() ? kLongAgo : serves_until);
    bulletin.uncapped_until.update(terms.uncapped_until);
    // In this order, so that a worker never takes the server to be open when neither LeaseTerms says so.
    if (terms.open_from != bulletin.open_from.load()) {
      bulletin.open_until = kLongAgo;
      bulletin.open_from = terms.open_from;
    }
    if (terms.open_until != bulletin.open_until.load()) bulletin.open_until = terms.open_until;
  }

  // Without a lease, a packet may leave only if the even share will pay for it before the pledges end.
  void ask_for_time(Instant now, Charge charge) {
    if (now < lease.terms().lease_until) return;
    const double bits = 8.0 * charge.length * static_cast<double>(feed.region().servers.size());
    for (const Rate cap : {policer.gates().limits(charge.source).cap(Direction::kEgress),
                           policer.gates().limits(charge.destination).cap(Direction::kIngress)}) {
      const auto rate = static_cast<double>(cap.bits_per_second);
      if (bits < rate) lease.want_to_owe(now, from_seconds(bits / rate));
    }
  }

  ServerOptions options;
  Outbox& outbox;
  NodeId id;
  FeedClient feed;
  consensus::Witness witness;
  ServerFilter filter{witness.region()};
  LeaseClient lease;
  Policer policer;
  WithheldRaises raises{policer.gates()};
  WorkerCoordinator coordinator;
  Agent slices;
  PeerReserves reserves{id, policer.gates(), outbox};
  Inheritance inheritance;
  bool threaded;
  Instant started;

  std::uint64_t applied_version = 0;
  std::uint64_t version_before = 0;
  std::uint64_t version_at_start = 0;  // The newest that an earlier process has recorded.
  std::uint64_t withheld_after = 0;    // The last version of which nothing was withheld.
  Instant behind_since = kNever;
  std::uint64_t region_changes = 0;
  bool region_changed = false;  // Since `applied_version`.
  LeaseTerms shared_terms;
  bool leaving = false;
  Instant last_batches_due = kNever;  // After that, a worker that is stuck in one leaves a gap in the bills.
  bool has_handed_over = false;       // The next process would not know of a later pledge.
  bool drained = false;
  bool in_doubt = false;  // Of its clock. No packet may leave, so a verdict would only waste what it spends.
  bool ready_before_doubt = false;
  Instant doubt_began;
  bool can_send = true;
  bool can_store = true;
  bool cordoned = false;
  Instant cordoned_at;
  Instant withdrawn_by = kNever;
  absl::Status too_old;  // For the level that another node has shown.
  ServerCounters counters;
};

ServerNode::ServerNode(Instant now, const ServerOptions& options, Outbox& outbox)
    : parts_(std::make_unique<Parts>(now, options, outbox)) {}

ServerNode::~ServerNode() = default;

bool ServerNode::admits(Instant now, NodeId from, const wire::Envelope& message) {
  if (!parts_->filter.admits(now, from, message)) {
    if (parts_->filter.is_table_lost()) parts_->start_over(now);
    return false;
  }
  parts_->too_old.Update(check_level_known("the region", message.level()));
  if (!parts_->too_old.ok()) return false;
  parts_->witness.set_region(parts_->filter.region());
  return true;
}

void ServerNode::stamp(wire::Envelope& message) const {
  parts_->filter.stamp(message);
  if (parts_->feed.loaded()) message.set_level(level_to_wire(region().level));
}

const absl::Status& ServerNode::failure() const { return parts_->too_old; }

consensus::RegionId ServerNode::expected_region() const { return parts_->filter.region(); }

std::vector<std::string> ServerNode::problems(Instant now) const {
  return parts_->filter.strangers().problems(now);
}

void ServerNode::receive(Instant now, NodeId from, const wire::Envelope& message) {
  Parts& parts = *parts_;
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
      parts.witness.receive(now, from, message.consensus());
      break;
    default:
      ++parts.counters.refused_messages;
  }
  parts.share_lease_terms(now);
  parts.lease.set_greeted(now, parts.slices.greeted());
  parts.post_bulletin(now);
}

void ServerNode::tick(Instant now) {
  Parts& parts = *parts_;
  if (parts.threaded && !parts.in_doubt) serve_workers(now);
  parts.open_rested_slots(now);
  if (now >= parts.lease_deadline()) {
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
  return std::min(
      {parts.lease_deadline(), parts.feed.next_deadline(), parts.slices.next_deadline(), packets});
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
  if (parts.cordoned || !parts.can_send || parts.withdrawn_by != kNever || !parts.too_old.ok()) return false;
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

void ServerNode::set_unproved_exit(bool has_one) {
  parts_->lease.set_unproved_exit(has_one && parts_->feed.loaded() && region().level >= kSecondLevel);
}

void ServerNode::set_can_store(bool can_store) { parts_->can_store = can_store; }

void ServerNode::set_override(Instant now, const Override& override) {
  parts_->lease.set_override(now, override);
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
  status.counters.leases_lost = won - (now < terms().lease_until ? 1 : 0);
  return status;
}

const LeaseTerms& ServerNode::terms() const { return parts_->lease.terms(); }

Instant ServerNode::current_until() const { return parts_->current_until(); }

const AddressTable& ServerNode::addresses() const { return parts_->feed.addresses(); }

const Policer& ServerNode::policer() const { return parts_->policer; }

void ServerNode::collect_usage(Instant now, std::vector<Usage>& usage) {
  parts_->coordinator.collect_usage(now, usage);
}

void ServerNode::collect_talks(std::vector<Talk>& talks) { parts_->coordinator.collect_talks(talks); }

GroupLimits ServerNode::limits(GroupId slot) const { return parts_->feed.limits(slot); }

}  // namespace tidegate
