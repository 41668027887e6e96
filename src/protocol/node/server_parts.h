#pragma once

#include <algorithm>

#include "config/feed/feed_client.h"
#include "config/feed/table_store.h"
#include "consensus/old_disks/witness.h"
#include "lease/server/client.h"
#include "lease/timing.h"
#include "node/authority.h"
#include "node/estate.h"
#include "node/handover.h"
#include "node/region_filter.h"
#include "node/server_node.h"
#include "node/withheld_raises.h"
#include "node/worker_coordinator.h"
#include "session/agent.h"
#include "session/peer_reserves.h"

namespace tidegate {

// What a server is made of, and how its parts keep each other up to date. Only for server_node.cpp.
class ServerNode::Parts {
 public:
  // With these, a record still fits in the one block that it has on a full disk.
  static constexpr std::size_t kRecordedDeltaBytes = 3800;

  // With these and a server's last deltas, a chunk still fits in a message.
  static constexpr std::size_t kLentWithheldBytes = std::size_t{1} << 20U;

  Parts(Instant now, ServerOptions given, Outbox& given_outbox)
      : options(std::move(given)),
        outbox(given_outbox),
        id(options.id),
        store(id, options.seed, options.disk, outbox, [this] { lease.record_changes_anew(); }),
        feed(options.id, options.seeds, options.seed, store, options.offload, options.offload_urgently,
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
    if (options.estate != nullptr) policer.gates().keep_debts_in(options.estate->debts);
    feed.add_to_copies(std::bind_front(&Parts::lend_withheld, this));
    start_lease(now);
    if (lease.is_record_whole()) store.recall(read_notes(), now + lease::kServerStartWait);
  }

  void start_lease(Instant now) {
    lease.set_seeds(now, options.seeds, witness.region() != consensus::kUnknownRegion);
    if (options.trial) lease.set_override(now, {OverrideMode::kTrial});
    // The region may have gone back to copies, and given their versions to other changes.
    if (witness.follows_earlier_release()) lease.abandon_recorded_changes();
    version_at_start = lease.recorded_version();
    lease.record_changes(std::bind_front(&Parts::write_notes, this));
    post_bulletin(now);
  }

  [[nodiscard]] wire::RestartNotes note_withheld() const {
    wire::RestartNotes notes;
    *notes.mutable_withheld() = raises.save();
    if (raises.any() && feed.loaded()) notes.set_withheld_after(withheld_after);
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

  [[nodiscard]] std::string write_notes(std::uint64_t version) {
    wire::RestartNotes notes = note_withheld();
    notes.set_region(filter.region());
    *notes.mutable_deltas() =
        feed.last_deltas(version, kRecordedDeltaBytes,
                         std::min(version_before, store.needs_changes_after().value_or(version_before)));
    store.complete(notes);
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
    note_standing(now);
    lease.set_version(now, applied_version, feed.staging_versions());
    release_raises(now);
    take_up_inheritance(now);
  }

  [[nodiscard]] TableInForce table_in_force() const { return {filter.region(), applied_version}; }

  // It must come before each step of the lease client, which may pledge, waive or name a version.
  void note_standing(Instant now) const {
    Estate* const estate = options.estate;
    if (estate == nullptr) return;
    estate->region.store(filter.region(), std::memory_order_release);
    estate->version.store(applied_version, std::memory_order_release);
    estate->can_hand_over.store(!leaving && applied_version != 0 && lease.can_be_cut_short(now),
                                std::memory_order_release);
    estate->may_pledge.store(applied_version != 0 && lease.may_pledge(now), std::memory_order_release);
    estate->noted_at.store(now, std::memory_order_release);
  }

  void take_up_inheritance(Instant now) {
    if (lease.terms().lease != 0) return;
    const Inheritance::Gain gain = inheritance.take_up(now, table_in_force(), policer.gates());
    if (gain == Inheritance::Gain::kLease) lease.end_start_wait(now);
    if (gain != Inheritance::Gain::kNone && options.estate != nullptr) lease.inherit_right_to_pledge(now);
  }

  [[nodiscard]] Instant lease_deadline() const { return has_handed_over ? kNever : lease.next_deadline(); }

  // The witness and the lease client have read the disk, and have timed their waits, while the last process
  // could still change that and make promises. Nothing points into them, so they can be made anew in place.
  void own_disk() {
    std::destroy_at(&witness);
    std::construct_at(&witness, options.seed, options.disk, outbox);
    owns_disk = true;
  }

  void take_over(Instant now) {
    owns_disk = false;
    std::destroy_at(&lease);
    std::construct_at(&lease, now, id, options.seed, options.disk, outbox);
    lease.own_disk();
    started = now;
    start_lease(now);
    share_lease_terms(now);
    if (applied_version == 0) return;
    raises.review(now, *this, WithheldRaises::Table::kCurrent);  // The last process's record is newer.
    resume_withheld(now);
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
    borrowing.note_given_up();
    if (threaded) coordinator.land(now);
    filter.forget_table();
    store.forget();
    applied_version = 0;
    note_standing(now);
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
    const bool may_follow = lease.is_active() && !feed.is_provisional() && !lease.awaits_first_table() &&
                            unleased != LeaseState::kStopped;
    if (may_follow) bulletin.even_part.update(Bulletin::kWholePart / feed.region().servers.size());
    bulletin.standing_policy.update(may_follow ? lease.policy().allowed() : OutagePolicy::kStop);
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
  TableStore store;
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
  BorrowingRule borrowing{started};
  KeyStanding key = KeyStanding::kCluster;

  std::uint64_t applied_version = 0;
  std::uint64_t version_before = 0;
  std::uint64_t version_at_start = 0;  // The newest that an earlier process has recorded.
  std::uint64_t withheld_after = 0;    // The last version of which nothing was withheld.
  Instant behind_since = kNever;
  std::uint64_t region_changes = 0;
  bool region_changed = false;  // Since `applied_version`.
  LeaseTerms shared_terms;
  bool owns_disk = true;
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
  absl::Status halt;  // For the level that another node has shown.
  ServerCounters counters;
};

}  // namespace tidegate
