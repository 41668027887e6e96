#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "consensus/old_disks/witness_panel.h"
#include "consensus/raft/command_queue.h"
#include "consensus/raft/log.h"
#include "consensus/raft/raft_adapter.h"
#include "consensus/routing/detours.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// What a leader does beyond Raft, for one term: it appends commands, decides what is stable, confirms reads,
// and changes the lists of members and witnesses. Any call may end the term, so check raft.is_leader() after
// it.
//
// A stable entry is *evident* once every voter knows that it is stable, or half of the witnesses know of it.
// Any one running voter can then find it without a leader. It is *settled*, and may be acknowledged, once a
// majority knows that it is evident.
class Leadership {
 public:
  // With `trust_disk`, replicas that are out of touch do not hold changes up, witnesses or not.
  Leadership(Instant now, bool trust_disk, Log& log, RaftAdapter& raft, Messenger& messenger,
             Detours& detours, const RestingServers& resting);

  void receive(Instant now, NodeId from, const Message& message);

  // A follower whose snapshot is arriving is not starved, though its log stands still.
  void note_snapshot_pull(Instant now, NodeIndex from, const wire::SnapshotPull& pull);

  // `region` is that of the applied state. Lists change only while that state is `current`.
  void tick(Instant now, const Region& region, bool current, bool may_promote);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

  // The first command that is not known to be stable is, since some node has applied it. That is this log's
  // command if nobody has led since, which the next round of heartbeats shows.
  void note_next_command_is_stable();

  // Stops appending for a moment, and tells the best follower to campaign.
  void transfer_leadership(Instant now, const char* reason);

  // In words for an operator, once this term's leadership is over.
  [[nodiscard]] const char* why_it_ended(Instant now) const;

  // Hands over, and says so, once a follower has been well placed for a while and this replica has not.
  [[nodiscard]] bool watch_placement(Instant now, bool well_placed);

  // What a majority of the voters knows to be evident, once `replica` knows as much as the leader.
  [[nodiscard]] Index settled_for(NodeIndex replica) const;

  [[nodiscard]] Term term() const { return term_; }
  [[nodiscard]] std::set<NodeIndex> healthy(Instant now) const;

  // The voters are those that the region wants, for good.
  [[nodiscard]] bool has_voters_of(const Region& region) const;

  // An entry has long waited for a majority to store it.
  [[nodiscard]] bool lacks_disks(Instant now) const;

  // Committed entries cannot become stable, for want of both a replica and the witnesses.
  [[nodiscard]] bool lacks_witnesses(Instant now) const;

  [[nodiscard]] std::set<NodeIndex> witnesses_of_loss() const { return panel_.witnesses_of_loss(); }

 private:
  struct Follower {
    Instant heard_at = kLongAgo;
    std::uint64_t round = 0;
    std::uint64_t acks = 0;  // Since the links were last judged.
    bool can_lead = false;
    bool well_placed = false;
    Index stable = 0;
    Index evident = 0;
    Position acknowledged;
    Position last;                     // Of its log, synced or not.
    std::uint64_t pulled = 0;          // Bytes of a snapshot.
    Instant last_moved_at = kLongAgo;  // Either of those.
    Index goal = 0;                    // The end of the log when it last reached its goal.
    Instant reached_goal_at = kLongAgo;
  };
  struct Read {
    std::uint64_t round = 0;
    NodeIndex asker = 0;
    wire::ReadAnswer answer;
  };

  void on_heartbeat_ack(Instant now, NodeIndex from, const wire::RaftHeartbeatAck& ack);
  void on_read_ask(NodeIndex from, const wire::ReadAsk& ask);
  void refresh_followers(Instant now);
  void append_commands(Instant now);
  void advance_stable(Instant now);
  void advance_evident(Instant now);
  void answer_reads();
  void heartbeat(Instant now);
  void reconfigure(Instant now, const Region& region, bool may_promote);
  void watch_disk(Instant now);
  void watch_links(Instant now);
  void watch_detours(Instant now);
  void watch_appends(Instant now);
  void prompt_transferee(Instant now);

  [[nodiscard]] Instant witnesses_needed_at(Instant now);
  template <typename Value>
  [[nodiscard]] std::uint64_t reached_by_majority(Value value) const;
  [[nodiscard]] std::optional<NodeIndex> transferee(Instant now, bool Follower::* fit) const;
  [[nodiscard]] std::uint64_t confirmed_round() const;
  [[nodiscard]] Index stored_by(NodeIndex replica) const;
  [[nodiscard]] bool in_touch(Instant now, NodeIndex replica) const;
  [[nodiscard]] bool is_excused(Instant now, NodeIndex voter) const;
  [[nodiscard]] bool all_in_touch(Instant now) const;

  bool trust_disk_;
  Log& log_;
  RaftAdapter& raft_;
  Messenger& messenger_;
  Detours& detours_;
  const RestingServers& resting_;
  Term term_;
  Instant started_at_;
  Index first_own_index_;
  Index inherited_command_ = 0;  // The last command of earlier terms, which a replica may have applied.

  wire::MemberList members_;
  std::map<NodeIndex, Follower> followers_;
  CommandQueue commands_;
  std::deque<Read> reads_;
  WitnessPanel panel_;
  bool has_new_testimony_ = false;
  Index witnessed_ = 0;
  Index evident_ = 0;
  Index applied_elsewhere_ = 0;  // An inherited command, and the round that is to confirm it.
  std::uint64_t applied_elsewhere_round_ = 0;

  std::uint64_t round_ = 0;
  Instant heartbeat_at_;
  std::uint64_t judged_round_ = 0;
  Instant judged_at_;
  Index announced_stable_ = 0;
  Index announced_evident_ = 0;
  Index announced_settled_ = 0;
  Index awaited_commit_ = 0;
  Instant awaited_since_ = kNever;
  Instant outrun_since_ = kNever;  // By the followers' disks.
  Index uncommitted_ = 0;          // The first entry that waits for a majority, and since when.
  Instant uncommitted_since_ = kNever;
  Instant reconfigure_at_;
  bool draining_ = false;  // No commands are appended, because the member list is about to change.
  Instant transferring_until_ = kLongAgo;
  const char* transfer_reason_ = "";
  Instant well_placed_at_ = kLongAgo;
  Instant make_way_at_ = kNever;
  Instant prompt_at_ = kLongAgo;
  Instant deadline_ = kLongAgo;
};

}  // namespace tidegate::consensus
