#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/region.h"
#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// The servers that have said that they stop in order, which stay witnesses for a while. Otherwise the list
// would follow a fleet that shuts down to its last few servers, without which it could not start again.
class RestingServers {
 public:
  void add(Instant now, NodeIndex server);
  void remove(NodeIndex server) { since_.erase(server); }  // It has started again.
  [[nodiscard]] bool contains(Instant now, NodeIndex server) const;

 private:
  std::map<NodeIndex, Instant> since_;
};

// One leader's dealings with the servers that witness its log.
//
// The witnesses are the servers that have been answering, named in the log so that a gate can find them. So
// servers may die in any number, as long as the set can follow: while every replica is up, or half of the old
// set is. The set changes by way of an entry that names both lists.
class WitnessPanel {
 public:
  WitnessPanel(Instant now, const Log& log, Messenger& messenger);

  // `next_round` is the leader's next round of heartbeats.
  void on_testimony(Instant now, NodeIndex server, const wire::Testimony& testimony,
                    std::uint64_t next_round);

  // `committed` is of this term. From `needed_at` on, the replicas alone are too slow to make it stable.
  void tick(Instant now, const Region& region, Index committed, Instant needed_at,
            std::uint64_t confirmed_round);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

  // The highest index that enough witnesses know of.
  [[nodiscard]] Index witnessed() const;
  [[nodiscard]] bool has_quorum(Instant now) const;

  // The servers that know of a stable entry which this log lacks, or none unless they prove a loss. One that
  // was told while it ran does. A disk may have been in another early region, so it takes most of those.
  [[nodiscard]] std::set<NodeIndex> witnesses_of_loss() const;

  // The entry to append next, if the set should change. Call only while the newest one is stable.
  [[nodiscard]] std::optional<wire::WitnessSet> next_set(Instant now, const Region& region,
                                                         const RestingServers& resting) const;

 private:
  struct Server {
    Instant answered_at = kLongAgo;  // As an informed witness.
    Index witnessed = 0;
    Position set_position;
    std::uint64_t uninformed = 0;
    std::uint64_t inform_after_round = 0;
    bool agrees = false;  // Its stable mark is no sign of a loss, and so may be replaced.
  };

  void find_last_saved();
  [[nodiscard]] Position last_change(Index committed);
  void check_stable(NodeIndex server, const wire::Testimony& testimony);
  void claim(NodeIndex index, Index committed, std::uint64_t confirmed_round);
  void claim_from_set(Instant now, Index committed, std::uint64_t confirmed_round);
  [[nodiscard]] bool is_alive(Instant now, NodeIndex index) const;
  [[nodiscard]] Index witnessed_by(NodeIndex index) const;

  const Log& log_;
  Messenger& messenger_;
  Instant started_at_;
  std::map<NodeIndex, Server> servers_;
  wire::SavedChange last_saved_;
  Position last_change_;  // Up to `looked_through_`.
  Index looked_through_ = 0;
  std::set<NodeIndex> ahead_;
  bool loss_is_proved_ = false;

  wire::ListEntry set_entry_;  // The newest that is committed.
  wire::WitnessSet set_;

  Duration poll_every_{};
  Instant poll_at_;
  Instant claimed_at_ = kLongAgo;
  Index claimed_ = 0;
  bool informs_due_ = false;
  Instant deadline_ = kNever;
};

}  // namespace tidegate::consensus
