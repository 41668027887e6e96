#include "allocate/pool.h"

#include <algorithm>

namespace tidegate {

void Pool::note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part) {
  const bool arrives = std::exchange(last_asker_, server) != server || !ask.in_train;
  if (arrives) round_trip_ += (askers_.servers[server].round_trip - round_trip_) / 8;
  // A stall also merges trains into huge ones, but only once.
  train_bytes_ = (arrives ? 0 : train_bytes_) + ask.bytes;
  if (train_bytes_ > tuning::kHugeLump * bytes_per_second(kWholeCap, rate_) &&
      now > huge_at_.back() + tuning::kLumpGrowthTime) {
    std::ranges::rotate(huge_at_, huge_at_.begin() + 1);
    huge_at_.back() = now;
  }
  asked_.add(now, part.demand > 0 ? ask.bytes : 0, 0, arrives);
  if (!standing(server, part).speaks_for_itself) {
    const std::uint32_t restarts = pooled_.restarts();
    pooled_.add(now, part.demand, part.fairness == kNoFairness ? 0 : part.key, arrives);
    if (pooled_.restarts() != restarts || now > measured_at_ + tuning::kLongestPlanGap) has_news_ = true;
  }
  // One answer serves all the asks of a frame.
  if (part.fairness == terms_.version || (server == last_advised_ && now == advised_at_)) return;
  last_advised_ = server;
  advised_at_ = now;
  advise(now, server);
}

Fit Pool::fit(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part) {
  const ServerView& view = askers_.servers[server];
  // A backlog from a time without an owner says nothing of the load, and has waited for too long to be
  // dropped now.
  const bool is_backlog = ask.age > 0s && !terms_.fairness.full;
  Duration queue = is_backlog ? tuning::kLongestHold : shaper_.limits().queue;
  // The server must still be holding the packet when its token comes.
  const Duration hold = terms_.fairness.huge_trains ? tuning::kLongestHugeHold : tuning::kLongestHold;
  queue = std::min(queue,
                   hold - ask.age - std::min(view.round_trip, tuning::kFarRoundTrip) - tuning::kTimerSlack);
  if (queue < 0s) return Fit::kNoRoom;
  // On a cap with room, the pool can count on getting the share that it lacks.
  if (!terms_.fairness.full) {
    const double capacity = bytes_per_second(terms_.capacity, rate_);
    return shaper_.wait(now, capacity) <= queue ? Fit::kRoom : Fit::kNoRoom;
  }
  // Its tokens may well be lost, so it gets only what the others leave.
  const bool shaky = view.reach == Reach::kShaky;
  if (shaky && !shaper_.is_slack(now) && now < refused_at_ + tuning::kAskAnyway) return Fit::kNoRoom;
  // A long queue is for the trains of thin flows. A dense one's slice would stand still behind it.
  if (const Standing asker = standing(server, part); asker.speaks_for_itself && asker.has_slice)
    queue = std::min(queue, tuning::kPoolQueue);
  const Fit fit = shaper_.fit(now, meter(), ask.bytes, ask.precedence, queue);
  if (fit == Fit::kNoRoom && view.reach == Reach::kNear) refused_at_ = now;
  return fit;
}

PoolLoad Pool::measure(Instant now) {
  measured_at_ = now;
  pooled_.update(now);
  asked_.update(now);
  const bool huge = asked_.lump() > tuning::kHugeLump * bytes_per_second(kWholeCap, rate_);
  return {.pooled = pooled_.demand(),
          .asked = asked_.demand(),
          .round_trip = round_trip_,
          .huge_trains = huge && now < huge_at_.front() + 3 * tuning::kLongestMemory,
          .strained = shaper_.has_queue() || now < refused_at_ + tuning::kLongestPlanGap,
          .pressed = std::exchange(pressed_, false)};
}

}  // namespace tidegate
