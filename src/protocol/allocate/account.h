#pragma once

#include <vector>

#include "allocate/pool.h"

namespace tidegate {

// All that the owner knows of one cap that is not simply on its default slices: the servers' claims, the
// ledger and the pool. It asks the planner what to do, and the ledger whether it may.
class Account final : public Pool {
 public:
  Account(CapId cap, FleetView& fleet) : Pool(cap, fleet), fleet_(fleet), ledger_(fleet.terms) {}

  // ---- News. Each calls for a plan soon: see next_plan().

  void set_limits(const GroupLimits& limits);
  void report(ServerIndex server, const Report& report);
  void confirm(Instant now, ServerIndex server, Instant free_from);
  void touch() { has_news_ = true; }

  // A server has greeted. forget() what it held, and then adopt() what it lists.
  void forget(Instant now, ServerIndex server);
  void adopt(Instant now, ServerIndex server, const Holding& holding);

  // For a new owner that has heard from all: whether servers that lack the default slice can simply have it.
  [[nodiscard]] bool has_room_for_defaults(Instant now);

  // An unlisted server holds less than the default slice, which an earlier owner may have given to others.
  void adopt_short_default(Instant now, ServerIndex server, Share held);

  // Sends a server its terms, if they are not the default ones.
  void restate(Instant now, ServerIndex server);

  // The server is gone. A default slice is left to it, unless the cap needs that.
  void reclaim(Instant now, ServerIndex server, bool even_unlisted = false);

  // Its short lease is over, which frees what it holds above the even share.
  void reclaim_excess(Instant now, ServerIndex server, Instant ended_by);
  void admit(ServerIndex server);
  void dismiss(Instant now, ServerIndex server);

  // ---- News from a server that hosts the pool, or did

  void adopt(Instant now, ServerIndex host, const HostedHolding& holding);
  void report(Instant now, ServerIndex host, const PoolLoad& load);
  void confirm_hosted(Instant now, ServerIndex host, Instant free_from);

  // ---- Planning

  void replan(Instant now, std::vector<Stranded>& stranded);
  [[nodiscard]] bool has_plan() const { return planned_at_ != kLongAgo; }
  [[nodiscard]] Instant next_plan(Instant now) const;
  [[nodiscard]] bool at_rest(Instant now) const;

  // ---- The pool, for the token server

  void advise(Instant now, ServerIndex server) override;
  [[nodiscard]] bool is_here() const override { return host_ == kAtOwner; }
  [[nodiscard]] const Meter& meter() const override { return ledger_.pool(); }
  [[nodiscard]] std::optional<Meter::Reservation> try_lend(Instant now, std::uint32_t bytes,
                                                           Instant until) override {
    return ledger_.try_lend(now, price_.of(bytes), until);
  }
  void settle(Instant now, Meter::Reservation loan, Instant used_by) override {
    ledger_.settle(now, loan, used_by);
  }
  void cancel(Instant now, Meter::Reservation loan) override { ledger_.cancel(now, loan); }
  [[nodiscard]] Ledger& ledger() { return ledger_; }

  Instant wake_at = kNever;

 private:
  struct Holder {
    ServerIndex server = 0;
    FairnessVersion told_version = kNoFairness;
    bool slice_is_all = false;
    bool speaks_for_itself = false;
  };

  [[nodiscard]] Standing standing(ServerIndex server, const Ask::Part& part) const override;
  [[nodiscard]] std::ptrdiff_t place_of(ServerIndex server) const;  // Negative if it has no claim.
  std::size_t claim(ServerIndex server);
  void erase(std::size_t place);
  [[nodiscard]] Plan make_plan(Instant now, std::vector<Stranded>& stranded);
  void recall_defaults(Instant now);
  void hand_over(Instant now, const Plan& plan);
  void carry_out(Instant now, const Plan& plan);
  void advise(Instant now, const Plan& plan);
  void advise(Instant now, ServerIndex server, bool slice_is_all);
  void retire_idle(Instant now);

  // ---- account_hosting.cpp
  void choose_host(Instant now);
  void move_pool(Instant now, Host host);
  void place_pool(Instant now, Share overdraft);
  [[nodiscard]] bool host_lacks_terms() const;
  void tell_host(Instant now);

  FleetView& fleet_;
  Price price_;
  Mode mode_ = Mode::kStrict;

  Ledger ledger_;
  std::vector<Holder> holders_;  // Sorted by server. At least those that the ledger lists.
  std::vector<Claim> claims_;    // In the same order.
  Share stranded_ = 0;           // On servers that are silent or gone.
  Share recoverable_ = 0;        // On the silent ones.

  double handed_over_ = 0;  // The demand of flows that have just lost their slices.
  Instant handed_over_until_ = kLongAgo;
  Share planned_pool_ = 0;
  FairnessVersion last_version_ = kNoFairness;

  Host host_ = kAtOwner;
  PoolLoad load_;
  PoolTerms host_terms_;
  Instant host_told_at_ = kLongAgo;
  Instant moved_at_ = kLongAgo;
  Instant huge_seen_at_ = kLongAgo;
  Instant asked_often_at_ = kLongAgo;

  bool defaults_stand_ = true;
  bool wants_share_ = false;  // Somebody is waiting for a share to come free.
  Instant planned_at_ = kLongAgo;
  Instant loaded_since_ = kNever;  // To about the cap.
  Instant busy_at_ = kLongAgo;     // Last seen too busy for the default slices.
};

}  // namespace tidegate
