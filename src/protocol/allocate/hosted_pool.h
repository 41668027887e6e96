#pragma once

#include "allocate/pool.h"
#include "enforce/allowance.h"

namespace tidegate {

// A cap's pool on a forwarding server. Its share is leased from the owner as a slice is.
class HostedPool final : public Pool {
 public:
  // `ladder` is the one for pools, and outlives this.
  HostedPool(Instant now, CapId cap, Rate rate, Host self, Askers& askers, const Ladder& ladder)
      : Pool(cap, askers), self_(self), ladder_(ladder), allowance_(now, ladder, rate, 0, now) {
    is_leased_ = ladder.state(now) == LeaseState::kLeased;
    rate_ = rate == kUnlimited ? Rate{} : rate;
  }

  // Returns from when what was given up is free, as Allowance::grant() does.
  Instant grant(Instant now, Share share, Instant since);
  void set_terms(Instant now, const PoolTerms& terms);
  void set_rate(Instant now, Rate rate);
  void follow_ladder(Instant now);
  void forfeit(Instant now);

  [[nodiscard]] const Allowance& allowance() const { return allowance_; }
  [[nodiscard]] HostedHolding holding(Instant now);

  // None unless the owner would plan differently if it knew.
  [[nodiscard]] std::optional<PoolLoad> news(Instant now);
  [[nodiscard]] Instant next_news() const;
  [[nodiscard]] bool at_rest(Instant now) const;

  void advise(Instant now, ServerIndex server) override;
  [[nodiscard]] bool is_here() const override { return is_here_ && is_leased_; }
  [[nodiscard]] const Meter& meter() const override { return allowance_.meter(); }
  [[nodiscard]] std::optional<Meter::Reservation> try_lend(Instant now, std::uint32_t bytes,
                                                           Instant until) override {
    return allowance_.try_lend_token(now, ladder_, bytes, until);
  }
  void settle(Instant /*now*/, Meter::Reservation loan, Instant used_by) override {
    allowance_.settle_token(loan, used_by);
  }
  void cancel(Instant /*now*/, Meter::Reservation loan) override { allowance_.cancel_token(loan); }

  // The owner has put the pool elsewhere, or may have.
  void leave() { is_here_ = false; }

  Instant wake_at = kNever;

 private:
  [[nodiscard]] Standing standing(ServerIndex /*server*/, const Ask::Part& part) const override {
    return {part.is_reported, part.has_slice};
  }

  Host self_;
  const Ladder& ladder_;
  Allowance allowance_;
  bool is_here_ = false;
  bool is_leased_ = false;  // Otherwise the owner may have moved it, and cannot say so.
  bool has_lapsed_ = false;
  Instant here_since_ = kLongAgo;
  PoolLoad told_;
};

}  // namespace tidegate
