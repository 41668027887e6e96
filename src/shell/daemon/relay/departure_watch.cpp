#include "daemon/relay/departure_watch.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidegate {
namespace {

// Samples are drawn from a token bucket, so light traffic is traced whole.
constexpr Duration kSampleGap = 500us;
constexpr int kSampleBurst = 256;

constexpr Duration kTracesAllFor = 2s;       // After the last sign of trouble.
constexpr std::size_t kMostFollowed = 1024;  // For each outlet.
constexpr Duration kPollGap = 250us;

constexpr Duration kDelayedAfter = 2ms;
constexpr Duration kStalledAfter = 5ms;  // With no departure.
constexpr Duration kLongestQueue = BacklogDebt::kLongestQueue;
constexpr Duration kDelayIsRememberedFor = 1s;
constexpr Duration kProbedAfter = 50ms;
constexpr Duration kProbeGap = 1s;

// A queue that drops a datagram may have dropped those that were sent up to this long before it.
constexpr Duration kLossReach = 200ms;

// Datagrams that keep vanishing are lost on a dead link, or the route has changed to a device that gives no
// stamps. After the first span the bill is in doubt, and after the second they are billed again.
constexpr Duration kVanishingIsDoubtedAfter = 500ms;
constexpr Duration kVanishingIsBilledAfter = 10s;

}  // namespace

Instant DepartureWatch::OutletState::oldest_held() const {
  return followed.empty() ? kNever : followed.front().trace->sent_at.load();
}

std::size_t DepartureWatch::choose_traced(std::size_t count) {
  if (now_ < traces_all_until_) return count;
  samples_spent_until_ = std::max(samples_spent_until_, now_ - kSampleBurst * kSampleGap);
  const auto samples = std::min((now_ - samples_spent_until_) / kSampleGap, static_cast<std::int64_t>(count));
  samples_spent_until_ += samples * kSampleGap;
  if (std::cmp_less(samples, count)) {
    last_untraced_ = now_;
    note_unproved();
  }
  return samples;
}

std::uint8_t DepartureWatch::in_place_of(std::uint8_t outlet) const {
  static_assert(NextHop::kOutlets == 64);
  return (outlet + std::countr_one(std::rotr(dead_ends_, outlet))) % NextHop::kOutlets;
}

std::size_t DepartureWatch::room(std::size_t outlet) const {
  return kMostFollowed - outlets_[outlet].followed.size();
}

DepartureWatch::Payer* DepartureWatch::follow(std::size_t outlet, std::shared_ptr<Trace> trace) {
  if (trace->fate == Trace::Fate::kLeft) {
    note_departure(trace->sent_at, outlets_[outlet], *trace);
    return nullptr;
  }
  ++followed_;
  Followed& added = outlets_[outlet].followed.emplace_back();
  added.trace = std::move(trace);
  return &added.payer;
}

void DepartureWatch::note_unproved() const {
  if (!hop_.signs().unproved.load(std::memory_order_relaxed)) hop_.signs().unproved = true;
}

void DepartureWatch::note_refusal() { traces_all_until_ = now_ + kTracesAllFor; }

void DepartureWatch::poll(Instant now, std::vector<Outcome>& outcomes) {
  now_ = now;
  dead_ends_ = hop_.signs().dead_ends.load(std::memory_order_relaxed);
  traces_all_until_ = std::max(traces_all_until_, hop_.signs().dropped_at.load() + kTracesAllFor);
  std::atomic<bool>& misjudged = hop_.signs().misjudged;
  if (misjudged.load(std::memory_order_relaxed) && misjudged.exchange(false) && has_had_stamps())
    outcomes.push_back({.has_left = true, .is_in_doubt = true});
  if (followed_ == 0 || now < polled_at_ + kPollGap) return;
  polled_at_ = now;
  oldest_held_ = kNever;
  for (std::size_t index = 0; index < outlets_.size(); ++index) {
    OutletState& outlet = outlets_[index];
    if (outlet.followed.empty()) continue;
    has_had_stamps() ? hop_.outlet(index).update_traces()
                     : hop_.outlet(index).update_traces_by_memory(hop_.signs().may_reorder);
    const std::size_t known = outcomes.size();
    take_outcomes(now, outlet, outcomes);
    if (outlet.oldest_held() < now - kLongestQueue ||
        !std::ranges::all_of(std::span(outcomes).subspan(known), &Outcome::has_left))
      hop_.signs().suspects |= std::uint64_t{1} << index;
    oldest_held_ = std::min(oldest_held_, outlet.oldest_held());
  }
  if (is_delayed()) traces_all_until_ = now + kTracesAllFor;
}

// A datagram that waits in a slow queue does not hold up the outcomes of those that have passed it.
void DepartureWatch::take_outcomes(Instant now, OutletState& outlet, std::vector<Outcome>& outcomes) {
  for (auto& [trace, payer] : outlet.followed) {
    if (trace->fate == Trace::Fate::kHeld) continue;
    outcomes.push_back(judge(now, outlet, *trace));
    outcomes.back().payer = std::move(payer);
    trace.reset();
  }
  followed_ -= std::erase_if(outlet.followed, [](const Followed& one) { return !one.trace; });
}

void DepartureWatch::note_departure(Instant now, OutletState& outlet, const Trace& trace) {
  if (trace.fate == Trace::Fate::kLeft && !has_had_stamps()) hop_.signs().stamped = true;
  last_departure_ = now;
  vanishing_since_ = kNever;
  outlet.newest_departed = std::max(outlet.newest_departed, trace.begun_at);
  const Duration delay = std::min(now - trace.begun_at, kLongestQueue / 2);
  if (delay < usual_delay_ && now < usual_delay_until_) return;
  usual_delay_ = delay;
  usual_delay_until_ = now + kDelayIsRememberedFor;
}

// On a link that has never given a stamp, a drop looks like a departure. The datagram is then billed if the
// link has a carrier, and the bill is in doubt if it has none, or its queue has lately delayed or refused
// any.
DepartureWatch::Outcome DepartureWatch::judge(Instant now, OutletState& outlet, const Trace& trace) {
  const bool is_stamped =
      trace.fate == Trace::Fate::kLeft || (trace.fate == Trace::Fate::kLeftUnreadable && has_had_stamps());
  if (!is_stamped && (has_had_stamps() || trace.fate == Trace::Fate::kDropped))
    return judge_unstamped(now, trace);
  if (!is_stamped && hop_.signs().no_carrier) return {.is_in_doubt = true};
  note_departure(now, outlet, trace);
  if (trace.fate == Trace::Fate::kVanished) note_unproved();
  return {.has_left = true, .is_in_doubt = !is_stamped && now < traces_all_until_};
}

DepartureWatch::Outcome DepartureWatch::judge_unstamped(Instant now, const Trace& trace) {
  Duration vanishing_for{};
  if (trace.fate == Trace::Fate::kVanished) {
    vanishing_since_ = std::min(vanishing_since_, trace.begun_at);
    vanishing_for = trace.begun_at - std::max(vanishing_since_, last_departure_);
    if (vanishing_for > kVanishingIsBilledAfter) return {.has_left = true, .is_in_doubt = true};
  }
  traces_all_until_ = now + kTracesAllFor;
  return {.is_in_doubt =
              vanishing_for > kVanishingIsDoubtedAfter || last_untraced_ > trace.begun_at - kLossReach};
}

bool DepartureWatch::is_delayed() const {
  return oldest_held_ != kNever && polled_at_ - oldest_held_ > kDelayedAfter;
}

// A queue that other traffic keeps long has pauses between this thread's datagrams, so one must be overdue
// too.
bool DepartureWatch::has_stood_for(Duration span) const {
  return is_delayed() && polled_at_ - std::max(oldest_held_ + 2 * usual_delay_, last_departure_) > span;
}

bool DepartureWatch::is_stalled(std::size_t outlet) const {
  if (!is_delayed()) return false;
  const OutletState& state = outlets_[outlet];
  const bool has_another_path = state.newest_departed > oldest_held_;
  return state.oldest_held() < polled_at_ - kLongestQueue ||
         (has_stood_for(kStalledAfter) && !has_another_path);
}

bool DepartureWatch::take_probe_turn() {
  if (!has_stood_for(kProbedAfter) || polled_at_ < next_probe_) return false;
  next_probe_ = polled_at_ + kProbeGap;
  return true;
}

}  // namespace tidegate
