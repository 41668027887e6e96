// What a pool makes of each ask.
#include <algorithm>

#include "allocate/pool.h"
#include "lease/terms.h"

namespace tidegate {

bool Pool::note_asker(Instant now, ServerIndex server) {
  if (!carrier_.note(now, server) || !has_sole_carrier_) return false;
  recalled_until_ = now + fleet_.servers[server].round_trip + 2 * tuning::kLongestBurst;
  return true;
}

// Whether it is for TCP that is under its fair rate, and has only a pool that slices keep smaller than that.
// On a long path, shares that followed its queue would lie idle for too long.
bool Pool::is_owed_more(const Standing& standing, const Ask& ask) const {
  return ask.precedence.is_tcp && ask.precedence.is_favoured() && !standing.has_slice && cap_.is_full() &&
         planned_share_ < to_share(tuning::kNoLongerFull) && round_trip_ <= tuning::kCheapRoundTrip;
}

bool Pool::note_ask(Instant now, ServerIndex server, const Standing& standing, const Ask& ask,
                    const Ask::Part& part) {
  if (ask.precedence.is_favoured()) light_asked_at_ = now;
  // What overflows a flood's slice must not hide the TCP that has only the pool, and waits there for more.
  if (ask.precedence.is_tcp || !standing.has_slice || pooled_.rate() == 0)
    tcp_.count(now, ask.bytes, ask.precedence.is_tcp, shaper_);
  if (!standing.demand_is_reported || (ask.age == 0s && part.demand < ask.bytes)) unreported_at_ = now;
  const bool arrives = std::exchange(last_asker_, server) != server || !ask.in_train;
  if (arrives) round_trip_ += (fleet_.servers[server].round_trip - round_trip_) / 8;
  note_train(now, fleet_.servers[server], ask, arrives);
  // Asks that were held up come in a bunch, which would look like a flood. They count when they were due, or
  // not at all if later ones have been counted since. A quiet stream learns slowly that its path is long, and
  // dates its asks too early by up to a round trip.
  const Instant due = std::clamp(ask.due, std::min(now, asked_.last_arrival()), now);
  if (part.demand == 0 || ask.due == kLongAgo || ask.due <= due - tuning::kOverdue / 2 - round_trip_)
    return false;
  asked_.add(due, ask.bytes, arrives);
  evenness_.add(due, ask.bytes, asked_.lump(), shaper_.rate());
  if (standing.demand_is_reported || standing.surges) return false;
  const std::uint32_t restarts = pooled_.restarts();
  const double weight = weight_of(now, ask);
  if (weight < 1) discounted_at_ = now;
  pooled_.add(due, weight * part.demand, arrives);
  const bool wants_more = is_owed_more(standing, ask) && tcp_backlog_.note(now, shaper_.queued()) >
                                                             tuning::kFinestChange * cap_.bytes_a_second();
  return wants_more || pooled_.restarts() != restarts || now > cap_.planned_at + tuning::kLongestPlanGap;
}

void Pool::note_train(Instant now, const ServerView& view, const Ask& ask, bool arrives) {
  // A stall also merges packets into a huge train. A long one shows, and a short one is rare.
  const bool has_stalled =
      ask.after_stall || view.reach == Reach::kSilent || now < view.answered_again_at + tuning::kOverdue;
  train_bytes_ = has_stalled ? 0 : (arrives ? 0 : train_bytes_) + ask.bytes;
  if (train_bytes_ > tuning::kHugeLump * cap_.bytes_a_second() && now > huge_at_.back() + tuning::kUsualStall)
    huge_at_ = {huge_at_[1], huge_at_[2], now};
}

// An ask that another group's full pool must grant too counts for less, while such asks leave this pool idle.
// A pool in another shard is not known here, and is taken for such a one.
double Pool::weight_of(Instant now, const Ask& ask) {
  const auto is_joint = [&](const Ask::Part& other) {
    return direction_of(other.cap) != direction_of(cap_.id) && other.fairness != kNoFairness;
  };
  if (!ask.is_partial && std::ranges::none_of(ask.parts, is_joint)) return 1;
  // Tokens cost any pool their round trip, out of each second.
  return joint_.weigh(now, should_be_busy_ ? shaper_.rate() * (1 - to_seconds(round_trip_)) : 0);
}

Fit Pool::fit(Instant now, ServerIndex server, const Standing& standing, const Ask& ask) {
  const ServerView& view = fleet_.servers[server];
  // A backlog from a time without an owner says nothing of the load, and has waited for too long to be
  // dropped now.
  const bool is_backlog = ask.age > 0s && !cap_.was_full_lately(now);
  if (is_backlog) backlog_at_ = now;
  Duration queue =
      is_backlog || awaits_share(now) ? tuning::kLongestHold : queue_for(now, ask.precedence.priority);
  // The server must still be holding the packet when its token comes, and when it has fetched another shard's
  // again, which may have run out meanwhile.
  const Duration hold = cap_.fairness.huge_trains ? tuning::kLongestHugeHold : tuning::kLongestHold;
  const int trips = ask.is_partial && !ask.holds_slice ? 2 : 1;
  queue = std::min(
      queue, hold - ask.age - trips * std::min(view.round_trip, tuning::kFarRoundTrip) - tuning::kTimerSlack);
  if (queue < 0s) return Fit::kNoRoom;
  if (awaits_share(now)) {
    const Duration wait = shaper_.wait(now, bytes_per_second(planned_share_, cap_.rate));
    return wait <= std::min(queue, tuning::kShortQueue) ? Fit::kRoom : Fit::kNoRoom;
  }
  if (cap_.is_full()) return fit_full_cap(now, server, standing, ask, queue);
  // On a cap with room, the pool can count on getting the share that it lacks.
  const double capacity = bytes_per_second(kLedgerLimit - cap_.stranded + ledger_.overdraft(), cap_.rate);
  const Duration wait = shaper_.wait(now, capacity);
  if (ask.holds_slice && ask.precedence.priority == Priority::kGuaranteed)
    queue += extra_queue(Priority::kGuaranteed);
  if (wait > queue) return Fit::kNoRoom;
  roomy_queue_ends_ = now + wait;
  return Fit::kRoom;
}

Fit Pool::fit_full_cap(Instant now, ServerIndex server, const Standing& standing, const Ask& ask,
                       Duration queue) {
  const Reach reach = fleet_.servers[server].reach;
  // A shaky server's tokens may well be lost, so beyond minimums it gets only what the others leave.
  const bool shaky = reach == Reach::kShaky || standing.flaps;
  const bool is_guaranteed = ask.precedence.priority == Priority::kGuaranteed;
  if (is_guaranteed && !standing.flaps) {
    minimum_asker_ = server;
    minimum_asked_at_ = now;
  }
  // The pool was not planned for a flapping server's minimums, so those would take the room of the others.
  const bool has_rival =
      standing.flaps && server != minimum_asker_ && now < minimum_asked_at_ + tuning::kAddressMemory;
  const bool yields = shaky && (!is_guaranteed || has_rival);
  if (yields && standing.flaps && pooled_.rate() > shaper_.rate())
    queue = std::min(queue, tuning::kPoolQueue);
  if (yields && !shaper_.is_slack(now) && now < refused_at_ + tuning::kAskAnyway) return Fit::kNoRoom;
  const bool is_light = ask.precedence.is_favoured();
  // For such an address the cap has room, and the pool can count on getting it.
  const double owed = std::min<double>(cap_.fairness.fair_rate, cap_.bytes_a_second() / 2);
  if (!shaky && is_owed_more(standing, ask) &&
      shaper_.queued() < (owed - shaper_.rate()) * to_seconds(tuning::kTcpQueue))
    return Fit::kRoom;

  // A long queue is for the trains of thin flows. A dense one's slice would stand still behind it.
  // But it must be able to fill their pauses.
  const bool goes_first = ask.holds_slice && is_light;
  if (standing.has_slice && !goes_first) queue = std::min(queue, tuning::kPoolQueue + tuning::kBatchSpan);
  // A light packet's longer queue is no use at a modest pool, unless its guard has room too.
  if (standing.has_slice && !is_light && has_light(now) && planned_share_ < to_share(tuning::kModestPool) &&
      (!shaper_.is_slack(now) ||
       !ledger_.pool().guard_allows(now,
                                    cap_.price.of(ask.bytes + static_cast<std::uint32_t>(kSmallestBuffer)))))
    return Fit::kNoRoom;
  const Fit fit = shaper_.fit(now, ledger_.pool(), ask.bytes, ask.precedence, queue);
  if (fit != Fit::kNoRoom && shaky)
    tied_until_ = now + 2 * round_trip_ + tuning::kTokenLife + kRemindedWithin;
  if (fit == Fit::kNoRoom && reach == Reach::kNear && !shaky) refused_at_ = now;
  return fit;
}

}  // namespace tidegate
