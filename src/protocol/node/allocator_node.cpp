#include "node/allocator_node.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "config/feed/feed_service.h"
#include "config/quota.h"
#include "config/state/machine.h"
#include "lease/timing.h"
#include "lease/voter/service.h"
#include "node/attester.h"
#include "node/authority.h"
#include "node/fleet_status.h"
#include "node/heavy_calls.h"
#include "node/housekeeper.h"
#include "node/loss_guard.h"
#include "node/oldest_level.h"
#include "node/outlines/exchange.h"
#include "node/region_filter.h"
#include "node/restart_bound.h"
#include "node/slice_loads.h"
#include "node/split_watch.h"
#include "node/write_gate.h"
#include "session/service.h"
#include "wire/levels.h"
#include "wire/schema.h"

namespace tidegate {
namespace {

constexpr Duration kPlacementCheckGap = 30ms;

absl::StatusOr<wire::CommandResult> parse_result(const absl::StatusOr<std::string>& bytes) {
  if (!bytes.ok()) return bytes.status();
  wire::CommandResult result;
  check(result.ParseFromString(*bytes), "the state machine's results parse");
  return result;
}

}  // namespace

class AllocatorNode::Parts {
 public:
  Parts(Instant now, const consensus::ReplicaOptions& options, consensus::DiskContents contents,
        consensus::Disk& disk, Outbox& outbox, ShardMap shards)
      : id(options.self),
        disk(disk),
        replica(now, options, std::move(contents), disk, config, outbox),
        feed(config, outbox),
        lease(now, options.self, options.seed, shards, outbox),
        attester(options.self, replica, config, lease, outbox),
        restart_bound(now, options.self, options.seed, replica, config, attester, outbox),
        slices(options.self, outbox),
        outlines(options.self, options.seed, lease, slices, outbox),
        loss_guard(options.self, replica, config, outbox),
        housekeeper(now, options, config, lease, std::bind_front(&Parts::submit, this),
                    [this](Instant then, const wire::Command& command, Submitted done) {
                      submit_through_gate(then, command, std::move(done), {});
                    }) {
    slices.set_shards(shards);
    lease.set_trusts_disk(options.trust_disk);
    checks_replay = !options.accepts_lost_writes;
    lease.set_attester(std::bind_front(&Attester::attest_if_recent, &attester));
  }

  [[nodiscard]] AllocatorFilter::Standing standing() const { return {replica.region(), current && leader}; }

  // Consensus also moves on disk completions, which do not pass through this node.
  [[nodiscard]] bool is_behind_consensus() const {
    return config.version() != applied_version || replica.leader() != leader ||
           replica.is_current() != current;
  }

  void follow_consensus(Instant now) {
    if (!is_behind_consensus()) return;
    if (config.version() != applied_version) apply_config(now);
    if (std::exchange(leader, replica.leader()) != leader) housekeeper.note_election(now);
    current = replica.is_current() && (current || applied_version == config.version());
    if (current && std::exchange(checks_replay, false) && config.region().level == kFirstLevel)
      halt.Update(config.import_doubts().check_no_write_is_lost());
    current = current && halt.ok();
    lease.set_consensus(now, current, leader);
    housekeeper.set_consensus(now, current, leader == id);
    share_owner_lease(now);
  }

  void apply_config(Instant now) {
    ShardMailbox::Limits changes;
    const auto note = [&](GroupId group, const GroupLimits& limits) {
      changes.emplace_back(group, limits);
      slices.set_minimums(now, group, minimums_in(config.find(group)));
    };
    // A large switch takes many turns. Until its end, the leases see a replica that is a little behind.
    if (applied_version != 0 && config.apply_some_of_update(note)) return slices.set_limits(now, changes);
    ConfigUpdate update = config.take_update();
    update.apply(config, note);
    slices.set_limits(now, changes);
    if (update.region_changed) apply_region(now);
    housekeeper.follow_config(now);
    for (auto& spent : update.spent) disk.dispose(std::move(spent));
    applied_version = config.version();
    lease.set_version(applied_version);
    lease.set_digest(split_watch.own_digest());
    if (update.heavy) lease.announce_soon(now);
  }

  void apply_region(Instant now) {
    const Region& region = config.region();
    if (std::exchange(replicas, region.replicas) != region.replicas)
      replicas_settle = now + lease::kSettleTime;
    lease.set_region(now, region);
    outlines.set_region(region);
    if (!slices.set_region(now, region)) lease.resign(now);
    housekeeper.follow_region(now);
    share_reach(now);
  }

  // Leases need a majority too, so a newcomer waits for its vote until that would cost no server its own.
  void share_reach(Instant now) { replica.set_may_promote(lease.allows_newcomer(now, config.region())); }

  void share_restart_bound(Instant now) {
    if (const auto version = restart_bound.version()) lease.set_restart_bound(now, *version);
  }

  void part_if_needed(Instant now) {
    const auto is_silent = [&](NodeId peer) {
      return peer != id && now >= lease.peer(peer).heard + kSilentAfter;
    };
    const bool caught_up = current || restart_bound.version().value_or(UINT64_MAX) <= applied_version;
    if (!caught_up || std::ranges::none_of(lease.replicas(), is_silent)) return;
    std::set<std::uint32_t> servers;
    for (const RosterEntry& server : config.region().servers) {
      if (now < lease.record(server.id).heard + kSilentAfter) servers.insert(server.id.index);
    }
    replica.part(now, servers);
  }

  void share_owner_lease(Instant now) {
    for (const OwnerLease& changed : lease.take_owner_lease_changes()) slices.set_owner_lease(now, changed);
  }

  // It needs no timer, because the leases bring a tick every few milliseconds.
  void share_placement(Instant now) {
    if (now < next_placement_check) return;
    next_placement_check = now + kPlacementCheckGap;
    replica.set_well_placed(lease.is_near_most_servers(now));
    wire::SliceLoad load = slice_loads.measure(now, slices, lease.may_be_deaf());
    slice_loads.note(now, id, load);
    lease.set_slice_load(std::move(load));
    share_reach(now);
    slices.share_reserves(now);
    lease.set_slice_lag(slices.lag(now));
    const SliceService::Overdue overdue = slices.overdue();
    lease.set_overdue(now, overdue.servers, overdue.open, overdue.deaf);
    for (SliceThreadId thread = 0; thread < slices.thread_count(); ++thread)
      lease.set_slice_stalls(now, thread, slices.thread(thread).stalls().total());
  }

  void save(Instant now, std::string command, Submitted done) {
    replica.submit(now, std::move(command), [done = std::move(done)](Instant then, const auto& bytes) {
      done(then, parse_result(bytes));
    });
  }

  void submit(Instant now, const wire::Command& command, Submitted done) {
    save(now, command.SerializeAsString(), std::move(done));
  }

  void submit_through_gate(Instant now, wire::Command command, Submitted done, std::stop_token called_off) {
    WriteGate::Write write = gate.write_for(now, command);
    write.called_off = std::move(called_off);
    done = gate.hold_answer(std::move(done));
    if (write.size == WriteGate::Size::kHeavy)
      return heavy_calls.submit(now, write, std::move(command), std::move(done));
    auto turn = [this, write, command = std::move(command), done = std::move(done)](
                    Instant then, const absl::Status& status) {
      if (!status.ok()) return done(then, status);
      submit(then, command, [this, write, done](Instant saved_at, auto result) {
        gate.leave(saved_at, write);
        done(saved_at, std::move(result));
      });
    };
    gate.enter(now, write, std::move(turn));
  }

  NodeId id;
  consensus::Disk& disk;
  ConfigMachine config;
  consensus::Replica replica;
  FeedService feed;
  LeaseService lease;
  WriteGate gate{config, lease};
  HeavyCalls heavy_calls{id, config, lease, disk, gate, std::bind_front(&Parts::save, this)};
  Attester attester;
  RestartBound restart_bound;
  SliceService slices;
  OutlineExchange outlines;
  SliceLoads slice_loads;
  SplitWatch split_watch{config};
  AllocatorFilter filter;
  LossGuard loss_guard;
  Housekeeper housekeeper;
  absl::Status halt;  // Why it must not go on: it does not speak the region's level, or a write is lost.
  bool checks_replay = true;

  Instant next_placement_check = kLongAgo;

  // What the other parts have been told of consensus.
  std::uint64_t applied_version = 0;
  std::optional<NodeId> leader;
  bool current = false;

  std::uint64_t servers_version = 0;  // The highest that one has shown.

  // Majorities of two lists of replicas need not meet if the lists are two changes apart. So one change waits
  // until no lease can rest on the list from before the previous one.
  std::vector<ReplicaEntry> replicas;
  Instant replicas_settle = kLongAgo;
  std::vector<std::pair<wire::Command, Submitted>> held_changes;

  std::vector<std::tuple<wire::Command, Submitted, std::stop_token>> untimed_changes;  // Until time_due().
};

consensus::Bootstrap bootstrap_of(const Region& region, std::int64_t unix_ms) {
  wire::Command command = create_region_command(region);
  command.set_unix_ms(unix_ms);
  consensus::Bootstrap bootstrap{.first_command = command.SerializeAsString()};
  for (const ReplicaEntry& replica : region.replicas) bootstrap.replicas.push_back(replica.id);
  return bootstrap;
}

AllocatorNode::AllocatorNode(Instant now, const consensus::ReplicaOptions& options,
                             consensus::DiskContents contents, consensus::Disk& disk, Outbox& outbox,
                             ShardMap shards)
    : parts_(std::make_unique<Parts>(now, options, std::move(contents), disk, outbox, shards)) {
  parts_->follow_consensus(now);
}

AllocatorNode::~AllocatorNode() = default;

bool AllocatorNode::admits(Instant now, NodeId from, const wire::Envelope& message) {
  if (!may_say(from, parts_->id, message) || !parts_->filter.admits(now, parts_->standing(), from, message))
    return false;
  const absl::Status level = check_level_known("the region", message.level());
  if (from.role == Role::kAllocator) parts_->halt.Update(level);
  parts_->halt.Update(check_level_spoken(region().level, parts_->current, from, message));
  return level.ok() && parts_->halt.ok();
}

void AllocatorNode::stamp(wire::Envelope& message) const {
  parts_->filter.stamp(parts_->standing(), message);
  message.set_level(level_to_wire(region().level));
  if (region().level < kOldestLevel) message.clear_led();  // See check_level_spoken().
}

std::vector<std::string> AllocatorNode::problems(Instant now) const {
  std::vector<std::string> lines = parts_->filter.strangers().problems(now);
  std::string outsiders;
  for (const NodeId server : parts_->lease.outsiders().heard(now)) outsiders += " " + to_string(server);
  if (!outsiders.empty())
    lines.push_back("ran on by a table from before they left the roster; stop them, or add them:" +
                    outsiders);
  if (const absl::Status& loss = parts_->loss_guard.status(); !loss.ok()) lines.emplace_back(loss.message());
  if (auto split = parts_->split_watch.problem(now, parts_->id)) lines.push_back(*std::move(split));
  parts_->slice_loads.add_problems(now, lines);
  return lines;
}

const absl::Status& AllocatorNode::failure() const {
  if (!parts_->halt.ok()) return parts_->halt;
  return parts_->filter.failure().ok() ? parts_->replica.failure() : parts_->filter.failure();
}

void AllocatorNode::receive(Instant now, NodeId from, const wire::Envelope& message) {
  Parts& parts = *parts_;
  if (!parts.loss_guard.status().ok()) return;
  if (message.has_consensus()) parts.replica.receive(now, from, message.consensus());
  if (!parts.housekeeper.must_fork()) parts.loss_guard.receive(now, from, message);
  parts.servers_version = std::max(parts.servers_version, message.lease().heartbeat().version());
  parts.follow_consensus(now);
  parts.lease.set_index(parts.replica.applied_index());
  if (message.has_lease()) parts.lease.receive(now, from, message.lease());
  if (message.has_slice()) parts.lease.note_other_work(now);
  if (message.lease().presence().has_slice_load())
    parts.slice_loads.note(now, from, message.lease().presence().slice_load());
  if (message.lease().has_presence()) parts.split_watch.note(now, from, message.lease().presence());
  if (message.lease().has_reserve_notice()) parts.slices.receive(now, message.lease().reserve_notice());
  if (message.lease().has_attestation_request())
    parts.attester.answer(now, from, message.lease().attestation_request());
  if (message.lease().has_attestation() && from.role == Role::kAllocator) {
    parts.restart_bound.on_attestation(now, from, message.lease().attestation());
    parts.share_restart_bound(now);
  }
  parts.share_owner_lease(now);
  if (message.has_lease()) parts.outlines.receive(now, from, message.lease());
  if (message.has_slice()) parts.slices.receive(now, from, message.slice());
  if (message.has_feed()) parts.feed.receive(now, from, message.feed());
}

void AllocatorNode::tick(Instant now) {
  Parts& parts = *parts_;
  parts.follow_consensus(now);
  parts.housekeeper.tick(now);
  if (now >= parts.replicas_settle) {
    for (auto& [command, done] : std::exchange(parts.held_changes, {}))
      parts.submit(now, command, std::move(done));
  }
  for (auto& [command, done, called_off] : std::exchange(parts.untimed_changes, {}))
    submit_at_level(now, std::move(command), std::move(done), std::move(called_off));
  if (now >= parts.gate.next_deadline())
    parts.gate.tick(now, [&] { return parts.heavy_calls.may_start_next(now); });
  parts.heavy_calls.tick(now);
  parts.share_placement(now);
  if (parts.servers_version > parts.config.version()) parts.replica.note_applied_elsewhere(now);
  if (now >= parts.replica.next_deadline()) parts.replica.tick(now);
  parts.follow_consensus(now);
  parts.restart_bound.tick(now);
  parts.share_restart_bound(now);
  if (const ShardSet shards = parts.slices.abandoned(); shards.any()) parts.lease.resign(now, shards);
  if (now >= parts.lease.next_deadline()) parts.lease.tick(now);
  parts.share_owner_lease(now);
  if (now >= parts.feed.next_deadline()) parts.feed.tick(now);
  for (auto& spent : parts.feed.take_spent()) parts.disk.dispose(std::move(spent));
  if (now >= parts.slices.next_deadline()) parts.slices.tick(now);
  parts.outlines.tick(now);
  for (ShardId shard = 0; shard < parts.slices.shards().count; ++shard) {
    if (const Duration debt = parts.slices.take_needed_token_debt(shard); debt > 0s)
      parts.lease.need_token_debt(now, debt, ShardSet().set(shard));
  }
}

Instant AllocatorNode::next_deadline() const {
  const Parts& parts = *parts_;
  if (parts.is_behind_consensus()) return kLongAgo;
  return std::min({parts.replica.next_deadline(), parts.lease.next_deadline(), parts.feed.next_deadline(),
                   parts.slices.next_deadline(), parts.housekeeper.next_deadline(),
                   parts.gate.next_deadline(), parts.heavy_calls.next_deadline(),
                   parts.restart_bound.next_deadline(), parts.outlines.next_deadline(),
                   parts.held_changes.empty() ? kNever : parts.replicas_settle,
                   parts.untimed_changes.empty() ? kNever : parts.housekeeper.time_due()});
}

void AllocatorNode::submit(Instant now, wire::Command command, Submitted done, std::stop_token called_off) {
  parts_->follow_consensus(now);
  if (const absl::Status& loss = parts_->loss_guard.status(); !loss.ok()) return done(now, loss);
  const bool knows_enough = region().level == newest_level() && !parts_->housekeeper.awaits_time();
  if (parts_->current || knows_enough || !(command.has_groups() || command.has_stage()))
    return submit_at_level(now, std::move(command), std::move(done), std::move(called_off));
  // A replica that has just started may have yet to find the region's level in its log, or its time.
  read(now, [this, command = std::move(command), done, called_off](Instant then,
                                                                   const absl::Status& status) mutable {
    status.ok() ? submit_at_level(then, std::move(command), done, called_off) : done(then, status);
  });
}

void AllocatorNode::note_region_time(Instant now, std::chrono::seconds since_epoch) {
  parts_->housekeeper.note_region_time(now, since_epoch);
}

std::int64_t AllocatorNode::region_unix_ms(Instant now) const {
  return parts_->housekeeper.plans().unix_ms(now);
}

void AllocatorNode::submit_at_level(Instant now, wire::Command command, Submitted done,
                                    std::stop_token called_off) {
  parts_->follow_consensus(now);
  if (called_off.stop_requested()) return done(now, absl::AbortedError("the caller hung up"));
  if (!has(region().level, kPassingStates) &&
      (needs_passing_states(command.groups()) || needs_passing_states(command.stage().add()))) {
    return done(now, absl::AbortedError(fmt::format("quotas, tokens, boosts and suspensions need level {}, "
                                                    "and the region is at {}; finish the upgrade first",
                                                    kPassingStates.since, region().level)));
  }
  if (!has(region().level, kKeptSlices) &&
      outage_policy_from_wire(command.outage_policy()) == OutagePolicy::kKeepSlices) {
    return done(now, absl::AbortedError(fmt::format(
                         "keep-slices needs level {}, and the region is at {}; finish the upgrade first",
                         kKeptSlices.since, region().level)));
  }
  if (command.has_groups() || command.stage().has_add()) {
    if (now < parts_->housekeeper.time_due()) {
      parts_->untimed_changes.emplace_back(std::move(command), std::move(done), std::move(called_off));
      return;
    }
    command.set_least_serial(parts_->housekeeper.least_serial());
    parts_->housekeeper.plans().date(now, command);
  }
  fit_to_level(region().level, command);
  // A change that came first would be numbered as one that was given up.
  if (parts_->housekeeper.must_fork()) parts_->housekeeper.fork(now);
  // A replica that has not seen the last change of the list cannot tell how long ago that was.
  if (command.has_replicas() && command.replicas().if_region_version() > parts_->config.region_version()) {
    done(now, absl::UnavailableError("this allocator has not yet seen the last change of the fleet"));
  } else if (command.has_replicas() && now < parts_->replicas_settle) {
    parts_->held_changes.emplace_back(command, std::move(done));
  } else if (command.has_observations() || command.has_server() || command.has_replicas() ||
             command.has_limits() || command.has_zone() || command.has_raise_level() ||
             command.has_outage_policy()) {
    // These never wait for the servers, so that an operator can drain one that holds up the rest.
    parts_->submit(now, command, std::move(done));
  } else {
    parts_->submit_through_gate(now, std::move(command), std::move(done), std::move(called_off));
  }
}

void AllocatorNode::read(Instant now, Done done, consensus::Reading reading) {
  if (const absl::Status& loss = parts_->loss_guard.status(); !loss.ok()) return done(now, loss);
  parts_->replica.read(now, std::move(done), reading);
}

void AllocatorNode::backup(Instant now, consensus::Replica::Result done) {
  if (const absl::Status& loss = parts_->loss_guard.status(); !loss.ok()) return done(now, loss);
  parts_->replica.backup(now, std::move(done));
}

const ConfigMachine& AllocatorNode::config() const { return parts_->config; }

absl::Status AllocatorNode::check_replica_change(Instant /*now*/, const std::vector<NodeId>& next) const {
  return parts_->replica.check_replica_change(next);
}

void AllocatorNode::leave(Instant now) {
  parts_->replica.retire(now);
  parts_->part_if_needed(now);
  parts_->lease.leave(now);
  parts_->share_owner_lease(now);
}

bool AllocatorNode::has_left() const { return parts_->replica.can_stop() && parts_->lease.has_left(); }

bool AllocatorNode::serving(Instant now) const {
  return parts_->loss_guard.status().ok() && parts_->lease.serving(now);
}

bool AllocatorNode::can_stand_in(Instant now) const {
  return serving(now) && parts_->lease.extends_leases(now);
}

std::uint64_t AllocatorNode::leader_term() const {
  return parts_->replica.is_leader() ? parts_->replica.status().term : 0;
}

const Region& AllocatorNode::region() const { return parts_->config.region(); }

std::uint64_t AllocatorNode::region_changes() const {
  return parts_->config.region_version() + parts_->replica.introduced_changes() +
         parts_->lease.introductions().changes() + parts_->lease.outsiders().changes();
}

std::vector<ReplicaEntry> AllocatorNode::introduced() const {
  std::vector<ReplicaEntry> nodes = parts_->replica.introduced();
  parts_->lease.outsiders().append_to(nodes);
  parts_->lease.introductions().append_to(nodes);
  return nodes;
}

std::uint64_t AllocatorNode::applied_version() const { return parts_->config.version(); }

FleetStatus AllocatorNode::status(Instant now) const {
  FleetStatus fleet{.self = parts_->id,
                    .leader = parts_->replica.leader(),
                    .version = applied_version(),
                    .shards = parts_->slices.shards()};
  describe_nodes(now, region(), parts_->lease, serving(now), fleet);
  for (FleetReplica& replica : fleet.replicas) parts_->slice_loads.describe(replica);
  return fleet;
}

const consensus::Replica& AllocatorNode::replica() const { return parts_->replica; }

const lease::Reachability& AllocatorNode::reach() const { return parts_->lease.reach(); }

ShardSet AllocatorNode::owned_shards(Instant now) const { return parts_->lease.owned_shards(now); }

std::vector<std::string> AllocatorNode::take_news() {
  std::vector<std::string> lines;
  parts_->replica.news().move_to(lines);
  parts_->lease.news().move_to(lines);
  return lines;
}

SliceService& AllocatorNode::slices() { return parts_->slices; }

}  // namespace tidegate
