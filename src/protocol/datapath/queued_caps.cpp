#include "datapath/queued_caps.h"

#include <algorithm>

#include "datapath/gate_table.h"

namespace tidegate {
namespace {

constexpr Duration kLookGap = 10ms;
constexpr Duration kGapForEachCap = 5us;  // So that thousands of caps cost a few percent of a core.

constexpr double kFeedMemory = 0.01;  // In seconds of the cap.

// A report asks for this much more than is needed, so that a growing backlog calls for few of them.
constexpr double kMargin = 1.1;

// A report may wait in the same queue. If that stops, it has taken about so much traffic after the last
// report that got through.
constexpr double kUnreportedSeconds = 0.05;

// The part of the cap that this server forwards, or more. What its own reserve has cut off has not moved
// away.
[[nodiscard]] double passing_rate(Instant now, const Gate* gate, Share reserve) {
  if (gate == nullptr || now >= gate->demand.silent_at()) return 0;
  const double cap = std::max(1.0, bytes_per_second(kWholeCap, gate->allowance.cap()));
  const double slice = to_fraction(gate->allowance.slice()) * (1 + to_fraction(reserve));
  return std::min({gate->demand.rate() / cap, gate->slice_is_all ? slice : 1, 1.0});
}

// On all servers together, that fits in the promised 1%.
[[nodiscard]] Share negligible_backlog(const GateTable& gates) { return gates.ladder().even / 400; }

[[nodiscard]] bool owner_sees_room(const GateTable& gates, const Gate& gate) {
  return gates.has_pool(gate) && gate.fairness == Fairness{};
}

// The part of the cap that this server holds beyond its demand.
[[nodiscard]] double spare_rate(const GateTable& gates, const Gate* gate) {
  if (gate == nullptr || !owner_sees_room(gates, *gate)) return 0;
  const double cap = std::max(1.0, bytes_per_second(kWholeCap, gate->allowance.cap()));
  return to_fraction(gate->allowance.meter().share()) - gate->demand.rate() / cap;
}

}  // namespace

void QueuedCaps::Entry::follow_cap(Rate cap) {
  cap_bytes = std::max(1.0, bytes_per_second(kWholeCap, cap));
  const double ratio = rates_cap.change_to(cap);
  for (double& rate : rates) rate *= ratio;
}

void QueuedCaps::Entry::follow_feed(const KernelQueue& queue) {
  const std::optional<KernelQueue::Counts> before = std::exchange(counts, queue.counts);
  if (!counts || !before) {
    feed = counts ? 0 : 1;
    return;
  }
  const auto forwarded = static_cast<double>(counts->forwarded - before->forwarded);
  const double surprise = static_cast<double>(counts->entered - before->entered) - feed * forwarded;
  feed = std::min(1.0, feed + surprise / (forwarded + kFeedMemory * cap_bytes));
}

void QueuedCaps::Entry::follow(Instant now, double rate, const KernelQueue& queue) {
  if (rates_from < queue.oldest) {
    rates = {0, rates[0]};
    rates_from = now;
  }
  drops |= queue.drops;
  rates[0] = std::max(rates[0], rate);
  // Packets from before a cut may come faster than the cap. It need not bind those that leave soon.
  const bool is_old = queue.oldest < now - kWindow / 2;
  const double fastest = std::ranges::max(rates);
  const double highest = is_old ? fastest : std::min(fastest, 1.0);
  // Their rate may never have been measured, and the packet path may know of no debt for them.
  const double before_cut = is_old && queue.oldest < cut_at ? queue.own_bytes / cap_bytes : 0;
  const double backlog = std::min(queue.bytes / cap_bytes, queue.seconds * highest);
  const double delayed = std::exchange(delayed_bytes, 0) / cap_bytes;
  peaks[0] = {
      .rate = std::max(peaks[0].rate, highest),
      .backlog = std::max({peaks[0].backlog, backlog + delayed, before_cut}),
      .never_repaid = std::max({peaks[0].never_repaid, backlog * (1 - queue.repaid) + delayed, before_cut})};
  is_stalled = queue.is_stalled(now);
}

// If the cap is cut, or the queue goes on holding what it had at a cut.
bool QueuedCaps::Entry::may_matter_later(const KernelQueue& queue) const {
  return is_stalled ? std::ranges::max(rates) > 0 || queue.own_bytes > 0 : queue.oldest < cut_at;
}

// The slice must have the backlog to spare, even once the owner has cut the reserve out of it.
void QueuedCaps::Entry::use_room(double spare) {
  const double backlog = std::ranges::max(peaks, {}, &Peak::backlog).backlog;
  has_room = drops && spare - std::max(0.0, kMargin * backlog - to_fraction(told.now)) > backlog;
  if (!has_room) return;
  for (Peak& peak : peaks) peak.never_repaid = peak.backlog;
}

// The packet path makes up for less, the less traffic it has left. The owner cannot count on it at all once
// the server is silent.
QueueReserve QueuedCaps::Entry::reserve(double rate, double margin, Share negligible) const {
  const double backlog = std::ranges::max(peaks, {}, &Peak::backlog).backlog;
  if (backlog <= to_fraction(negligible)) return {};
  const auto share_of = [&](double part) { return to_share(std::min(1.0, margin * part)); };
  const double gone = std::max(0.0, 1 - rate / std::ranges::max(peaks, {}, &Peak::rate).rate);
  const double never_repaid = std::ranges::max(peaks, {}, &Peak::never_repaid).never_repaid;
  const double most = backlog + kUnreportedSeconds * rate;
  const auto bytes_of = [&](double part) { return static_cast<float>(margin * part * cap_bytes); };
  return {.now = share_of(std::lerp(never_repaid, backlog, gone)),
          .if_silent = share_of(most),
          .bytes = {bytes_of(most), bytes_of(backlog), is_stalled}};
}

void QueuedCaps::note_delayed(const GateTable& gates, CapId cap, double bytes) {
  const Gate* const gate = gates.find(cap);
  if (gate == nullptr || is_quiet(*gate) ||
      bytes <= bytes_per_second(negligible_backlog(gates), gate->allowance.cap()))
    return;
  double& most = entries_[cap].delayed_bytes;
  most = std::max(most, bytes);
}

void QueuedCaps::follow(Instant now, const GateTable& gates, bool is_held_up,
                        absl::FunctionRef<KernelQueue(CapId)> queue_of,
                        absl::FunctionRef<void(CapId)> has_news) {
  is_held_up_ = is_held_up;
  if (entries_.empty() || now < looked_at_ + kLookGap + kGapForEachCap * std::ssize(entries_)) return;
  looked_at_ = now;
  negligible_ = negligible_backlog(gates);
  const bool step_is_over = now >= next_step_;
  if (step_is_over) next_step_ = now + kWindow / kSteps;
  absl::erase_if(entries_, [&](auto& item) {
    auto& [cap, entry] = item;
    const KernelQueue queue = is_held_up ? queue_of(cap) : KernelQueue{};
    entry.follow_cap(gates.rate_of(cap));
    entry.follow_feed(queue);
    const double rate = entry.feed * passing_rate(now, gates.find(cap), entry.told.now);
    if (step_is_over) {
      std::shift_right(entry.peaks.begin(), entry.peaks.end(), 1);
      entry.peaks[0] = {};
    }
    entry.follow(now, rate, queue);
    entry.use_room(spare_rate(gates, gates.find(cap)));

    const QueueReserve needed = entry.reserve(rate, 1, negligible_);
    if (process_ == 0 && needed != QueueReserve{})
      process_ = static_cast<ProcessMark>(now.time_since_epoch().count()) | 1U;
    const auto is_off = [&](Share told, Share need) {
      return need > told + negligible_ || (step_is_over && kMargin * kMargin * need < told);
    };
    entry.has_news = is_off(entry.told.now, needed.now) || is_off(entry.told.if_silent, needed.if_silent) ||
                     entry.told.bytes.is_stalled != needed.bytes.is_stalled;
    if (entry.has_news) has_news(cap);
    return step_is_over && needed == QueueReserve{} && entry.told == QueueReserve{} &&
           !entry.may_matter_later(queue);
  });
}

bool QueuedCaps::has_news(CapId cap) const {
  const auto found = entries_.find(cap);
  return found != entries_.end() && found->second.has_news;
}

bool QueuedCaps::has_room(const GateTable& gates, const Gate& gate) const {
  if (!owner_sees_room(gates, gate)) return false;
  const auto found = entries_.find(gate.cap);
  return found == entries_.end() ? is_quiet(gate) : found->second.has_room;
}

void QueuedCaps::for_each_reserve(Instant now, const GateTable& gates,
                                  absl::FunctionRef<void(CapId, Share)> visit) const {
  for (const auto& [cap, entry] : entries_) {
    const double rate = std::min(passing_rate(now, gates.find(cap), 0), gates.usable_fraction(now, cap));
    visit(cap, entry.reserve(entry.feed * rate, kMargin, negligible_).now);
  }
}

QueueReserve QueuedCaps::tell(Instant now, const Gate& gate) {
  const auto found = entries_.find(gate.cap);
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  entry.has_news = false;
  entry.told = entry.reserve(entry.feed * passing_rate(now, &gate, entry.told.now), kMargin, negligible_);
  if (entry.told != QueueReserve{}) entry.told.process = process_;
  return entry.told;
}

}  // namespace tidegate
