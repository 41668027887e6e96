// What an Account makes of the asks that its pool gets.
#include <algorithm>

#include "allocate/account.h"

namespace tidegate {

void Account::note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part) {
  if (ask.precedence.priority == Priority::kLight) light_asked_at_ = now;
  const bool arrives = std::exchange(last_asker_, server) != server || !ask.in_train;
  if (arrives) round_trip_ += (fleet_.servers[server].round_trip - round_trip_) / 8;
  // A stall also merges packets into a huge train. A long one shows, and a short one is rare.
  const ServerView& view = fleet_.servers[server];
  const bool has_stalled =
      ask.after_stall || view.reach == Reach::kSilent || now < view.answered_again_at + tuning::kOverdue;
  train_bytes_ = has_stalled ? 0 : (arrives ? 0 : train_bytes_) + ask.bytes;
  if (train_bytes_ > tuning::kHugeLump * bytes_per_second(kWholeCap, rate_) &&
      now > huge_at_.back() + tuning::kLumpGrowthTime) {
    std::ranges::rotate(huge_at_, huge_at_.begin() + 1);
    huge_at_.back() = now;
  }
  // Asks that were held up come in a bunch, which would look like a flood. They count when they were due, or
  // not at all if later ones have been counted since. A quiet stream learns slowly that its path is long, and
  // dates its asks too early by up to a round trip.
  const Instant due = std::clamp(ask.due, std::min(now, asked_.last_arrival()), now);
  const bool counts =
      part.demand > 0 && ask.due != kLongAgo && ask.due > due - tuning::kOverdue / 2 - round_trip_;
  if (counts) asked_.add(due, ask.bytes, 0, arrives);
  const std::ptrdiff_t place = place_of(server);
  if (place < 0 || !claimants_[place].demand_is_reported || (ask.age == 0s && part.demand < ask.bytes))
    unreported_at_ = now;
  if (counts &&
      (place < 0 || (!claimants_[place].demand_is_reported && !claimants_[place].history.surges(now)))) {
    const std::uint32_t restarts = pooled_.restarts();
    pooled_.add(due, weight_of(now, ask) * part.demand, part.key, arrives);
    if (pooled_.restarts() != restarts || now > planned_at_ + tuning::kLongestPlanGap) touch();
  }
  // One answer serves all the asks of a frame.
  if (part.fairness == version_ || (server == last_advised_ && now == advised_at_)) return;
  last_advised_ = server;
  advised_at_ = now;
  advise(now, server, place >= 0 && claimants_[place].slice_is_all);
}

// An ask that another group's full pool must grant too counts for less, while such asks leave this pool idle.
double Account::weight_of(Instant now, const Ask& ask) {
  const auto is_joint = [&](const Ask::Part& other) {
    return direction_of(other.cap) != direction_of(cap_) && other.fairness != kNoFairness;
  };
  if (std::ranges::none_of(ask.parts, is_joint)) return 1;
  // On a long path any pool idles, since a token costs it a round trip.
  const bool judged = pool_should_be_busy_ && round_trip_ < tuning::kOverdue;
  return joint_.weigh(now, judged ? shaper_.rate() : 0);
}

Fit Account::fit(Instant now, ServerIndex server, const Ask& ask) {
  const ServerView& view = fleet_.servers[server];
  // A backlog from a time without an owner says nothing of the load, and has waited for too long to be
  // dropped now.
  const bool is_backlog = ask.age > 0s && !was_full_lately(now);
  if (is_backlog) backlog_at_ = now;
  Duration queue = is_backlog ? tuning::kLongestHold : shaper_.limits().queue;
  // The server must still be holding the packet when its token comes.
  const Duration hold = fairness_.huge_trains ? tuning::kLongestHugeHold : tuning::kLongestHold;
  queue = std::min(queue,
                   hold - ask.age - std::min(view.round_trip, tuning::kFarRoundTrip) - tuning::kTimerSlack);
  if (queue < 0s) return Fit::kNoRoom;
  // On a cap with room, the pool can count on getting the share that it lacks.
  if (!fairness_.full) {
    const double capacity = bytes_per_second(kLedgerLimit - stranded_ + ledger_.overdraft(), rate_);
    return shaper_.wait(now, capacity) <= queue ? Fit::kRoom : Fit::kNoRoom;
  }
  // Its tokens may well be lost, so it gets only what the others leave.
  const std::ptrdiff_t place = place_of(server);
  const bool flaps = place >= 0 && claims_[place].flaps;
  const bool shaky = view.reach == Reach::kShaky || flaps;
  if (flaps && pooled_.rate() > shaper_.rate()) queue = std::min(queue, tuning::kPoolQueue);
  if (shaky && !shaper_.is_slack(now) && now < refused_at_ + tuning::kAskAnyway) return Fit::kNoRoom;
  // What such slices leave in the pool is for light addresses first. One packet of a flood fills a small
  // pool.
  if (place >= 0 && claimants_[place].slice_is_all && ask.precedence.priority != Priority::kLight &&
      has_light(now) && (planned_pool_ < to_share(tuning::kSmallPool) || !shaper_.is_slack(now)))
    return Fit::kNoRoom;
  // A long queue is for the trains of thin flows. A dense one's slice would stand still behind it.
  // But it must be able to fill their pauses.
  const bool has_slice = place >= 0 && claimants_[place].demand_is_reported && claims_[place].slice > 0;
  const bool goes_first = ask.holds_slice && ask.precedence.priority == Priority::kLight;
  if (has_slice && !goes_first) queue = std::min(queue, tuning::kPoolQueue + tuning::kPoolBurst);
  // A light packet's longer queue is no use at a modest pool, unless its guard has room too.
  if (has_slice && ask.precedence.priority != Priority::kLight && has_light(now) &&
      planned_pool_ < to_share(tuning::kModestPool) &&
      (!shaper_.is_slack(now) || !ledger_.pool().guard_allows(now, cost(ask.bytes + tuning::kLightBytes))))
    return Fit::kNoRoom;
  const Fit fit = shaper_.fit(now, ledger_.pool(), ask.bytes, ask.precedence, queue);
  if (fit == Fit::kNoRoom && view.reach == Reach::kNear && !shaky) refused_at_ = now;
  return fit;
}

}  // namespace tidegate
