#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lease/election/lineup.h"
#include "lease/election/owner_watch.h"
#include "lease/peak.h"
#include "lease/quorum.h"
#include "lease/sender.h"
#include "lease/stamper.h"

namespace tidegate::lease {

// Decides when this replica stands for owner, and of which shards. It first asks the others for a pre-vote,
// as in Raft, because a ballot unseats an owner as soon as one server hears of it. A replica gives its
// support for the shards whose owner it has lost too, that their owner offers, or for which the candidate is
// much better placed. Ballots keep two owners safe, so a wrong decision here only costs time.
class Election {
 public:
  // What this replica brings to an election.
  struct Fitness {
    bool eligible = false;
    Placement placement = 0;
    std::uint64_t roster_version = 0;
    bool has_stragglers = false;
    bool takes_offers_now = false;
    ShardSet own;  // It already stands for these.
  };

  Election(NodeId self, const Quorum& quorum, const OwnerWatch& watch, const Lineup& lineup,
           const Stamper& stamper, Outbox& outbox)
      : self_(self),
        quorum_(quorum),
        watch_(watch),
        lineup_(lineup),
        stamper_(stamper),
        pre_votes_(outbox),
        supports_(outbox) {}

  void tick(Instant now, const Fitness& fitness);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

  // `highest` is the highest ballot that this replica knows of.
  void on_pre_vote(Instant now, NodeId from, const wire::PreVote& pre_vote, Ballot highest);
  void on_support(Instant now, NodeId from, const wire::Support& support);

  // Once a majority supports it for some shards: the ballot to stand above, and why it stands, in words for
  // an operator.
  struct Win {
    ShardSet shards;
    Ballot highest = 0;
    std::string reason;
    bool is_challenge = false;  // An owner is unseated that would have gone on.
    bool is_offered = false;
  };
  [[nodiscard]] std::optional<Win> take_win(Instant now);

 private:
  enum class Cause : std::uint8_t { kOwnBallot, kOffer, kVacated, kSilence, kPlacement };

  struct Wish {
    Ballot against = 0;
    Cause cause = Cause::kSilence;
    ShardSet shards;
  };
  struct Support {
    Instant asked = kLongAgo;
    Instant heard = kLongAgo;
    ShardSet shards;
  };

  void find_wishes(Instant now, const Office& office);
  [[nodiscard]] ShardSet due(Instant now, const Office& office, ShardSet shards, Instant from,
                             Instant not_before = kLongAgo);
  [[nodiscard]] bool is_worth_a_takeover(Instant now, const Office& office, NodeId candidate,
                                         Placement placement) const;
  [[nodiscard]] ShardSet supported(Instant now, const Office& office, ShardSet shards) const;
  [[nodiscard]] std::string explain(Instant now, const Office& office, Cause cause) const;

  NodeId self_;
  const Quorum& quorum_;
  const OwnerWatch& watch_;
  const Lineup& lineup_;
  const Stamper& stamper_;
  Sender pre_votes_;
  Sender supports_;

  Fitness fitness_;
  std::vector<Wish> wishes_;
  ShardSet wanted_;  // All of them together.
  Instant deadline_ = kNever;
  Instant next_pre_vote_ = kLongAgo;
  absl::btree_map<NodeId, Support> support_of_;
  Ballot highest_ = 0;

  Instant eligible_since_ = kNever;
  std::optional<NodeId> challenged_;  // The last owner that it unseated for a better placement, and when.
  Instant challenged_at_ = kLongAgo;
  Instant next_challenge_ = kLongAgo;
  Peak challenge_gap_{60s};
};

}  // namespace tidegate::lease
