#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>

#include "lease/election/owner_watch.h"
#include "lease/peak.h"
#include "lease/quorum.h"
#include "lease/sender.h"
#include "lease/stamper.h"

namespace tidegate::lease {

// Decides when this replica stands for owner. It first asks the others for a pre-vote, as in Raft, because a
// ballot unseats the owner as soon as one server hears of it. A replica gives its support if it has lost the
// owner too, or if the candidate is much better placed. Ballots keep two owners safe, so a wrong decision
// here only costs time.
class Election {
 public:
  // What this replica brings to an election.
  struct Fitness {
    bool eligible = false;
    Placement placement = 0;
    std::uint64_t roster_version = 0;
    int turn = 0;  // How many replicas should be given the chance first.
    bool has_stragglers = false;
  };

  Election(NodeId self, const Quorum& quorum, const OwnerWatch& watch, const Stamper& stamper, Outbox& outbox)
      : self_(self),
        quorum_(quorum),
        watch_(watch),
        stamper_(stamper),
        pre_votes_(outbox),
        supports_(outbox) {}

  void tick(Instant now, const Fitness& fitness);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

  void note_placement(Instant now, NodeId replica, Placement placement);
  void on_pre_vote(Instant now, NodeId from, const wire::PreVote& pre_vote, Ballot promised);
  void on_support(Instant now, NodeId from, const wire::Support& support);

  // Once a majority supports it: the ballot to stand above, and why it stands, in words for an operator.
  struct Win {
    Ballot highest = 0;
    std::string reason;
    bool is_challenge = false;  // The office was not vacant.
  };
  [[nodiscard]] std::optional<Win> take_win(Instant now);

 private:
  enum class Cause : std::uint8_t { kNone, kOwnBallot, kVacancy, kPlacement };

  [[nodiscard]] Cause find_cause(Instant now);
  [[nodiscard]] bool is_far_better(Placement placement) const { return 2 * watch_.placement() < placement; }
  [[nodiscard]] bool is_worth_a_takeover(Instant now, NodeId candidate, Placement placement) const;
  [[nodiscard]] std::string explain(Instant now) const;

  NodeId self_;
  const Quorum& quorum_;
  const OwnerWatch& watch_;
  const Stamper& stamper_;
  Sender pre_votes_;
  Sender supports_;

  Fitness fitness_;
  Cause cause_ = Cause::kNone;
  Instant deadline_ = kNever;
  Instant next_pre_vote_ = kLongAgo;
  absl::btree_map<NodeId, Instant> supported_at_;
  Ballot ballot_ = 0;  // The one that that support is against.
  Instant ballot_since_ = kLongAgo;
  Ballot highest_ = 0;
  absl::btree_map<NodeId, Instant> leads_;  // Since when each has outdone the owner, if it does.

  Instant eligible_since_ = kNever;
  Instant outdoing_since_ = kNever;
  Instant next_challenge_ = kLongAgo;
  Peak challenge_gap_{60s};
};

}  // namespace tidegate::lease
