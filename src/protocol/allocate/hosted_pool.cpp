#include "allocate/hosted_pool.h"

#include <algorithm>

namespace tidegate {
namespace {

[[nodiscard]] bool differ(const Demand& demand, const Demand& told) {
  const auto has_moved = [&](const MemberPart& member) {
    return std::abs(member.part - part_of(told.members, member.key, 0)) > tuning::kMemberChange / 2;
  };
  return std::abs(demand.rate - told.rate) > tuning::kFinestChange * told.rate ||
         std::abs(demand.train - told.train) > tuning::kMemberChange * told.train ||
         std::ranges::any_of(demand.members, has_moved);
}

}  // namespace

Instant HostedPool::grant(Instant now, Share share, Instant since) {
  const Instant free_from = allowance_.grant(now, ladder_, share, since);
  shaper_.follow(now, meter(), rate_);
  return free_from;
}

void HostedPool::set_terms(Instant now, const PoolTerms& terms) {
  if (!std::exchange(is_here_, true)) {
    here_since_ = now;
    told_ = {.pooled = {.rate = 1}};
  }
  terms_ = terms;
  shaper_.set_limits(terms.limits);
}

void HostedPool::set_rate(Instant now, Rate rate) {
  rate_ = rate == kUnlimited ? Rate{} : rate;
  allowance_.set_cap(now, ladder_, rate);
  shaper_.follow(now, meter(), rate_);
}

void HostedPool::follow_ladder(Instant now) {
  if (is_here()) has_lapsed_ = has_news_ = true;
  is_leased_ = ladder_.state(now) == LeaseState::kLeased;
  allowance_.follow(now, ladder_);
  shaper_.follow(now, meter(), rate_);
}

void HostedPool::forfeit(Instant now) {
  leave();
  allowance_.replace(now, ladder_, 0, now);
  shaper_.follow(now, meter(), rate_);
}

HostedHolding HostedPool::holding(Instant now) {
  told_ = measure(now);
  return {cap_, allowance_.slice(), allowance_.owed(now), allowance_.owed_until(), told_};
}

std::optional<PoolLoad> HostedPool::news(Instant now) {
  has_news_ = false;
  PoolLoad load = measure(now);
  load.lapsed = std::exchange(has_lapsed_, false);
  if (!is_here_ || !(load.pressed || load.lapsed || load.strained != told_.strained ||
                     load.huge_trains != told_.huge_trains || differ(load.pooled, told_.pooled) ||
                     differ(load.asked, told_.asked)))
    return std::nullopt;
  return told_ = load;
}

Instant HostedPool::next_news() const {
  if (!is_here_) return measured_at_ + kWindow;
  const Instant soonest = std::max(here_since_ + tuning::kHostWarmUp, measured_at_ + tuning::kPoolQueue);
  if (has_news_) return soonest;
  return std::max(soonest, std::min(measured_at_ + tuning::kLongestPlanGap, pooled_.silent_at()));
}

bool HostedPool::at_rest(Instant now) const {
  return !is_here_ && allowance_.slice() == 0 && !shaper_.has_queue() && !allowance_.is_cutting() &&
         allowance_.at_rest(now);
}

void HostedPool::advise(Instant now, ServerIndex server) {
  askers_.send(now, server,
               Advice{cap_, terms_.version, terms_.fairness, false, is_here() ? self_ : kAtOwner});
}

}  // namespace tidegate
