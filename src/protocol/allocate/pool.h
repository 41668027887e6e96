#pragma once

#include "allocate/cap_state.h"
#include "allocate/claim_table.h"
#include "allocate/fleet_view.h"
#include "allocate/hole_bridge.h"
#include "allocate/leap_filter.h"
#include "allocate/sole_carrier.h"
#include "allocate/tcp_backlog.h"
#include "policy/evenness.h"
#include "policy/joint_weight.h"
#include "policy/tcp_gauge.h"

namespace tidegate {

// The policy for the part of a cap that is sold as tokens. It measures demand by the asks that come, and
// decides which of them have room. It only proposes: the ledger lends each token.
class Pool {
 public:
  Pool(const CapState& cap, const Ledger& ledger, const FleetView& fleet);

  // ---- Asks (pool_asks.cpp)

  // Call it first for each ask. Returns whether a plan must come before the answer, as another server has had
  // the cap to itself.
  [[nodiscard]] bool note_asker(Instant now, ServerIndex server);

  // Counts an ask as demand. Returns whether that calls for a new plan.
  [[nodiscard]] bool note_ask(Instant now, ServerIndex server, const Standing& standing, const Ask& ask,
                              const Ask::Part& part);
  [[nodiscard]] Fit fit(Instant now, ServerIndex server, const Standing& standing, const Ask& ask);

  [[nodiscard]] Shaper& shaper() { return shaper_; }
  [[nodiscard]] Duration longest_wait(Instant now, Priority priority) const {
    return cap_.is_full() && !awaits_share(now) ? queue_for(now, priority) + extra_queue(priority)
                                                : tuning::kLongestHold;
  }
  void send(Instant now, std::uint32_t bytes, Duration late) {
    shaper_.send(now, bytes, late);
    joint_.count_sent(bytes);
  }

  // A token has come back unused, as when another shard has refused its packet.
  void refund(std::uint32_t bytes) {
    shaper_.refund(bytes);
    joint_.count_unused(bytes);
  }

  // ---- Plans (pool.cpp), in the order of their calls

  // Takes silence up to `now` into account.
  void update_demand(Instant now);

  // Marks the claim, if any, that has the cap to itself.
  void find_sole_carrier(Instant now, ClaimTable& claims, bool may_give_all);

  // A flow is measured either by its reports or by its asks. It takes its demand along when that changes, or
  // a full cap would count it twice, or not at all, until the pool's estimate has followed.
  void follow_source(Instant now, Claimant& claimant, const Claim& claim);

  // Fills in the pool's part of a situation, which must have its claims already.
  void describe(Instant now, Situation& situation);
  [[nodiscard]] bool discounts_asks(Instant now) const { return now < discounted_at_ + tuning::kUseCheck; }
  [[nodiscard]] bool bridges_long_hole(Instant now) const { return bridge_.is_long(now); }

  // Whether packets that the long queue for huge trains has taken in may still be waiting.
  [[nodiscard]] bool judge_long_waits(Instant now);

  // `share` is what the plan leaves to the pool. Call it once the ledger has had all the plan's proposals.
  void follow(Instant now, const Plan& plan, Share share, std::span<const Claim> claims);

  // When the pool wants the next plan, if no news comes. Servers that are `advised` to
  // thin their traffic must soon hear if that is no longer needed.
  [[nodiscard]] Instant next_plan(bool advised) const;
  [[nodiscard]] bool at_rest(Instant now) const {
    return !shaper_.has_queue() && now > asked_.last_arrival() + kWindow;
  }

 private:
  void note_train(Instant now, const ServerView& view, const Ask& ask, bool arrives);
  [[nodiscard]] double weight_of(Instant now, const Ask& ask);
  [[nodiscard]] bool is_owed_more(const Standing& standing, const Ask& ask) const;
  [[nodiscard]] Fit fit_full_cap(Instant now, ServerIndex server, const Standing& standing, const Ask& ask,
                                 Duration queue);
  // A flood's first packets were taken in while the cap had room, and must not shut out the highest rank.
  [[nodiscard]] Duration queue_for(Instant now, Priority priority) const {
    const Duration queue = shaper_.limits().queue;
    return priority == Priority::kGuaranteed ? std::max(now + queue, roomy_queue_ends_) - now : queue;
  }
  [[nodiscard]] bool awaits_share(Instant now) const {
    return now < recalled_until_ && ledger_.pool_share() < planned_share_ / 2;
  }
  [[nodiscard]] bool has_light(Instant now) const { return now < light_asked_at_ + tuning::kAddressMemory; }
  [[nodiscard]] bool has_huge_trains(Instant now) const;
  [[nodiscard]] bool judge_swamped(Instant now);
  [[nodiscard]] Demand pooled_demand(Instant now) const;

  const CapState& cap_;
  const Ledger& ledger_;
  const FleetView& fleet_;

  Shaper shaper_;
  TcpGauge tcp_;
  TcpBacklog tcp_backlog_;
  JointWeight joint_;  // Of asks that another group's pool must grant too.
  Share planned_share_ = 0;
  ServerIndex last_asker_ = 0;
  ServerIndex minimum_asker_ = 0;  // The last that asked within a minimum while it did not flap.
  bool should_be_busy_ = false;    // It is large, and a slice could use what it leaves.
  Duration round_trip_{};          // To the servers that ask.

  DemandEstimator asked_;   // By any server.
  DemandEstimator pooled_;  // By the servers whose reports do not count.
  double handed_over_ = 0;  // The demand of flows that have just lost their slices.
  Instant handed_over_until_ = kLongAgo;

  Instant refused_at_ = kLongAgo;  // The last refusal of a server that is near.
  Instant backlog_at_ = kLongAgo;  // The last ask for a backlog, on a cap with room.
  Instant tied_until_ = kLongAgo;  // The last token of a shaky server is written off by then, if it is lost.
  Instant roomy_queue_ends_ = kLongAgo;
  Instant light_asked_at_ = kLongAgo;
  Instant minimum_asked_at_ = kLongAgo;  // By minimum_asker_.
  Instant discounted_at_ = kLongAgo;     // The last ask that counted for less than its demand.
  Instant unreported_at_ = kLongAgo;     // The last ask for bytes that no report counts in full.
  double train_bytes_ = 0;
  std::array<Instant, 3> huge_at_{kLongAgo, kLongAgo, kLongAgo};  // The last huge trains, oldest first.

  Instant long_waits_until_ = kLongAgo;  // The queue for huge trains has been served by then.
  Instant swamped_since_ = kNever;
  Evenness evenness_;
  SoleCarrier carrier_;
  bool has_sole_carrier_ = false;
  Instant recalled_until_ = kLongAgo;  // Such a server's slice should be back in the pool by then.
  LeapFilter leaps_;
  HoleBridge bridge_;
};

}  // namespace tidegate
