#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "lease/election/silence_prover.h"
#include "lease/election/token_debt.h"
#include "lease/quorum.h"
#include "lease/roster.h"
#include "lease/sender.h"
#include "lease/stamper.h"
#include "lease/terms.h"
#include "lease/voter/version_bound.h"

namespace tidegate::lease {

// Wins and keeps the OwnerLease by roll calls to every replica.
class Proposer {
 public:
  Proposer(NodeId self, const Roster& roster, const Stamper& stamper, std::uint64_t seed, Outbox& outbox)
      : self_(self), roster_(roster), stamper_(stamper), random_(seed), calls_(outbox) {}

  void set_quorum(const Quorum& quorum);

  // Gives up any owner lease, and stands with a ballot above `highest` and above all that it has seen.
  void stand(Instant now, Ballot highest);
  void resign();

  // What its roll calls say of this replica.
  struct Profile {
    std::uint64_t version = 0;
    std::uint32_t placement = 0;
    bool leaving = false;
  };
  void set_profile(const Profile& profile) { profile_ = profile; }
  void call_soon(Instant now);

  // Call it before resign() if this replica will not stand again, so that the others need not wait for it.
  void take_leave(Instant now);

  [[nodiscard]] Ballot ballot() const { return ballot_; }  // Zero unless it stands.
  [[nodiscard]] Ballot highest() const { return highest_; }

  // No majority has confirmed its ballot for an owner lease's length.
  [[nodiscard]] bool has_lapsed(Instant now) const;

  void on_reply(Instant now, NodeId from, const wire::RollCallReply& reply);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_call_; }

  [[nodiscard]] const OwnerLease& owner_lease() const { return owner_lease_; }

  // The owner lease, if it has changed since the last call. It lists only the proofs that are new since then.
  [[nodiscard]] std::optional<OwnerLease> take_change();

  // A pool has needed so long a debt. The owner lease allows it once a majority knows.
  void need_token_debt(Instant now, Duration debt);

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
  std::mt19937_64 random_;
  Sender calls_;
  Quorum quorum_;

  Profile profile_;
  Ballot ballot_ = 0;
  Instant stood_at_ = kLongAgo;
  Ballot highest_ = 0;  // That it has used, or been told of in a reply.
  std::vector<VoterState> voter_states_;
  bool seconded_ = false;  // Another replica has promised `ballot_`, or there is no other.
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
  Instant next_call_ = kNever;
};

}  // namespace tidegate::lease
