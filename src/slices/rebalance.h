#pragma once

#include <utility>
#include <vector>

#include "slices/account.h"

namespace tidegate {

// One pass over a cap: measure demand, plan, cut what others need, hand out what is free, and tell the
// servers. Shares and demands are fractions of the cap. Only the ledger decides what may be handed out.
class Account::Rebalance {
 public:
  Rebalance(Account& account, Instant now, const GroupLimits& limits);

  // Returns when to rebalance again if no report comes.
  Instant run(Instant overdrafts_from, std::vector<Stranded>& stranded);

 private:
  // What a claim is to be given.
  struct Outcome {
    Holder* holder = nullptr;  // Null for the token desk.
    Share slice = 0;
    Share overdraft = 0;
    Instant since;
  };

  // ---- Who wants what (rebalance_claims.cpp)
  void gather();
  void gather_desk();
  void discount_shaky();
  [[nodiscard]] Claim claim_of(const Demand& demand, Share held) const;
  [[nodiscard]] Claim claim_of(const Holder& holder) const;
  [[nodiscard]] double desk_rate(double measured);
  void choose_thin_level();
  bool sort_out_thin();
  [[nodiscard]] bool belongs_at_desk(const Holder& holder, double reported) const;

  // ---- Moving shares (rebalance.cpp)
  void cut(double reserve);
  void probe();
  void raise();
  void give(std::size_t claim, Share amount, Share& free);
  void overdraw();
  void set(std::size_t claim, Share slice);
  void set_desk(Share slice);
  template <typename Gap>
  [[nodiscard]] std::vector<std::pair<double, std::size_t>> ranked(Gap gap) const;

  // ---- Telling the servers (rebalance_grants.cpp)
  void publish();
  void publish(Holder& holder, const Outcome& outcome, Duration patience);
  [[nodiscard]] bool manner_changed(const Holder& holder, Duration patience) const;
  [[nodiscard]] Duration patience(const Claim& claim) const;
  [[nodiscard]] Duration find_lag();
  [[nodiscard]] double desk_lump() const;
  [[nodiscard]] float load() const;

  [[nodiscard]] bool full() const { return account_.regime_ >= Regime::kFull; }
  [[nodiscard]] bool has_joint_traffic() const {
    return account_.desk_ && account_.desk_->has_joint_traffic(now_);
  }
  [[nodiscard]] std::size_t desk_claim() const { return claims_.size() - 1; }
  [[nodiscard]] bool may_change(std::size_t claim) const {
    return claim == desk_claim() || !outcomes_[claim].holder->confirming();
  }
  void wake_at(Instant time) {
    if (time > now_) next_ = std::min(next_, time);
  }

  Account& account_;
  Peers& peers_;
  Instant now_;
  Rate cap_;
  double cap_bytes_;
  bool loose_;
  bool tokens_allowed_;

  std::vector<Claim> claims_;      // Of the servers that answer, and last the token desk's.
  std::vector<Outcome> outcomes_;  // One for each claim.
  Pressure pressure_;
  double stuck_ = 0;     // Held by servers that do not answer, or in their grace.
  double owed_ = 0;      // The part of that which only waits for a debt or a grace to end.
  double defaults_ = 0;  // Held by servers without a Holder.
  double budget_ = 0;    // What is left for the claims.
  bool probing_ = false;
  double refilled_ = 0;  // Given to claims that were starved.
  Duration lag_{};
  Instant next_ = kNever;
};

}  // namespace tidegate
