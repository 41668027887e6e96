#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "path.h"
#include "police/policer.h"

namespace tidegate::bench {

// The shipped policer, with all the work that a server gives it: lease renewals, releases, demand reports and
// the collection of usage.
class PolicedPath : public Path {
 public:
  explicit PolicedPath(const Traffic& traffic) {
    const Instant start = Instant{} - 2s;
    renew(start);
    policer_.set_default_slice(start, kWholeCap / kServers, start);
    for (GroupId group = 1; group <= kGroups; ++group) {
      const Budget& budget = traffic.budgets[group];
      policer_.set_limits(start, group, {.caps = {budget.cap, budget.cap}});
      if (!budget.busy) continue;
      const Terms terms{.slice = to_share(budget.slice),
                        .regime = budget.over ? Regime::kOver : Regime::kRoomy,
                        .patience = 5ms,
                        .load = budget.over ? 1.5F : 0};
      for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
        policer_.set_terms(start, cap_id(group, direction), terms, start);
      }
    }
    for (Instant now = start; now < Instant{}; now += kRenewalGap) renew(now);
  }

  std::size_t police(Instant now, std::span<const Charge> charges) final {
    if (now >= next_renewal_) renew(now);
    policer_.admit(now, charges, decisions_);
    auto forwarded = std::ranges::count(decisions_, Verdict::kForward, &Decision::verdict);
    if (policer_.next_deadline() <= now) {
      released_.clear();
      policer_.release(now, released_);
      forwarded += std::ranges::count(released_, Verdict::kForward, &Decision::verdict);
    }
    policer_.sent(now);
    while (policer_.has_reports()) std::ignore = policer_.next_report(now);
    while (policer_.asking_since() != kNever) std::ignore = policer_.next_ask(now, false);
    return static_cast<std::size_t>(forwarded);
  }

 private:
  static constexpr Duration kRenewalGap = 50ms;

  void renew(Instant now) {
    constexpr Share kEven = kWholeCap / kServers;
    policer_.set_tenure(now, {.lease_until = now + 400ms,
                              .short_lease_until = now + 170ms,
                              .grace_until = now + 800ms,
                              .vouched_until = now + 550ms,
                              .even = kEven,
                              .grace_share = kEven});
    next_renewal_ = now + kRenewalGap;
    if (now < next_collection_) return;
    usage_.clear();
    policer_.collect_usage(now, usage_);
    next_collection_ = now + 1s;
  }

  Policer policer_;
  Instant next_renewal_;
  Instant next_collection_;
  std::array<Decision, kBatch> decisions_;
  std::vector<Decision> released_;
  std::vector<Usage> usage_;
};

}  // namespace tidegate::bench
