#include "consensus/replica_core.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "consensus/old_disks/witness_quorum.h"
#include "consensus/raft/membership.h"

namespace tidegate::consensus {
namespace {

// Work that is due at once waits this long after a tick, which lets the event loop do something else.
constexpr Duration kYield = 1us;
constexpr Duration kRetireWithin = 400ms;
constexpr Duration kDiskIsSlowAfter = 1s;

// An overloaded leader looks ill placed too, and its load would follow the lead, so a replica seldom makes
// way, unless it stayed ill placed as a follower.
constexpr Duration kMakeWayEvery = 10s;

// A new leader counts no replica as healthy until that has synced its first entry.
constexpr Duration kHealthIsKnownAfter = 2s;

}  // namespace

Replica::Core::Core(Instant now, ReplicaOptions options, const Recovered& recovered, Disk& disk,
                    StateMachine& machine, Outbox& outbox)
    : options_(std::move(options)),
      machine_(machine),
      failure_(recovered.status),
      detours_(
          now, options_.self.index,
          [this](NodeIndex replica) { return addresses_.address_of(replica, machine_.region()); }, outbox),
      messenger_(options_.self, detours_),
      log_(recovered.contents, recovered.header, disk),
      raft_(options_.seed, log_, messenger_),
      orderly_stop_(now, options_.seed, log_, messenger_),
      gate_(now, options_, log_, raft_, orderly_stop_, messenger_),
      catch_up_(log_, raft_, messenger_),
      poll_(now, options_.seed, log_, messenger_),
      calls_(options_.seed, options_.call_timeout, messenger_, [this] { return explain_delay(); }),
      applier_(recovered.contents.snapshot, options_, log_, raft_, calls_, machine, disk),
      sender_(options_.snapshot_chunk_bytes, disk, messenger_),
      receiver_(disk, messenger_),
      addresses_(log_, messenger_),
      now_(now),
      ticked_at_(now - kYield) {
  // The first term of a stretch would be taken for a fence.
  if (options_.trust_disk) raft_.abstain_through(now, leap(log_.term(), kTermStretch, options_.unix_ms) + 1);
  become_current(now);
}

void Replica::Core::receive(Instant now, NodeId from, const Message& message) {
  if (!failure_.ok()) return;
  now_ = now;
  detours_.advance(now, leader().has_value());
  if (from.role == Role::kAllocator && from != options_.self) {
    if (const std::optional<Message> inner = detours_.receive(from.index, message))
      dispatch(now, allocator_id(static_cast<std::uint16_t>(message.detour().from())), *inner);
  }
  if (!message.has_detour()) dispatch(now, from, message);
}

void Replica::Core::dispatch(Instant now, NodeId from, const Message& message) {
  if (orderly_stop_.is_silent() && !message.has_orderly_stop()) return;
  has_news_ = true;
  follow_leadership();
  if (message.has_witness_rests() && from.role == Role::kServer) {
    resting_.add(now, from.index);
  } else if (message.has_testimony() && message.testimony().has_ask()) {
    gate_.on_testimony(now, from, message.testimony());
    if (from.role == Role::kServer) poll_.on_testimony(now, from.index, message.testimony());
  } else if ((from.role == Role::kServer) != message.has_testimony()) {
    return;
  } else if (message.has_testimony() || message.has_heartbeat_ack() || message.has_forward() ||
             message.has_read_ask()) {
    if (message.testimony().uninformed() != 0) resting_.remove(from.index);
    if (leadership_) leadership_->receive(now, from, message);
  } else {
    receive_from_replica(now, from.index, message);
  }
  follow_leadership();
}

void Replica::Core::tick(Instant now) {
  now_ = ticked_at_ = now;
  note_failure();
  if (!failure_.ok()) return;
  detours_.advance(now, leader().has_value());
  orderly_stop_.tick(now);
  if (orderly_stop_.is_silent()) return log_.flush(now);
  gate_.tick(now);
  raft_.tick(now);
  follow_leadership();
  serve_calls(now);
  if (leadership_) lead(now);
  follow_leadership();
  if (sender_.take_loss()) applier_.replace_snapshot(now);
  applier_.tick(now);
  serve_calls(now);
  sender_.tick(now);
  receiver_.tick(now);
  addresses_.tick(now, machine_.region(), applier_.applied());
  log_.flush(now);
}

Instant Replica::Core::next_deadline() const {
  if (!failure_.ok()) return kNever;
  if (orderly_stop_.is_silent()) {
    const Instant stop_at = now_ < stop_by_ ? stop_by_ : kNever;
    return std::max(std::min({orderly_stop_.next_deadline(), log_.next_deadline(), stop_at}),
                    ticked_at_ + kYield);
  }
  const bool due = has_news_ || messenger_.has_own_messages() || applier_.applied() != served_through_ ||
                   !applier_.failure().ok();
  const Instant deadline =
      std::min({due ? kLongAgo : kNever, orderly_stop_.next_deadline(), gate_.next_deadline(),
                raft_.next_deadline(), log_.next_deadline(), calls_.next_deadline(), applier_.next_deadline(),
                sender_.next_deadline(), receiver_.next_deadline(), addresses_.next_deadline(),
                leadership_ ? leadership_->next_deadline() : kNever, now_ < stop_by_ ? stop_by_ : kNever});
  return std::max(deadline, ticked_at_ + kYield);
}

void Replica::Core::submit(Instant now, std::string command, Result done) {
  if (!log_.disk_status().ok() && raft_.leader(now).value_or(messenger_.self()) == messenger_.self()) {
    calls_.refuse(absl::UnavailableError(absl::StrCat("the change was not made: ", problem())),
                  std::move(done));
  } else {
    calls_.submit(now, std::move(command), std::move(done));
  }
}

void Replica::Core::backup(Instant now, Result done) {
  read(now, [this, done = std::move(done)](Instant at, const absl::Status& status) {
    if (status.ok()) {
      applier_.export_state(done);
    } else {
      done(at, status);
    }
  });
}

Horizon Replica::Core::poll_witnesses(Instant now) {
  if (!failure_.ok()) return {};
  poll_.ask(now);
  log_.advance_stable(poll_.shown_stable());
  const auto is_voter = [&](Index up_to) {
    return contains(log_.members(up_to).voters(), messenger_.self());
  };
  if (!is_voter(log_.stable()) || !is_voter(log_.last_index())) return {};
  if (!current_ && gate_.knows_longer_log()) return {};
  Horizon horizon = poll_.horizon(applier_.applied(), own_term_, current_);
  if (!current_ && !gate_.has_heard_majority()) {
    if (log_.last_index() < options_.last_applied) return {};
    // A change that was on every voter needed no witnesses, so a single one may be all that knows of it.
    const Instant as_of = poll_.all_answered_as_of();
    // After a crash, servers may have applied entries that this replica does not know to be stable.
    const auto ahead = poll_.versions_between(applier_.applied(), horizon.acknowledged);
    return {.unapplied = UINT64_MAX,
            .acknowledged = ahead ? 0 : horizon.acknowledged,
            .unchecked_as_of = as_of,
            .versions_ahead = ahead.value_or(0)};
  }
  // A leader may yet save a change by what the last process had synced. It cannot acknowledge it so.
  if (!gate_.passed()) horizon.unapplied = UINT64_MAX;
  return horizon;
}

void Replica::Core::note_applied_elsewhere(Instant now) {
  if (!raft_.leader(now)) std::ignore = poll_witnesses(now);
  if (leadership_ && applier_.applied() >= log_.stable()) leadership_->note_next_command_is_stable();
}

void Replica::Core::retire(Instant now) {
  raft_.stop_campaigning();
  orderly_stop_.retire();
  stop_by_ = std::min(stop_by_, now + kRetireWithin);
  has_news_ = true;
}

void Replica::Core::part(Instant now, const std::set<NodeIndex>& servers) {
  const auto in_touch = [&](NodeIndex server) { return servers.contains(server); };
  const wire::WitnessSet witnesses = witness_set_of(log_.witnesses_entry(log_.last_index()));
  // Without servers there is no lease to renew, and a cold start should not wait for a sponsor.
  if (!servers.empty() && !most_of(witnesses, in_touch, in_touch)) orderly_stop_.begin(now);
}

bool Replica::Core::continues_last_process() const {
  const std::optional<Index> stable = orderly_stop_.inherited();
  return stable && applier_.applied() >= std::max(*stable, options_.last_applied);
}

// A leader that has just stepped down stays for its vote, which its successor may need.
bool Replica::Core::can_stop() const {
  if (stop_by_ == kNever) return false;
  if (orderly_stop_.is_under_way()) return now_ >= stop_by_;
  if (orderly_stop_.is_silent()) return true;
  const bool nobody_could_follow = leadership_ && leadership_->healthy(now_).empty();
  return now_ >= stop_by_ || nobody_could_follow || !raft_.joined() || (!leadership_ && leader());
}

std::optional<NodeId> Replica::Core::leader() const {
  const std::optional<NodeIndex> index = raft_.leader(now_);
  return index ? std::optional(allocator_id(static_cast<std::uint16_t>(*index))) : std::nullopt;
}

absl::Status Replica::Core::check_change(const std::vector<NodeId>& next) const {
  std::set<NodeIndex> well = healthy();
  absl::Status verdict = consensus::check_replica_change(machine_.region(), next, well);
  if (verdict.ok() || (leader() && now_ >= led_since_ + kHealthIsKnownAfter)) return verdict;
  for (const NodeId replica : next) {
    const bool is_member = std::ranges::count(machine_.region().replicas, replica, &ReplicaEntry::id) > 0;
    if (is_member && (!leader() || !seen_healthy_.contains(replica.index))) well.insert(replica.index);
  }
  if (!consensus::check_replica_change(machine_.region(), next, well).ok()) return verdict;
  return absl::UnavailableError("so soon after an election, it is not known which replicas are healthy");
}

void Replica::Core::receive_from_replica(Instant now, NodeIndex from, const Message& message) {
  gate_.note_peer(from);
  urged_ |= message.has_timeout_now() && message.timeout_now().term() == log_.term();
  switch (message.body_case()) {
    case Message::kAppend:
    case Message::kAppendResult:
    case Message::kVote:
    case Message::kVoteResult:
    case Message::kTimeoutNow:
      raft_.receive(now, from, message);
      break;
    case Message::kHeartbeat:
      on_heartbeat(now, from, message.heartbeat());
      break;
    case Message::kSnapshotOffer:
      on_snapshot_offer(now, from, message.snapshot_offer());
      break;
    case Message::kSnapshotPull:
      sender_.on_pull(now, from, message.snapshot_pull());
      if (leadership_) leadership_->note_snapshot_pull(now, from, message.snapshot_pull());
      break;
    case Message::kSnapshotChunk:
      if (Blob snapshot = receiver_.on_chunk(now, from, message.snapshot_chunk()))
        applier_.install(std::move(snapshot));
      break;
    case Message::kReadAnswer:
      calls_.on_read_answer(message.read_answer());
      break;
    case Message::kGateAsk:
      gate_.on_ask(now, from, message.gate_ask());
      break;
    case Message::kGateAnswer:
      gate_.on_answer(now, from, message.gate_answer());
      break;
    case Message::kListing:
      addresses_.on_listing(message.listing(), machine_.region(), applier_.applied());
      if (catches_up_alone()) {
        catch_up_.on_peer(now, from, message.listing().applied());
      } else if (allocator_id(from) != leader() && log_.disk_status().ok()) {
        catch_up_.on_fellow_follower(now, from, message.listing().applied());
      }
      break;
    case Message::kCatchUpAsk:
      catch_up_.on_ask(from, message.catch_up_ask());
      break;
    case Message::kCatchUpAnswer:
      if ((catches_up_alone() || catch_up_.was_left_behind()) &&
          catch_up_.on_answer(now, from, message.catch_up_answer()) && catches_up_alone() &&
          applier_.can_install())
        receiver_.on_offer(now, from);
      break;
    case Message::kOrderlyStop:
      orderly_stop_.receive(now, from, message.orderly_stop());
      break;
    default:
      break;
  }
}

void Replica::Core::on_heartbeat(Instant now, NodeIndex from, const wire::RaftHeartbeat& heartbeat) {
  if (!raft_.hear_leader(now, from, heartbeat.term()) || !raft_.learn_stable(position_of(heartbeat.stable())))
    return;
  calls_.on_settled(heartbeat.settled());
  reported_healthy_ = {heartbeat.healthy().begin(), heartbeat.healthy().end()};

  Message message;
  wire::RaftHeartbeatAck& ack = *message.mutable_heartbeat_ack();
  ack.set_term(heartbeat.term());
  ack.set_round(heartbeat.round());
  ack.set_stable(log_.stable());
  ack.set_evident(std::min(heartbeat.evident(), log_.stable()));
  ack.set_append_serial(raft_.append_serial());
  set_position(ack.mutable_last(), log_.last());
  ack.set_lost_entries(!log_.holds(position_of(heartbeat.acknowledged())));
  ack.set_can_lead(current_ && raft_.can_lead());
  ack.set_well_placed(well_placed_ && raft_.can_lead() && applier_.applied() >= log_.stable());
  messenger_.to_replica(from, std::move(message));
}

void Replica::Core::on_snapshot_offer(Instant now, NodeIndex from, const wire::SnapshotOffer& offer) {
  if (!raft_.hear_leader(now, from, offer.term())) return;
  if (log_.holds(position_of(offer.position()))) {
    raft_.acknowledge(from, offer.position().index());
  } else if (applier_.can_install()) {
    receiver_.on_offer(now, from);
  }
}

void Replica::Core::follow_leadership() {
  if (leadership_ && (!raft_.is_leader() || leadership_->term() != log_.term())) {
    news_.add(absl::StrCat("no longer leads: ", leadership_->why_it_ended(now_)));
    leadership_.reset();
  }
  if (!leadership_ && raft_.is_leader()) {
    leadership_.emplace(now_, options_.trust_disk, log_, raft_, messenger_, detours_, resting_);
    news_.add(absl::StrCat("leads in term ", log_.term(), ": ", why_it_leads()));
  }
  if (leadership_) own_term_ = leadership_->term();
  if (raft_.leader(now_) && std::exchange(last_led_term_, log_.term()) != log_.term()) {
    ++leader_changes_;
    last_leader_ = leader();
    urged_ = false;
    led_since_ = now_;
    seen_healthy_.clear();
  }
  if (now_ < led_since_ + kHealthIsKnownAfter) seen_healthy_.merge(healthy());
}

std::string Replica::Core::why_it_leads() const {
  if (!last_leader_) return "it knew of no leader";
  if (last_leader_ == options_.self) return "it was elected again";
  return to_string(*last_leader_) + (urged_ ? " handed over" : " had fallen silent");
}

void Replica::Core::lead(Instant now) {
  if (!leadership_) return;
  if (stop_by_ != kNever) leadership_->transfer_leadership(now, "it is stopping");
  const Region& region = machine_.region();
  if (now >= made_way_at_ + kMakeWayEvery || !placed_well_since_making_way_ || made_way_in_ == log_.term()) {
    if (leadership_->watch_placement(now, well_placed_)) {
      made_way_at_ = now;
      made_way_in_ = log_.term();
      placed_well_since_making_way_ = false;
    }
  }
  if (!raft_.is_leader()) return;
  leadership_->tick(now, region, current_, may_promote_);
  calls_.on_settled(leadership_->settled_for(messenger_.self()));
  if (current_ && !region.next_replicas.empty() && !finishing_replica_change_ &&
      leadership_->has_voters_of(region)) {
    finishing_replica_change_ = true;
    calls_.submit(now, machine_.finish_replica_change(),
                  [this](Instant, const auto&) { finishing_replica_change_ = false; });
  }
}

void Replica::Core::serve_calls(Instant now) {
  const std::optional<NodeIndex> leader = raft_.leader(now);
  served_through_ = applier_.applied();
  // The witnesses may have shown it more than the leader knows, which a later read elsewhere would lack.
  const bool ahead_of_leader = !raft_.is_leader() && served_through_ > raft_.announced_stable();
  calls_.tick(now, leader ? std::optional(Calls::Leader{*leader, log_.term()}) : std::nullopt,
              ahead_of_leader ? std::nullopt : std::optional(served_through_));
  if (!leader && gate_.waits_behind_fence()) read_without_leader(now);
  // A change that it has forgotten may become stable after that read.
  if (!current_) current_from_ = {log_.term(), log_.last_index()};
  current_ |= has_read_ && raft_.has_min_log();
  has_news_ = false;
  for (const Message& message : messenger_.take_own_messages()) receive(now, options_.self, message);
}

// No leader from before the fence can show a reader anything more, and no later one can save a change without
// this replica or the witnesses.
void Replica::Core::read_without_leader(Instant now) {
  if (!calls_.has_reads_of_changes() || poll_witnesses(now).as_of == kLongAgo) return;
  const Horizon horizon = poll_.horizon(applier_.applied(), own_term_, current_);
  if (horizon.unapplied == 0) calls_.finish_reads_of_changes(now, horizon.as_of);
}

void Replica::Core::become_current(Instant now) {
  raft_.set_loading(true);
  read(now, [this](Instant at, const absl::Status& status) {
    has_read_ = status.ok();
    raft_.set_loading(false);
    if (!has_read_) become_current(at);
  });
}

void Replica::Core::note_failure() {
  failure_.Update(applier_.failure());
  if (raft_.diverged()) {
    failure_.Update(
        absl::DataLossError("the leader's log contradicts changes that this replica saved, so the region has "
                            "lost them; keep this data "
                            "directory for reference, and start the replica on an empty one"));
  }
}

std::set<NodeIndex> Replica::Core::healthy() const {
  if (leadership_) return leadership_->healthy(now_);
  return leader() ? reported_healthy_ : std::set<NodeIndex>{};
}

std::string Replica::Core::problem() const {
  for (const absl::Status* status :
       {&failure_, &log_.disk_status(), &applier_.save_status(), &sender_.status()}) {
    if (!status->ok()) return std::string(status->message());
  }
  if (now_ - kDiskIsSlowAfter > std::min(log_.waiting_since(), applier_.holds_log_since()))
    return "the disk has not finished a write for over a second";
  if (std::string gate = gate_.problem(); !gate.empty()) return gate;
  if (!leader()) return "no leader is in reach: a majority of replicas may be down or cut off";
  if (leadership_ && leadership_->lacks_disks(now_))
    return "changes wait, because no majority of replicas has saved them; check the others' disks and links";
  if (leadership_ && leadership_->lacks_witnesses(now_)) {
    return "changes wait, because a replica and more than half of the servers are out of reach, or cannot "
           "write to their disks";
  }
  return {};
}

std::string Replica::Core::explain_delay() const {
  const std::string known = problem();
  return known.empty() ? "the replicas are overloaded or slow, or one is down along with most of the servers"
                       : known;
}

// Until then its disk is as good as lost, and the loss of another could leave a majority on old ones.
bool Replica::Core::is_saved() const {
  return current_ && log_.durable_term() >= current_from_.term &&
         log_.durable_index() >= std::min(current_from_.index, log_.last_index()) &&
         now_ - options_.call_timeout <= log_.waiting_since();
}

ReplicaStatus Replica::Core::status() const {
  ReplicaStatus status{.phase = raft_.joined() ? "follower" : "recovering",
                       .problem = problem(),
                       .leader = leader(),
                       .current = current_,
                       .can_write = log_.disk_status().ok(),
                       .is_saved = is_saved(),
                       .term = log_.term(),
                       .last_index = log_.last_index(),
                       .applied_index = applier_.applied(),
                       .snapshot_index = log_.snapshot().index,
                       .leader_changes = leader_changes_};
  if (status.problem.empty() && options_.trust_disk) {
    status.problem = "old disks go unchecked; restart without --trust-disk once every replica is back";
  }
  if (raft_.is_candidate()) status.phase = "candidate";
  if (raft_.is_leader()) status.phase = "leader";
  const wire::WitnessSet witnesses = witness_set_of(log_.witnesses_entry(log_.stable()));
  status.witnesses = witnesses.joint() ? witnesses.previous_size() : witnesses.current_size();

  const wire::MemberList members = log_.members(log_.last_index());
  const std::set<NodeIndex> well = healthy();
  const auto add = [&](NodeIndex replica, bool voter) {
    status.members.push_back(
        {allocator_id(static_cast<std::uint16_t>(replica)), voter, well.contains(replica)});
  };
  for (const NodeIndex voter : members.voters()) add(voter, true);
  for (const NodeIndex learner : members.learners()) add(learner, false);
  return status;
}

}  // namespace tidegate::consensus
