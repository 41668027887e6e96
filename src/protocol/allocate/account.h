#pragma once

#include <vector>

#include "allocate/churn_budget.h"
#include "allocate/fleet_view.h"
#include "allocate/flow_history.h"
#include "allocate/hole_bridge.h"
#include "allocate/leap_filter.h"
#include "policy/joint_weight.h"

namespace tidegate {

// All that the owner knows of one cap that is not simply on its default slices: the servers' claims, the
// ledger and the pool. It asks the planner what to do, and the ledger whether it may.
class Account {
 public:
  Account(CapId cap, FleetView& fleet)
      : cap_(cap), fleet_(fleet), ledger_(fleet.terms), pooled_(grain(fleet)), asked_(grain(fleet)) {}

  [[nodiscard]] CapId cap() const { return cap_; }
  [[nodiscard]] Rate rate() const { return rate_; }  // Zero if it is unlimited.

  // ---- News. Each calls for a plan soon: see next_plan().

  void set_limits(const GroupLimits& limits);
  void report(Instant now, ServerIndex server, const Report& report);
  void confirm(Instant now, ServerIndex server, Instant free_from);
  void touch() { has_news_ = true; }

  // A server has greeted. forget() what it held, and then adopt() what it lists.
  void forget(Instant now, ServerIndex server);
  void adopt(Instant now, ServerIndex server, const Holding& holding);

  // For a new owner that has heard from all: whether servers that lack the default slice can simply have it.
  [[nodiscard]] bool has_room_for_defaults(Instant now);

  // An unlisted server holds less than the default slice, which an earlier owner may have given to others.
  void adopt_short_default(Instant now, ServerIndex server, Share held);

  // Charges what the fleet withholds of every cap. Call it once.
  void withhold() {
    ledger_.adopt_debt(fleet_.withheld_until - kWindow, fleet_.withheld, fleet_.withheld_until);
  }

  // Sends a server its terms, if they are not the default ones.
  void restate(Instant now, ServerIndex server);

  // The server is gone. A default slice is left to it, unless the cap needs that.
  void reclaim(Instant now, ServerIndex server, bool even_unlisted = false);

  // Its short lease is over, which frees what it holds above the even share.
  void reclaim_excess(Instant now, ServerIndex server, Instant ended_by);
  void admit(ServerIndex server);
  void dismiss(Instant now, ServerIndex server);

  // ---- Planning

  void replan(Instant now, std::vector<Stranded>& stranded);
  [[nodiscard]] bool has_plan() const { return planned_at_ != kLongAgo; }
  [[nodiscard]] Instant next_plan(Instant now) const;
  [[nodiscard]] bool at_rest(Instant now) const;

  // ---- The pool, for the token server

  // Counts an ask as demand, and tells the server if its figure is stale.
  void note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part);

  [[nodiscard]] Fit fit(Instant now, ServerIndex server, const Ask& ask);
  [[nodiscard]] bool is_full() const { return fairness_.full; }
  [[nodiscard]] Duration longest_wait() const {
    return fairness_.full ? shaper_.limits().queue + tuning::kLightQueue : tuning::kLongestHold;
  }
  [[nodiscard]] Area cost(std::uint32_t bytes) const { return price_.of(bytes); }
  [[nodiscard]] Shaper& shaper() { return shaper_; }
  [[nodiscard]] Ledger& ledger() { return ledger_; }

  void send(Instant now, std::uint32_t bytes, Duration late) {
    shaper_.send(now, bytes, late);
    joint_.count_sent(bytes);
  }

  // Packets are waiting for the pool although the cap has room.
  void note_wait() {
    if (!fairness_.full) pressed_ = has_news_ = true;
  }

  Instant wake_at = kNever;

 private:
  struct Claimant {
    ServerIndex server = 0;
    FairnessVersion told_version = kNoFairness;
    bool slice_is_all = false;
    bool demand_is_reported = false;
    double pooled_rate = 0;  // What it last reported while it did not.
    FlowHistory history;
  };

  [[nodiscard]] static Duration grain(const FleetView& fleet) {
    return fleet.frame_gap + tuning::kPoolQueue + fleet.backlog;
  }
  [[nodiscard]] std::ptrdiff_t place_of(ServerIndex server) const;  // Negative if it has no claim.
  std::size_t claim(ServerIndex server);
  void erase(std::size_t place);
  [[nodiscard]] Plan make_plan(Instant now, std::vector<Stranded>& stranded);
  [[nodiscard]] std::optional<double> judge_steadiness(Instant now);
  void judge_moves(Instant now);
  void recall_defaults(Instant now);
  void follow_source(Instant now, Claimant& claimant, const Claim& claim);
  [[nodiscard]] double weight_of(Instant now, const Ask& ask);
  [[nodiscard]] Demand pooled_demand(Instant now) const;
  [[nodiscard]] bool was_full_lately(Instant now) const {
    return fairness_.full || now < full_at_ + tuning::kFullMemory;
  }
  [[nodiscard]] bool has_light(Instant now) const { return now < light_asked_at_ + tuning::kLightMemory; }
  [[nodiscard]] bool has_huge_trains(Instant now) const;
  [[nodiscard]] bool judge_pool(Instant now);
  void carry_out(Instant now, const Plan& plan);
  void advise(Instant now, const Plan& plan);
  void advise(Instant now, ServerIndex server, bool slice_is_all);
  void retire_idle(Instant now);

  CapId cap_;
  FleetView& fleet_;
  Rate rate_;
  Price price_;
  Mode mode_ = Mode::kStrict;

  Ledger ledger_;
  std::vector<Claimant> claimants_;  // Sorted by server. At least those that the ledger lists.
  std::vector<Claim> claims_;        // In the same order.
  double offered_ = 0;               // Times the cap, at the last plan.
  Share stranded_ = 0;               // On servers that are silent or gone.
  Share recoverable_ = 0;            // On the silent ones.

  Shaper shaper_;
  HoleBridge bridge_;
  ChurnBudget churn_;
  DemandEstimator pooled_;
  DemandEstimator asked_;
  LeapFilter leaps_;
  JointWeight joint_;                 // Of asks that another group's pool must grant too.
  bool pool_should_be_busy_ = false;  // It is large, and a slice could use what it leaves.
  Duration round_trip_{};
  Instant refused_at_ = kLongAgo;  // A server that is near.
  double handed_over_ = 0;         // The demand of flows that have just lost their slices.
  Instant handed_over_until_ = kLongAgo;
  Instant surges_until_ = kLongAgo;  // Of any holder.
  Instant backlog_at_ = kLongAgo;    // The last ask for one, on a cap with room.
  Instant light_asked_at_ = kLongAgo;
  Instant long_waits_until_ = kLongAgo;  // The queue for huge trains has been served by then.
  Instant swamped_since_ = kNever;
  Instant unreported_at_ = kLongAgo;  // The last ask for bytes that no report counts in full.
  double train_bytes_ = 0;
  std::array<Instant, 3> huge_at_{kLongAgo, kLongAgo, kLongAgo};  // The last such trains, oldest first.
  Share planned_pool_ = 0;
  ServerIndex last_asker_ = 0;

  Fairness fairness_;
  Instant fairness_since_ = kLongAgo;
  FairnessVersion version_ = kNoFairness;
  FairnessVersion last_version_ = kNoFairness;
  ServerIndex last_advised_ = 0;
  Instant advised_at_ = kLongAgo;

  bool has_news_ = true;
  bool pressed_ = false;
  bool defaults_stand_ = true;
  bool wants_share_ = false;  // Somebody is waiting for a share to come free.
  Instant planned_at_ = kLongAgo;
  Instant loaded_since_ = kNever;  // To about the cap.
  Instant full_at_ = kLongAgo;
  Instant busy_at_ = kLongAgo;  // Last seen too busy for the default slices.
};

}  // namespace tidegate
