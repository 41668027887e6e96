#pragma once

#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "consensus/raft/appends.h"
#include "consensus/raft/libraft.h"
#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// A replica that knows of no leader campaigns after between one and two of these.
inline constexpr Duration kElectionTimeout = 100ms;

// The restart gate's fences are the multiples of this, above the first, in which a region is founded.
inline constexpr Term kEpoch = 10'000;

// Elections and replication: libraft, with every workaround for its faults, and with no vote, append or
// acknowledgement leaving before the term and vote behind it are on disk.
//
// libraft keeps only the terms of entries, so starting it afresh from the Log is cheap. That is how a
// follower takes in a snapshot, a member list or a term, in place of libraft's own code for those.
class RaftAdapter {
 public:
  RaftAdapter(std::uint64_t seed, Log& log, Messenger& messenger);

  // Takes part in Raft from now on, but neither campaigns with nor votes for a log behind `min_log`.
  void join(Instant now, Position min_log);
  [[nodiscard]] bool joined() const { return raft_.has_value(); }
  [[nodiscard]] bool has_min_log() const { return raft_ && log_.last() >= min_log_; }

  // Gives up the vote in `term` and all before it. A leader that this deposes campaigns again as soon as it
  // may.
  void abstain_through(Instant now, Term term);

  // Whether the present term is a fence that a later gate might not see. That gate could choose it again, or
  // a lower one, so nobody campaigns from it until it is confirmed.
  [[nodiscard]] bool has_unconfirmed_fence() const;
  void confirm_fence(Instant now);

  void stop_campaigning() { retired_ = true; }

  // While its state is still loading, a replica could not do a leader's other work. It campaigns last.
  void set_loading(bool loading) { loading_ = loading; }

  // Takes appends, votes, their results and orders to campaign.
  void receive(Instant now, NodeIndex from, const Message& message);

  // Word from a leader, or from a follower, by other messages. False unless `term` is, or now becomes, ours.
  bool hear_leader(Instant now, NodeIndex from, Term term);
  bool hear_follower(Instant now, NodeIndex from, Term term);

  // Takes the leader's stable position. False if this replica has diverged().
  bool learn_stable(Position stable);

  // The most that a leader has called stable.
  [[nodiscard]] Index announced_stable() const { return announced_stable_; }

  // Appends travel in order on a stream, which may be slow. Each follower reports the serial of the last that
  // has arrived, so that the leader does not repeat what is still on its way.
  [[nodiscard]] std::uint64_t append_serial() const {
    return append_term_ == log_.term() ? append_serial_ : 0;
  }
  void hear_append_serial(NodeIndex follower, std::uint64_t serial) {
    appends_.hear_serial(follower, serial);
  }

  // Takes entries that another replica knows to be stable, whoever leads. See CatchUpAnswer.
  void take_stable(Instant now, const wire::RaftAppend& append);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // For the leader only.
  void append(Instant now, EntryKind kind, std::string data);
  void campaign_again(Instant now);
  void send_timeout_now(NodeIndex follower);

  // Stops leading, and leaves it to the followers to notice.
  void step_down(Instant now) { restart(now); }

  // The same, and leaves the election to them, though its own log is the longest.
  void stand_aside(Instant now);

  [[nodiscard]] Index commit_index() const { return raft_->commit_index(); }
  [[nodiscard]] Index match_index(NodeIndex replica) const { return raft_->match_index(replica); }

  // Call these in place of the Log's.
  void adopt_snapshot(Instant now, const wire::SnapshotHeader& header);
  void adopt_unsaved_snapshot(Instant now, const wire::SnapshotHeader& header);

  // Tells the leader that this replica needs no snapshot at `index`.
  void acknowledge(NodeIndex leader, Index index);

  [[nodiscard]] bool is_leader() const;
  [[nodiscard]] bool is_candidate() const;
  [[nodiscard]] bool can_lead() const;
  [[nodiscard]] std::optional<NodeIndex> leader(Instant now) const;

  // A leader's log has contradicted a stable entry.
  [[nodiscard]] bool diverged() const { return diverged_; }

 private:
  void restart(Instant now);
  void campaign(Instant now);
  void receive_append(Instant now, NodeIndex from, const Message& message);
  void receive_append_result(Instant now, NodeIndex from, Message message);
  void receive_vote(Instant now, NodeIndex from, Message message);
  void yield_to_better(Instant now, NodeIndex rival, Position last);
  void receive_vote_result(Instant now, NodeIndex from, const Message& message);
  void after_step(Instant now);
  void send(NodeIndex to, Message message);
  [[nodiscard]] bool in_state(LibRaft::State state) const { return raft_ && raft_->state() == state; }
  [[nodiscard]] bool may_campaign() const { return can_lead() && !has_unconfirmed_fence(); }
  [[nodiscard]] bool is_sole_voter() const;
  [[nodiscard]] bool has_voted_for_another() const;
  [[nodiscard]] std::optional<NodeIndex> best_follower() const;
  [[nodiscard]] Duration timeout_under(NodeIndex leader) const;
  [[nodiscard]] Instant timer_deadline() const;
  [[nodiscard]] Instant repeat_deadline() const;

  Log& log_;
  Messenger& messenger_;
  std::minstd_rand random_;
  std::optional<LibRaft> raft_;
  Position min_log_;
  Term confirmed_fence_ = kEpoch;
  Term deposed_by_ = 0;  // The term whose adoption ended this replica's lead.
  bool retired_ = false;
  bool loading_ = false;
  bool diverged_ = false;

  bool was_awaiting_sync_ = false;
  std::vector<std::pair<NodeIndex, Message>> held_;  // Until the log is synced.

  NodeIndex leader_ = 0;
  Term leader_term_ = 0;
  Instant leader_heard_at_ = kLongAgo;
  Index announced_stable_ = 0;
  Term append_term_ = 0;
  std::uint64_t append_serial_ = 0;

  // Of a candidate that is past the pre-vote.
  std::vector<std::pair<NodeIndex, Message>> vote_requests_;
  Term refused_in_ = 0;
  Instant asked_at_ = kLongAgo;
  Duration election_timeout_ = kElectionTimeout;
  Instant sync_began_ = kNever;

  Term yielded_in_ = 0;
  Instant yielded_at_ = kLongAgo;
  Instant yield_until_ = kLongAgo;

  Instant timed_out_at_ = kLongAgo;
  Instant aside_until_ = kLongAgo;
  AppendFiller appends_;
};

}  // namespace tidegate::consensus
