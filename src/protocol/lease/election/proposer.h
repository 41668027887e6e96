#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "lease/election/owner_watch.h"
#include "lease/election/silence_prover.h"
#include "lease/election/token_debt.h"
#include "lease/quorum.h"
#include "lease/roster.h"
#include "lease/sender.h"
#include "lease/stamper.h"
#include "lease/terms.h"
#include "lease/voter/version_bound.h"

namespace tidegate::lease {

// Wins and keeps the OwnerLease of one ballot, by roll calls to every replica.
class Proposer {
 public:
  // What roll calls say of this replica.
  struct Profile {
    std::uint64_t version = 0;
    Placement placement = 0;
    bool leaving = false;
  };

  // What all of a replica's proposers share.
  struct Context {
    NodeId self;
    const Roster& roster;
    const Quorum& quorum;
    const Profile& profile;
    const Stamper& stamper;
    Outbox& outbox;
  };

  Proposer(Instant now, const Context& context, Ballot ballot, ShardSet shards);

  void set_quorum(const Quorum& quorum);
  void drop(ShardSet shards) { owner_lease_.shards &= ~shards; }

  // Call it again and again. Until the offer `is_due`, it only gives the pools notice.
  void plan_offer(Instant now, const Offer& offer, bool is_due);
  void note_inherited(Instant now) { inherited_at_ = now; }  // Its shards were offered to it.
  [[nodiscard]] ShardSet in_use(Instant now) const;  // Its shards whose pools have lent in the last second.
  // Whether their pools have repaid their debts, or have had long enough.
  [[nodiscard]] bool may_move(Instant now, ShardSet shards) const;
  void call_soon(Instant now);

  // Call it before dropping all, if this replica will not stand again, so that the others need not wait.
  void take_leave(Instant now);

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] ShardSet shards() const { return owner_lease_.shards; }

  // No majority has confirmed its ballot for an owner lease's length.
  [[nodiscard]] bool has_lapsed(Instant now) const;

  void on_reply(Instant now, NodeId from, const wire::RollCallReply& reply);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_call_; }

  [[nodiscard]] const OwnerLease& owner_lease() const { return owner_lease_; }

  // The owner lease, if it has changed since the last call. It lists only the proofs that are new since then.
  [[nodiscard]] std::optional<OwnerLease> take_change();

  // A pool has needed so long a debt. The owner lease allows it once a majority knows.
  void need_token_debt(Instant now, Duration debt, ShardSet in_shards);

  // The servers whose lease or short lease has been proved over since the last call.
  [[nodiscard]] std::vector<std::uint16_t> take_lapsed() { return std::exchange(lapsed_, {}); }

 private:
  struct VoterState {
    Instant confirmed = kLongAgo;  // When the newest roll call that it confirmed was sent.
    Instant heard = kLongAgo;
    std::uint64_t echo = 0;
  };

  void call(Instant now, std::size_t seat);
  [[nodiscard]] Instant confirmed_by_majority() const;
  void extend_owner_lease(Instant now);
  void follow_token_debt();
  void hear_silences(Instant now, std::size_t seat, Instant asked, const wire::RollCallReply& reply);
  void record(const Silence& silence, std::vector<Silence>& silences, std::vector<Silence>& untold);

  NodeId self_;
  const Roster& roster_;
  const Stamper& stamper_;
  const Profile& profile_;
  Sender calls_;
  Quorum quorum_;

  Ballot ballot_;
  Instant stood_at_;
  Instant inherited_at_ = kLongAgo;
  Offer offer_;
  Instant offer_planned_at_ = kNever;
  std::array<Instant, kMaxShards> lent_at_;       // When a pool last lent under this ballot,
  std::array<Instant, kMaxShards> long_debt_at_;  // and last needed more than the shortest limit.
  bool leaving_ = false;
  std::vector<VoterState> voter_states_;
  bool seconded_;          // Another replica has promised `ballot_`, or there is no other.
  Duration round_trip_{};  // Of the last roll call that a majority confirmed.
  VersionBound bound_;
  SilenceProver prover_;
  SilenceProver short_prover_{0s};
  OwnerLease owner_lease_;  // Its silences are sorted by server.
  bool changed_ = false;
  std::vector<Silence> untold_silences_;
  std::vector<Silence> untold_short_silences_;
  DebtDeclarer token_debt_;
  std::vector<std::uint16_t> lapsed_;

  Instant last_call_ = kLongAgo;
  Instant next_call_;
};

}  // namespace tidegate::lease
