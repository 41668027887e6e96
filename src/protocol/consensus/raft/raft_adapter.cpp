#include "consensus/raft/raft_adapter.h"

#include <algorithm>

namespace tidegate::consensus {
namespace {

using State = LibRaft::State;

// How often libraft repeats an append. Heartbeats, not these, keep followers from campaigning.
constexpr Duration kResendAfter = 40ms;

// The followers of a silent leader campaign in turn, not at random times, so they do not split the vote.
constexpr Duration kFirstCampaignsAfter = 120ms;
constexpr Duration kNextCampaignsAfter = 50ms;

// A follower helps to replace a leader once it has missed it for this long. The first candidate may have
// heard one heartbeat fewer.
constexpr Duration kLeaderStickiness = 85ms;

// Slow links can make a vote outlast the timeout, which then grows up to this. Only a candidate
// waits that long: its repeated requests keep its voters waiting, and a late pre-vote still counts.
constexpr Duration kLongestElectionTimeout = 1600ms;

constexpr Duration kStandAsideFor = 2s;

constexpr std::size_t kMaxHeldMessages = 256;

Message append_result(Term term, Index last_index) {
  Message message;
  message.mutable_append_result()->set_term(term);
  message.mutable_append_result()->set_last_index(last_index);
  return message;
}

}  // namespace

RaftAdapter::RaftAdapter(std::uint64_t seed, Log& log, Messenger& messenger)
    : log_(log), messenger_(messenger), random_(seed), appends_(log) {}

void RaftAdapter::join(Instant now, Position min_log) {
  min_log_ = min_log;
  if (raft_) return;
  restart(now);
  if (is_sole_voter()) campaign(now);
}

void RaftAdapter::restart(Instant now) {
  // libraft will take every entry as stored.
  if (log_.durable_index() < log_.last_index()) log_.require_sync();
  raft_.emplace(now, messenger_.self(), static_cast<std::uint32_t>(random_()), kResendAfter, log_);
  after_step(now);
}

void RaftAdapter::abstain_through(Instant now, Term term) {
  if (term < log_.term() || (term == log_.term() && log_.voted_for() != 0) || term > kMaxCounter) return;
  const bool led = is_leader();
  log_.set_vote(term, term == 0 ? 0 : LibRaft::raft_id_of(messenger_.self()));
  if (!raft_) return;
  restart(now);
  if (!led) return;
  deposed_by_ = term;
  campaign(now);
}

bool RaftAdapter::has_unconfirmed_fence() const {
  return log_.term() % kEpoch == 0 && log_.term() > confirmed_fence_;
}

void RaftAdapter::confirm_fence(Instant now) {
  confirmed_fence_ = log_.term();
  if (deposed_by_ == log_.term() || is_sole_voter()) campaign(now);
}

void RaftAdapter::campaign_again(Instant now) {
  restart(now);
  campaign(now);
}

void RaftAdapter::stand_aside(Instant now) {
  aside_until_ = now + kStandAsideFor;
  restart(now);
}

// libraft campaigns without waiting only on its leader's order, so this plays that leader.
void RaftAdapter::campaign(Instant now) {
  if (!in_state(State::kFollower) || !may_campaign()) return;
  if (is_sole_voter()) {
    // libraft would lead without a new term, and could then write one position twice.
    log_.set_vote(log_.term() + 1, LibRaft::raft_id_of(messenger_.self()));
    restart(now);
  }
  Message message;
  message.mutable_append()->set_term(log_.term());
  raft_->receive(now, messenger_.self(), message);
  std::ignore = raft_->take_output();
  message.mutable_timeout_now()->set_term(log_.term());
  set_position(message.mutable_timeout_now()->mutable_last(), log_.last());
  raft_->receive(now, messenger_.self(), message);
  after_step(now);
}

void RaftAdapter::receive(Instant now, NodeIndex from, const Message& message) {
  if (!raft_) return;
  if (message.has_append()) {
    receive_append(now, from, message);
  } else if (message.has_append_result()) {
    receive_append_result(now, from, message);
  } else if (message.has_vote()) {
    receive_vote(now, from, message);
  } else if (message.has_vote_result()) {
    receive_vote_result(now, from, message);
  } else if (message.timeout_now().term() == log_.term() && may_campaign()) {
    raft_->receive(now, from, message);
  }
  after_step(now);
}

bool RaftAdapter::hear_leader(Instant now, NodeIndex from, Term term) {
  if (!raft_ || term == 0 || term > kMaxCounter) return false;
  if (term < log_.term()) {
    // libraft's own answer has an uninitialised index, which a later term's leader could count.
    send(from, append_result(log_.term(), 0));
    return false;
  }
  if (term == log_.term() && in_state(State::kLeader)) {
    // Only a sole voter on an old disk gets here. A new term settles who leads.
    campaign_again(now);
    return false;
  }
  Message empty;
  empty.mutable_append()->set_term(term);
  raft_->receive(now, from, empty);
  std::ignore = raft_->take_output();

  // What this replica committed as leader may have gone with another's old disk, and libraft would shut down.
  raft_->lower_commit_index(log_.stable());
  leader_ = from;
  leader_term_ = term;
  leader_heard_at_ = now;
  election_timeout_ = kElectionTimeout;
  after_step(now);
  raft_->set_follower_timeout(timeout_under(from));
  return true;
}

Duration RaftAdapter::timeout_under(NodeIndex leader) const {
  // Unsigned differences wrap, so the order starts just after the leader.
  const auto is_ahead = [&](NodeIndex voter) {
    return voter != leader && voter - leader < messenger_.self() - leader;
  };
  const wire::MemberList members = log_.members(log_.last_index());
  const auto turn =
      std::ranges::count_if(members.voters(), is_ahead) + (loading_ ? members.voters_size() - 1 : 0);
  return kFirstCampaignsAfter + kNextCampaignsAfter * turn;
}

bool RaftAdapter::learn_stable(Position stable) {
  announced_stable_ = std::max(announced_stable_, stable.index);
  diverged_ |= log_.contradicts(stable);
  if (log_.holds(stable)) log_.advance_stable(stable.index);
  return !diverged_;
}

bool RaftAdapter::hear_follower(Instant now, NodeIndex from, Term term) {
  receive(now, from, append_result(term, 0));
  return is_leader() && term == log_.term();
}

void RaftAdapter::receive_append(Instant now, NodeIndex from, const Message& message) {
  const wire::RaftAppend& append = message.append();
  if (!is_well_formed(append) || !hear_leader(now, from, append.term())) return;
  announced_stable_ = std::max(announced_stable_, append.stable());
  append_term_ = append.term();
  append_serial_ = append.serial();
  if (contradicts_stable_entry(log_, append)) {
    diverged_ = true;
    return;
  }
  // libraft would append these at the end of the log, or send the leader further and further back.
  if (append.previous().index() < log_.snapshot().index) {
    acknowledge(from, log_.snapshot().index);
    return;
  }
  const bool fits = log_.holds(position_of(append.previous()));
  const auto newest_members = [&] { return position_of(log_.members_entry(log_.last_index()).position()); };
  const Position members_before = newest_members();
  raft_->receive(now, from, message);
  if (fits) log_.advance_stable(std::min(append.stable(), append.previous().index() + append.entries_size()));

  // libraft files a member list under the first index of its append, and rolls back to the wrong list.
  if (newest_members() != members_before) {
    after_step(now);
    restart(now);
  }
}

void RaftAdapter::take_stable(Instant now, const wire::RaftAppend& append) {
  Position position = position_of(append.previous());
  if (in_state(State::kLeader) || append.term() > kMaxCounter || !is_well_formed(append) ||
      !log_.holds(position) || contradicts_stable_entry(log_, append)) {
    return;
  }
  Index held = position.index;
  std::vector<Entry> missing;
  for (const auto& entry : append.entries()) {
    position = {entry.term(), position.index + 1};
    if (missing.empty() && log_.holds(position)) {
      held = position.index;
    } else {
      missing.push_back({entry.term(), static_cast<EntryKind>(entry.kind()), make_blob(entry.data())});
    }
  }
  const bool replaces = !missing.empty();
  // A newer log may be that of a recovery which has given the sender's entries up.
  if (replaces && log_.last() >= Position{append.term(), append.stable()}) return;
  if (replaces) log_.replace(held + 1, std::move(missing));
  if (position.term > log_.term()) log_.set_vote(position.term, 0);
  log_.advance_stable(position.index);
  if (replaces && raft_) restart(now);
}

void RaftAdapter::acknowledge(NodeIndex leader, Index index) {
  const Index stored = std::max(log_.durable_index(), log_.snapshot().index);
  send(leader, append_result(log_.term(), std::min(index, stored)));
}

void RaftAdapter::receive_append_result(Instant now, NodeIndex from, Message message) {
  wire::RaftAppendResult& result = *message.mutable_append_result();
  if (!in_state(State::kLeader) || result.term() > kMaxCounter) return;
  appends_.hear(now, from);

  // A late refusal would set libraft's next index at or below the match index.
  const Index match = raft_->match_index(from);
  if (result.rejected() > match) {
    result.set_last_index(std::max(result.last_index(), match));
  } else if (result.rejected() != 0) {
    message = append_result(result.term(), 0);
  }
  raft_->receive(now, from, message);
}

void RaftAdapter::receive_vote(Instant now, NodeIndex from, Message message) {
  wire::RaftVote& vote = *message.mutable_vote();
  if (position_of(vote.last()) < min_log_ || vote.term() > kMaxCounter) return;

  // libraft stays loyal until its own timer runs out, so a failover would wait for the slowest follower.
  if (!in_state(State::kLeader)) {
    const bool loyal = leader_term_ == log_.term() && now < leader_heard_at_ + kLeaderStickiness;
    if (loyal && !vote.disrupt_leader()) return;
    vote.set_disrupt_leader(true);
  }
  if (vote.pre_vote()) yield_to_better(now, from, position_of(vote.last()));
  const bool repeated = vote.term() == log_.term() && log_.voted_for() == LibRaft::raft_id_of(from);
  if (repeated && log_.awaiting_sync() && log_.disk_status().ok()) {
    Message notice;
    notice.mutable_vote_result()->set_term(log_.term());
    notice.mutable_vote_result()->set_syncing(true);
    messenger_.to_replica(from, std::move(notice));
  }
  // libraft refuses to vote until it has read its own promotion, which may take this very vote.
  raft_->receive_as_voter(now, from, message);
}

// On slow links everybody wins the pre-vote at once, and then splits the vote. So one that has lost a vote
// lets a better rival go first. That rival may be deaf, so the wait is bounded in each term.
void RaftAdapter::yield_to_better(Instant now, NodeIndex rival, Position last) {
  const bool better = last > log_.last() || (last == log_.last() && rival < messenger_.self());
  if (!better || election_timeout_ == kElectionTimeout) return;
  if (std::exchange(yielded_in_, log_.term()) != log_.term()) yielded_at_ = now;
  yield_until_ = std::min(yielded_at_ + 2 * election_timeout_, now + 3 * kElectionTimeout);
}

void RaftAdapter::receive_vote_result(Instant now, NodeIndex from, const Message& message) {
  const wire::RaftVoteResult& result = message.vote_result();
  // In any other state libraft reads the candidate's part of a union, and may take a pre-vote's term.
  if (!is_candidate() || result.term() >= kMaxCounter) return;
  if (result.syncing()) {
    if (in_state(State::kCandidate) && result.term() == log_.term() && refused_in_ != log_.term())
      raft_->restart_election_timer(now);
    return;
  }
  // It may answer an earlier process, which asked in this term with a log that it never synced.
  if (result.granted() && log_.last() < position_of(result.least_log())) return;
  if (result.pre_vote() && result.granted() && now < yield_until_) return;
  // The vote may be split, so the other answers get only the plain timeout more.
  const bool refused = !result.pre_vote() && !result.granted() && result.term() == log_.term();
  if (in_state(State::kCandidate) && refused && std::exchange(refused_in_, log_.term()) != log_.term()) {
    raft_->restart_election_timer(now);
  }
  raft_->receive(now, from, message);
}

void RaftAdapter::append(Instant now, EntryKind kind, std::string data) {
  raft_->submit(now, {log_.term(), kind, make_blob(std::move(data))});
  after_step(now);
}

void RaftAdapter::adopt_snapshot(Instant now, const wire::SnapshotHeader& header) {
  log_.adopt_snapshot(header);
  if (!raft_) return;
  // libraft cannot drop entries that it does not have, or has not been told are stored.
  const Index first = log_.first_index();
  if (first <= log_.snapshot().index && first <= raft_->stored_index() + 1) {
    raft_->snapshot_taken(now);
  } else {
    restart(now);
  }
}

void RaftAdapter::adopt_unsaved_snapshot(Instant now, const wire::SnapshotHeader& header) {
  log_.adopt_unsaved_snapshot(header);
  if (raft_) restart(now);
}

void RaftAdapter::tick(Instant now) {
  if (!raft_) return;
  if (was_awaiting_sync_ && !log_.awaiting_sync()) {
    // Time spent on this replica's disk says nothing about the others.
    raft_->restart_election_timer(now);
    // The candidate that has its vote must sync too, and its disk may be as slow.
    if (has_voted_for_another() && leader_term_ != log_.term() && now - sync_began_ > kElectionTimeout)
      raft_->set_follower_timeout(std::min(2 * (now - sync_began_), kLongestElectionTimeout));
    asked_at_ = now;
    for (auto& [to, message] : std::exchange(held_, {})) messenger_.to_replica(to, std::move(message));
  }
  if (log_.durable_index() > raft_->stored_index()) raft_->persisted(now, log_.durable_index());

  if (now >= repeat_deadline()) {
    asked_at_ = now;
    for (const auto& [to, request] : vote_requests_) send(to, request);
  }
  if (now >= timer_deadline()) {
    // After a stall of this process, the followers' answers may still be waiting in the socket.
    if (in_state(State::kLeader) && now > timer_deadline() + kResendAfter) raft_->restart_election_timer(now);
    if (in_state(State::kCandidate)) {
      // libraft would go on raising its term without a pre-vote, and depose the leader on its return.
      raft_->return_to_pre_vote();
      election_timeout_ = std::min(election_timeout_ * 3 / 2, kLongestElectionTimeout);
    }
    timed_out_at_ = now;
    if (in_state(State::kFollower) && is_sole_voter()) {
      campaign(now);
    } else {
      const std::optional<NodeIndex> heir = best_follower();
      raft_->time_out(now);
      // A leader that hears no majority may still be heard, and its heartbeats have kept the others from
      // campaigning.
      if (heir && !in_state(State::kLeader)) send_timeout_now(*heir);
    }
  }
  after_step(now);
}

std::optional<NodeIndex> RaftAdapter::best_follower() const {
  std::optional<NodeIndex> best;
  if (!in_state(State::kLeader)) return best;
  const wire::MemberList members = log_.members(log_.last_index());
  for (const NodeIndex voter : members.voters()) {
    if (voter != messenger_.self() && (!best || match_index(voter) > match_index(*best))) best = voter;
  }
  return best;
}

void RaftAdapter::send_timeout_now(NodeIndex follower) {
  Message message;
  message.mutable_timeout_now()->set_term(log_.term());
  set_position(message.mutable_timeout_now()->mutable_last(), log_.last());
  send(follower, std::move(message));
}

Instant RaftAdapter::timer_deadline() const {
  const bool runs = !log_.awaiting_sync() && (is_leader() || may_campaign());
  return runs ? std::max({raft_->deadline(), timed_out_at_ + 1ms, is_leader() ? kLongAgo : aside_until_})
              : kNever;
}

// libraft asks for each vote once.
Instant RaftAdapter::repeat_deadline() const {
  return in_state(State::kCandidate) && !log_.awaiting_sync() ? asked_at_ + kResendAfter : kNever;
}

Instant RaftAdapter::next_deadline() const {
  if (!raft_) return kNever;
  const bool disk_has_news =
      (was_awaiting_sync_ && !log_.awaiting_sync()) || log_.durable_index() > raft_->stored_index();
  return disk_has_news ? kLongAgo : std::min(timer_deadline(), repeat_deadline());
}

void RaftAdapter::after_step(Instant now) {
  const bool leads = in_state(State::kLeader);
  if (leads) election_timeout_ = kElectionTimeout;
  const bool campaigns = in_state(State::kCandidate);
  if (!campaigns) vote_requests_.clear();
  const Duration patience = campaigns && refused_in_ != log_.term() ? election_timeout_ : kElectionTimeout;
  raft_->set_election_timeout(leads ? kContactTimeout : patience);
  was_awaiting_sync_ = log_.awaiting_sync() || !held_.empty();
  sync_began_ = was_awaiting_sync_ ? std::min(sync_began_, now) : kNever;

  for (RaftOutput::Send& out : raft_->take_output().sends) {
    if (out.message.has_append()) appends_.fill(now, out);
    if (campaigns && out.message.has_vote()) {
      vote_requests_.emplace_back(out.to, out.message);
      asked_at_ = now;
      // Unless they hear of it while this replica syncs, the others campaign too. It leads only once synced.
      messenger_.to_replica(out.to, std::move(out.message));
      continue;
    }
    if (out.message.has_vote_result()) {
      // A refused pre-vote echoes the candidate's term, which then never learns that it is behind.
      wire::RaftVoteResult& result = *out.message.mutable_vote_result();
      result.set_term(std::max(result.term(), log_.term()));
      set_position(result.mutable_least_log(), std::max(log_.last(), min_log_));
    }
    send(out.to, std::move(out.message));
  }
}

void RaftAdapter::send(NodeIndex to, Message message) {
  if (!log_.awaiting_sync()) {
    messenger_.to_replica(to, std::move(message));
  } else if (held_.size() < kMaxHeldMessages) {
    held_.emplace_back(to, std::move(message));
    was_awaiting_sync_ = true;
  }
}

bool RaftAdapter::is_sole_voter() const {
  const wire::MemberList members = log_.members(log_.last_index());
  return members.voters_size() == 1 && members.voters(0) == messenger_.self();
}

bool RaftAdapter::has_voted_for_another() const {
  return in_state(State::kFollower) && log_.voted_for() != 0 &&
         log_.voted_for() != LibRaft::raft_id_of(messenger_.self());
}

bool RaftAdapter::is_leader() const { return in_state(State::kLeader) && !log_.awaiting_sync(); }

bool RaftAdapter::is_candidate() const {
  return in_state(State::kPreCandidate) || in_state(State::kCandidate);
}

bool RaftAdapter::can_lead() const { return has_min_log() && !retired_ && log_.disk_status().ok(); }

std::optional<NodeIndex> RaftAdapter::leader(Instant now) const {
  if (is_leader()) return messenger_.self();
  const bool known =
      in_state(State::kFollower) && leader_term_ == log_.term() && now < leader_heard_at_ + kContactTimeout;
  return known ? std::optional(leader_) : std::nullopt;
}

}  // namespace tidegate::consensus
