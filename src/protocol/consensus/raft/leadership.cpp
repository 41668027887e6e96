#include "consensus/raft/leadership.h"

#include <algorithm>
#include <vector>

#include "consensus/raft/membership.h"

namespace tidegate::consensus {
namespace {

constexpr Duration kHeartbeatInterval = 20ms;
constexpr Duration kReconfigureEvery = 50ms;
constexpr Duration kOutOfTouchAfter = 150ms;
constexpr Duration kLaggingAfter = 2s;

// How long the slowest replica may hold a change up before the witnesses are asked instead.
constexpr Duration kWaitForAllReplicas = 10ms;

constexpr Duration kDiskIsStuckAfter = 500ms;
constexpr Duration kTransferTimeout = 300ms;

// A link is poor if it answers under 40% of the heartbeats of a window. Every link may be, so a new leader
// stays a while regardless.
constexpr Duration kLinkWindow = 300ms;
constexpr std::uint64_t kFewestHeartbeatsInWindow = 12;
constexpr double kPoorShare = 0.4;
constexpr Duration kShortestTenure = 1s;

// How long an append may take to arrive. A large one is given the time of a path of 4 Mbit/s.
constexpr Duration kAppendArrivesWithin = 1s;
constexpr Duration kTimePerByte = 2us;
constexpr std::int64_t kMostBytesAllowedFor = 2 << 20;

// After a repair, one replica may hear of the servers a heartbeat or two before another.
constexpr Duration kOutdoneFor = 150ms;
constexpr Duration kOldNewsAfter = 600ms;
constexpr Duration kStepDownAfter = 100ms;

// Bounds on what is appended and not yet stable, and on the work of one tick.
constexpr Index kMaxUnstableEntries = 128;
constexpr std::size_t kMaxUnstableBytes = std::size_t{4} << 20;
constexpr std::size_t kMaxWaitingReads = 10'000;

}  // namespace

Leadership::Leadership(Instant now, bool trust_disk, Log& log, RaftAdapter& raft, Messenger& messenger,
                       Detours& detours, const RestingServers& resting)
    : trust_disk_(trust_disk),
      log_(log),
      raft_(raft),
      messenger_(messenger),
      detours_(detours),
      resting_(resting),
      term_(log.term()),
      started_at_(now),
      panel_(now, log, messenger),
      heartbeat_at_(now),
      judged_at_(now),
      reconfigure_at_(now) {
  if (log.last().term != term_) raft.append(now, EntryKind::kBarrier, {});
  first_own_index_ = log.last_index();
  for (Index index = log.stable() + 1; index < first_own_index_; ++index) {
    if (log.at(index).kind == EntryKind::kCommands) inherited_command_ = index;
  }
  refresh_followers(now);
}

void Leadership::receive(Instant now, NodeId from, const Message& message) {
  deadline_ = kLongAgo;
  if (message.has_heartbeat_ack()) {
    on_heartbeat_ack(now, from.index, message.heartbeat_ack());
  } else if (message.has_read_ask()) {
    on_read_ask(from.index, message.read_ask());
  } else if (message.has_forward() && message.forward().term() == term_) {
    commands_.accept(message.forward());
  } else if (message.has_testimony()) {
    panel_.on_testimony(now, from.index, message.testimony(), round_ + 1);
    has_new_testimony_ = true;
    if (message.testimony().term() > term_) raft_.abstain_through(now, message.testimony().term());
  }
}

void Leadership::on_heartbeat_ack(Instant now, NodeIndex from, const wire::RaftHeartbeatAck& ack) {
  const auto found = followers_.find(from);
  if (!raft_.hear_follower(now, from, ack.term()) || found == followers_.end() || ack.round() > round_)
    return;
  Follower& follower = found->second;
  follower.heard_at = now;
  ++follower.acks;
  follower.round = std::max(follower.round, ack.round());
  follower.can_lead = ack.can_lead();
  follower.well_placed = ack.well_placed();
  follower.stable = ack.stable();
  follower.evident = ack.evident();
  if (position_of(ack.last()) != follower.last) follower.last_moved_at = now;
  follower.last = position_of(ack.last());
  raft_.hear_append_serial(from, ack.append_serial());
  if (ack.stable() <= log_.last_index()) log_.advance_stable(ack.stable());

  // libraft never lowers its idea of what a follower holds, except by starting a new term.
  if (ack.lost_entries()) raft_.campaign_again(now);
}

void Leadership::note_snapshot_pull(Instant now, NodeIndex from, const wire::SnapshotPull& pull) {
  const auto found = followers_.find(from);
  if (found != followers_.end() && std::exchange(found->second.pulled, pull.offset()) != pull.offset())
    found->second.last_moved_at = now;
}

void Leadership::on_read_ask(NodeIndex from, const wire::ReadAsk& ask) {
  if (reads_.size() >= kMaxWaitingReads) return;
  Read& read = reads_.emplace_back(Read{.round = round_ + 1, .asker = from});
  *read.answer.mutable_ask() = ask;
  read.answer.set_index(std::max(log_.stable(), inherited_command_));
  heartbeat_at_ = kLongAgo;
}

void Leadership::note_next_command_is_stable() {
  // After a recovery, that node may have what was given up.
  if (trust_disk_ || applied_elsewhere_ > log_.stable() || inherited_command_ <= log_.stable()) return;
  applied_elsewhere_ = log_.stable() + 1;
  while (log_.at(applied_elsewhere_).kind != EntryKind::kCommands) ++applied_elsewhere_;
  applied_elsewhere_round_ = round_ + 1;
  deadline_ = heartbeat_at_ = kLongAgo;
}

void Leadership::tick(Instant now, const Region& region, bool current, bool may_promote) {
  refresh_followers(now);
  advance_stable(now);
  advance_evident(now);
  if (now < transferring_until_) {
    prompt_transferee(now);
  } else {
    if (current && (draining_ || now >= reconfigure_at_)) reconfigure(now, region, may_promote);
    if (!draining_) append_commands(now);
  }
  watch_disk(now);
  watch_links(now);
  watch_detours(now);
  // Among three, a follower and the leader are a majority, so one heartbeat tells it all.
  const bool newly_settled =
      members_.voters_size() > 3 && settled_for(messenger_.self()) > announced_settled_;
  const bool has_news = log_.stable() > announced_stable_ || evident_ > announced_evident_ || newly_settled;
  if (now >= heartbeat_at_ || has_news) heartbeat(now);
  answer_reads();

  deadline_ = heartbeat_at_;
  if (raft_.commit_index() >= first_own_index_) {
    panel_.tick(now, region, raft_.commit_index(), witnesses_needed_at(now), confirmed_round());
    deadline_ = std::min(deadline_, panel_.next_deadline());
  }
  watch_appends(now);
}

void Leadership::refresh_followers(Instant now) {
  members_ = log_.members(log_.last_index());
  std::erase_if(followers_, [&](const auto& follower) {
    return !contains(members_.voters(), follower.first) && !contains(members_.learners(), follower.first);
  });
  for (const auto* list : {&members_.voters(), &members_.learners()}) {
    for (const NodeIndex replica : *list) {
      if (replica != messenger_.self()) followers_.try_emplace(replica, Follower{.goal = log_.last_index()});
    }
  }
  for (auto& [replica, follower] : followers_) {
    const Position stored = log_.position_at(stored_by(replica));
    if (stored.term != 0) follower.acknowledged = stored;
    if (stored.index >= follower.goal) {
      follower.goal = log_.last_index();
      follower.reached_goal_at = now;
    }
  }
}

void Leadership::append_commands(Instant now) {
  if (commands_.empty()) return;
  std::size_t bytes = 0;
  for (Index index = log_.stable() + 1; index <= log_.last_index(); ++index)
    bytes += log_.at(index).data->size();
  while (!commands_.empty() && bytes < kMaxUnstableBytes &&
         log_.last_index() - log_.stable() < kMaxUnstableEntries) {
    std::string batch = commands_.take_batch();
    bytes += batch.size();
    raft_.append(now, EntryKind::kCommands, std::move(batch));
  }
}

// The acknowledgement rule: a committed entry is stable once every voter stores it, or half of the witnesses
// know of it.
void Leadership::advance_stable(Instant now) {
  if (std::exchange(has_new_testimony_, false)) witnessed_ = std::max(witnessed_, panel_.witnessed());
  if (applied_elsewhere_ > log_.stable() && confirmed_round() >= applied_elsewhere_round_)
    log_.advance_stable(applied_elsewhere_);
  const Index committed = raft_.commit_index();
  if (committed < first_own_index_ || committed <= log_.stable()) return;
  Index on_all = committed;
  for (const NodeIndex voter : members_.voters()) {
    if (!is_excused(now, voter)) on_all = std::min(on_all, stored_by(voter));
  }
  if (on_all >= first_own_index_) log_.advance_stable(on_all);
  log_.advance_stable(std::min(committed, witnessed_));
}

void Leadership::advance_evident(Instant now) {
  Index known_to_all = log_.stable();
  for (const auto& [replica, follower] : followers_) {
    if (contains(members_.voters(), replica) && !is_excused(now, replica))
      known_to_all = std::min(known_to_all, follower.stable);
  }
  if (known_to_all > evident_) known_to_all = log_.acknowledgeable_without_witnesses(known_to_all);
  evident_ = std::max({evident_, known_to_all, std::min(log_.stable(), witnessed_)});
}

bool Leadership::is_excused(Instant now, NodeIndex voter) const {
  return trust_disk_ && !in_touch(now, voter) && !panel_.has_quorum(now);
}

Instant Leadership::witnesses_needed_at(Instant now) {
  if (raft_.commit_index() <= evident_) return awaited_since_ = kNever;
  if (awaited_commit_ <= evident_) {
    awaited_commit_ = raft_.commit_index();
    awaited_since_ = now;
  }
  const bool required = log_.acknowledgeable_without_witnesses(raft_.commit_index()) < raft_.commit_index();
  return all_in_touch(now) && !required ? awaited_since_ + kWaitForAllReplicas : awaited_since_;
}

void Leadership::heartbeat(Instant now) {
  heartbeat_at_ = now + kHeartbeatInterval;
  announced_stable_ = log_.stable();
  announced_evident_ = evident_;
  announced_settled_ = settled_for(messenger_.self());
  Message message;
  wire::RaftHeartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_term(term_);
  heartbeat.set_round(++round_);
  heartbeat.set_evident(evident_);
  set_position(heartbeat.mutable_stable(), log_.position_at(log_.stable()));
  for (const NodeIndex replica : healthy(now)) heartbeat.add_healthy(replica);
  for (const auto& [replica, follower] : followers_) {
    set_position(heartbeat.mutable_acknowledged(), follower.acknowledged);
    heartbeat.set_settled(settled_for(replica));
    messenger_.to_replica(replica, message);
  }
}

template <typename Value>
std::uint64_t Leadership::reached_by_majority(Value value) const {
  std::vector<std::uint64_t> values;
  for (const NodeIndex voter : members_.voters()) values.push_back(value(voter));
  std::ranges::sort(values, std::greater());
  return values[values.size() / 2];
}

// The newest round that a majority has answered in this term. Nobody led in a later term when it began.
std::uint64_t Leadership::confirmed_round() const {
  return reached_by_majority([&](NodeIndex voter) {
    const auto follower = followers_.find(voter);
    return follower == followers_.end() ? round_ : follower->second.round;
  });
}

Index Leadership::settled_for(NodeIndex replica) const {
  return reached_by_majority([&](NodeIndex voter) {
    const auto follower = followers_.find(voter);
    return voter == replica || follower == followers_.end() ? evident_ : follower->second.evident;
  });
}

void Leadership::answer_reads() {
  if (reads_.empty()) return;
  for (const std::uint64_t confirmed = confirmed_round();
       !reads_.empty() && reads_.front().round <= confirmed; reads_.pop_front()) {
    Message message;
    *message.mutable_read_answer() = std::move(reads_.front().answer);
    messenger_.to_replica(reads_.front().asker, std::move(message));
  }
}

// Each list changes one step at a time, and only from a stable one, since a step that is merely committed can
// still be lost.
void Leadership::reconfigure(Instant now, const Region& region, bool may_promote) {
  reconfigure_at_ = now + kReconfigureEvery;
  draining_ = false;
  const Index last = log_.last_index();
  const Index must_be_stable = std::max({first_own_index_, log_.members_entry(last).position().index(),
                                         log_.witnesses_entry(last).position().index()});
  if (std::min(log_.stable(), raft_.commit_index()) < must_be_stable || lacks_witnesses(now)) return;

  // No log can be drained while it requires witnesses that are gone.
  const bool drains = log_.acknowledgeable_without_witnesses(last) == last || panel_.has_quorum(now);
  std::set<NodeIndex> fit = healthy(now);
  std::erase_if(fit,
                [&](NodeIndex replica) { return !may_promote && !contains(members_.voters(), replica); });
  if (const auto members = next_members(members_, region, fit, messenger_.self()); members && drains) {
    // So every committed entry is on a majority of the voters of both lists, as the gate assumes, and a voter
    // can find out that it is on its way out of the list before any change is saved without it.
    const auto has_all = [&](NodeIndex voter) { return stored_by(voter) == last; };
    draining_ =
        evident_ < last || 2 * std::ranges::count_if(members->voters(), has_all) <= members->voters_size();
    if (draining_) return;
    raft_.append(now, EntryKind::kMembers, members->SerializeAsString());
    refresh_followers(now);
  } else if (const auto witnesses = panel_.next_set(now, region, resting_)) {
    raft_.append(now, EntryKind::kWitnesses, witnesses->SerializeAsString());
  } else if (const auto wanted = wanted_voters(region);
             !wanted.empty() && !wanted.contains(messenger_.self())) {
    transfer_leadership(now, "it is being removed");
  }
}

// A slow disk is a reason to leave only if the others have long since committed without it.
void Leadership::watch_disk(Instant now) {
  outrun_since_ = raft_.commit_index() > log_.durable_index() ? std::min(outrun_since_, now) : kNever;
  const bool stuck = now - kDiskIsStuckAfter > std::max(log_.waiting_since(), outrun_since_);
  if (stuck || (!log_.disk_status().ok() && outrun_since_ != kNever))
    transfer_leadership(now, "its disk is slow or failing");
}

// One heartbeat in six keeps the followers loyal, but is far too little for the leader's other work. It
// leaves if its links to a majority are poor, for then that majority is alive and may do better.
void Leadership::watch_links(Instant now) {
  const std::uint64_t heartbeats = round_ - judged_round_;
  if (now < judged_at_ + kLinkWindow || heartbeats < kFewestHeartbeatsInWindow) return;
  judged_at_ = now;
  judged_round_ = round_;
  int poor = 0;
  for (auto& [replica, follower] : followers_) {
    const double share =
        static_cast<double>(std::exchange(follower.acks, 0)) / static_cast<double>(heartbeats);
    if (share > 0 && share < kPoorShare && contains(members_.voters(), replica)) ++poor;
  }
  if (2 * poor > members_.voters_size() && now >= started_at_ + kShortestTenure)
    transfer_leadership(now, "its links to a majority lose most messages");
}

// The owner's roll calls take no detours. The replica that carries them has the majority that this one lacks.
void Leadership::watch_detours(Instant now) {
  const auto is_majority = [&](auto counts) {
    return 2 * std::ranges::count_if(members_.voters(), counts) > members_.voters_size();
  };
  const auto reached = [&](NodeIndex voter) { return in_touch(now, voter); };
  const auto reached_directly = [&](NodeIndex voter) { return reached(voter) && !detours_.in_use(voter); };
  if (is_majority(reached) && !is_majority(reached_directly) && transferee(now, &Follower::can_lead))
    transfer_leadership(now, "it reaches a majority only through another replica");
  const auto fed_directly = [&](NodeIndex voter) {
    return reached(voter) && !detours_.relays_appends(voter);
  };
  if (!is_majority(fed_directly)) detours_.keep_relaying_appends();
}

// Heartbeats are datagrams, and may pass where the stream of appends does not. Nobody then has the whole log,
// as a hand-over requires, so it leaves a majority that is starved of entries to elect one of its own.
// If fewer are starved, but the rest are no majority either, their entries go through a follower that has
// them. That one may reach them no better, and as a leader that can commit nothing it could not even answer
// reads.
void Leadership::watch_appends(Instant now) {
  const Index first = std::max(raft_.commit_index(), log_.stable()) + 1;
  if (std::exchange(uncommitted_, first) != first || first > log_.last_index()) uncommitted_since_ = now;
  if (!lacks_disks(now)) return;

  std::int64_t bytes = 0;
  for (Index index = first; index <= log_.last_index(); ++index) bytes += std::ssize(*log_.at(index).data);
  const auto is_overdue = [&](const Follower& follower, std::int64_t size) {
    return std::max(uncommitted_since_, follower.last_moved_at) <=
           now - kAppendArrivesWithin - kTimePerByte * std::min(size, kMostBytesAllowedFor);
  };
  int starved = 0;
  std::vector<NodeIndex> stalled;
  std::optional<NodeIndex> fed;
  int able = contains(members_.voters(), messenger_.self()) ? 1 : 0;
  bool has_heir = false;
  for (const auto& [replica, follower] : followers_) {
    const bool has_it = follower.last.index >= std::max(first, first_own_index_) && log_.holds(follower.last);
    if (!contains(members_.voters(), replica) || !in_touch(now, replica)) continue;
    if (has_it) fed = replica;
    if (has_it || !is_overdue(follower, bytes)) {
      ++able;
      continue;
    }
    ++starved;
    const bool is_heir = follower.stable >= log_.stable();
    has_heir |= is_heir;
    // One that is behind may be receiving a large append, which repeats would only slow down.
    if (is_heir || is_overdue(follower, kMostBytesAllowedFor)) stalled.push_back(replica);
  }
  if (fed && 2 * able <= members_.voters_size()) {
    for (const NodeIndex replica : stalled) detours_.relay_appends(replica, *fed);
  }
  if (2 * starved <= members_.voters_size() || !has_heir) return;
  transfer_leadership(
      now, "its heartbeats reach a majority, but its entries do not; check its MTU, and TCP to the others");
  raft_.stand_aside(now);
}

void Leadership::transfer_leadership(Instant now, const char* reason) {
  // The pause lets changes through when no follower takes over.
  if (now < transferring_until_ + kTransferTimeout) return;
  transferring_until_ = now + kTransferTimeout;
  transfer_reason_ = reason;
  deadline_ = kLongAgo;
}

const char* Leadership::why_it_ended(Instant now) const {
  if (now < transferring_until_ + kTransferTimeout) return transfer_reason_;
  return log_.term() == term_ ? "no majority answered in time" : "another replica has begun a later term";
}

bool Leadership::watch_placement(Instant now, bool well_placed) {
  if (well_placed) well_placed_at_ = now;
  int able = 0;
  bool outdone = false;
  for (const auto& [replica, follower] : followers_) {
    if (!contains(members_.voters(), replica) || now >= follower.heard_at + kOldNewsAfter) continue;
    able += follower.can_lead || follower.well_placed ? 1 : 0;
    // What a follower said while the leader was well placed too shows no difference between them.
    outdone |= follower.well_placed && follower.heard_at > well_placed_at_ && !well_placed;
  }
  make_way_at_ = outdone ? std::min(make_way_at_, now + kOutdoneFor) : kNever;
  if (now < make_way_at_) return false;
  transfer_leadership(now, "another replica is nearer to most servers");
  // A path that is bad enough also defeats the hand-over. Silence gets through any.
  if (now >= make_way_at_ + kStepDownAfter && 2 * able > members_.voters_size()) raft_.step_down(now);
  return true;
}

std::optional<NodeIndex> Leadership::transferee(Instant now, bool Follower::* fit) const {
  for (const auto& [replica, follower] : followers_) {
    if (follower.*fit && contains(members_.voters(), replica) && in_touch(now, replica) &&
        !detours_.in_use(replica) && stored_by(replica) == log_.last_index()) {
      return replica;
    }
  }
  return std::nullopt;
}

void Leadership::prompt_transferee(Instant now) {
  if (now < prompt_at_) return;
  std::optional<NodeIndex> next = transferee(now, &Follower::well_placed);
  if (!next) next = transferee(now, &Follower::can_lead);
  if (!next) return;
  raft_.send_timeout_now(*next);
  prompt_at_ = now + kHeartbeatInterval;
}

Index Leadership::stored_by(NodeIndex replica) const {
  return replica == messenger_.self() ? log_.durable_index() : raft_.match_index(replica);
}

bool Leadership::in_touch(Instant now, NodeIndex replica) const {
  const auto follower = followers_.find(replica);
  return follower == followers_.end() || now < follower->second.heard_at + kOutOfTouchAfter;
}

bool Leadership::all_in_touch(Instant now) const {
  return std::ranges::all_of(members_.voters(), [&](NodeIndex voter) { return in_touch(now, voter); });
}

std::set<NodeIndex> Leadership::healthy(Instant now) const {
  std::set<NodeIndex> healthy;
  if (raft_.can_lead()) healthy.insert(messenger_.self());
  for (const auto& [replica, follower] : followers_) {
    if (in_touch(now, replica) && follower.can_lead && now < follower.reached_goal_at + kLaggingAfter)
      healthy.insert(replica);
  }
  return healthy;
}

bool Leadership::has_voters_of(const Region& region) const {
  return log_.members_entry(log_.last_index()).position().index() <= log_.stable() &&
         std::ranges::equal(members_.voters(), wanted_voters(region));
}

bool Leadership::lacks_disks(Instant now) const { return now - kAppendArrivesWithin >= uncommitted_since_; }

// They are asked only once an entry of this term is committed.
bool Leadership::lacks_witnesses(Instant now) const {
  return !trust_disk_ && now > started_at_ + kOutOfTouchAfter && raft_.commit_index() >= first_own_index_ &&
         !all_in_touch(now) && !panel_.has_quorum(now);
}

}  // namespace tidegate::consensus
