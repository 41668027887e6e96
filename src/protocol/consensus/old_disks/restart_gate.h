#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "consensus/old_disks/orderly_stop.h"
#include "consensus/raft/log.h"
#include "consensus/raft/raft_adapter.h"
#include "consensus/replica.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// A starting replica cannot tell whether its disk is old. If it is, the replica has forgotten entries and
// votes that others count on. The gate keeps it out of Raft until it has a term above any that it may have
// voted in, and a *minimum log*: a log position that covers every stable entry it may have held. There are
// two proofs, and the lower minimum log wins.
//
// By replicas: every other voter has told its term and position. Each stable entry is on one of them.
//
// By witnesses: a stable entry is either on every replica, so that any other voter protects it, or known to
// half of the witnesses. A leader that is out of reach could still count this replica's forgotten
// acknowledgements, and its term is unknown. So the gate picks a *fence* far above every term in sight, and
// has first a majority of replicas, then most witnesses, adopt it. What those witnesses then know is the
// minimum log. In that order, no leader below the fence can inform a witness that restarts and forgets it. A
// witness that has restarted speaks from its disk, which may be old too, so it takes more of those.
//
// A fence must lie above every term that has had an election, though it sees only some replicas and
// witnesses. So no election follows a fence until it is *confirmed*: synced by every voter, or by a majority
// and then by most witnesses. Whoever set it may be gone, so each replica that is left at a fence sees to
// that itself.
class RestartGate {
 public:
  RestartGate(Instant now, const ReplicaOptions& options, Log& log, RaftAdapter& raft,
              OrderlyStop& orderly_stop, Messenger& messenger);

  // Answers another replica's gate.
  void on_ask(Instant now, NodeIndex from, const wire::GateAsk& ask);
  void on_answer(Instant now, NodeIndex from, const wire::GateAnswer& answer);
  void on_testimony(Instant now, NodeId from, const wire::Testimony& testimony);

  // A replica that speaks to this one is worth asking, whatever the disk says.
  void note_peer(NodeIndex peer);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return has_questions() ? ask_at_ : kNever; }

  [[nodiscard]] bool passed() const { return passed_; }

  // A majority and most witnesses have its fence, and this log is still short of the minimum log.
  [[nodiscard]] bool waits_behind_fence() const {
    return !passed_ && min_log_ && replicas_fenced_ && witnesses_reached(fence_);
  }

  // Of a majority of the voters, one is on no old disk. So if they have answered, and none with a longer log,
  // this log has what was on every voter at the start. A gate that is passed by witnesses does not show that.
  [[nodiscard]] bool has_heard_majority() const;
  [[nodiscard]] bool knows_longer_log() const;

  // Why the gate is not passed yet. Empty once it is.
  [[nodiscard]] std::string problem() const;

 private:
  struct Peer {
    wire::GateAnswer answer;
    Instant heard_at;
  };
  struct Evidence {
    Term term = 0;
    std::optional<Term> informed_term;  // The highest that it gave as an informed witness.
    Position position;
  };

  [[nodiscard]] wire::GateAnswer describe_self() const;
  void learn(const wire::GateAnswer& answer);
  void learn_witnesses(const wire::ListEntry& entry);
  void ask();
  void judge(Instant now);
  void try_replicas(Instant now);
  [[nodiscard]] bool awaits_latecomers(Instant now);
  void try_witnesses(Instant now);
  void try_confirming(Instant now);
  [[nodiscard]] bool spread_fence(Instant now);
  void join(Instant now, Position min_log);
  void found_region();

  [[nodiscard]] bool has_questions() const { return !passed_ || raft_.has_unconfirmed_fence(); }
  [[nodiscard]] Term highest_term() const;
  [[nodiscard]] Position longest_log() const;  // Of the other voters that have answered.
  [[nodiscard]] Position witnessed_position() const;
  [[nodiscard]] bool has_testified(NodeIndex server, Term term) const;
  [[nodiscard]] bool has_testified_informed(NodeIndex server, Term term) const;
  [[nodiscard]] bool witnesses_reached(Term term) const;
  [[nodiscard]] bool witnesses_agree(Term term) const;
  [[nodiscard]] bool awaits_sponsor() const {
    return orderly_stop_.awaited_sponsor() && !options_.trust_disk;
  }
  [[nodiscard]] std::set<NodeIndex> servers_to_ask() const;
  [[nodiscard]] std::size_t count_replicas(Instant now, Term term) const;
  [[nodiscard]] bool replicas_reached(Instant now, Term term) const;
  [[nodiscard]] bool leader_answered() const;
  [[nodiscard]] std::string hint_at_loss() const;
  [[nodiscard]] std::string silent_witnesses() const;

  const ReplicaOptions& options_;
  Log& log_;
  RaftAdapter& raft_;
  OrderlyStop& orderly_stop_;
  Messenger& messenger_;
  Instant started_at_;
  Instant ask_at_;
  Instant fence_after_;
  Instant latecomers_until_ = kNever;

  // The newest lists that anybody has named.
  std::set<NodeIndex> voters_;
  Position voters_position_;
  wire::WitnessSet witnesses_;
  Position witnesses_position_;

  std::set<NodeIndex> to_ask_;
  std::map<NodeIndex, Peer> peers_;
  std::map<NodeIndex, Evidence> testimonies_;

  Term fence_ = 0;
  bool replicas_fenced_ = false;
  Term confirming_ = 0;  // The fence for which the lists and answers above were gathered, once it has passed.
  std::optional<Position> min_log_;
  bool passed_ = false;  // The log has reached the minimum log.
};

}  // namespace tidegate::consensus
