#include "datapath/queued_caps.h"

#include <algorithm>

#include "datapath/gate_table.h"

namespace tidegate {
namespace {

constexpr Duration kLookGap = 10ms;
constexpr Duration kGapForEachCap = 2us;  // So that thousands of caps cost a few percent of a core.

constexpr Duration kFeedMemory = 20ms;

// A report asks for this much more than is needed, so that a growing backlog calls for few of them.
constexpr double kMargin = 1.1;

// A report may wait in the same queue. If that stops, it has taken about so much traffic after the last
// report that got through.
constexpr double kUnreportedSeconds = 0.05;

// The part of the cap that this server forwards, or more.
[[nodiscard]] double passing_rate(Instant now, const Gate* gate) {
  if (gate == nullptr || now >= gate->demand.silent_at()) return 0;
  const double cap = std::max(1.0, bytes_per_second(kWholeCap, gate->allowance.cap()));
  return std::min(gate->demand.rate() / cap, gate->slice_is_all ? to_fraction(gate->allowance.slice()) : 1);
}

}  // namespace

void QueuedCaps::Entry::follow_feed(Duration gap, const KernelQueue& queue, double cap_bytes) {
  const std::optional<std::uint64_t> before = std::exchange(entered, queue.entered);
  if (!entered || !before) {
    feed = entered ? 0 : 1;
    return;
  }
  const double surprise = static_cast<double>(*entered - *before) / cap_bytes - feed * to_seconds(gap);
  feed += surprise / to_seconds(gap + kFeedMemory);
}

void QueuedCaps::Entry::follow(Instant now, double rate, const KernelQueue& queue, double cap_bytes) {
  if (rates_from < queue.oldest) {
    rates = {0, rates[0]};
    rates_from = now;
  }
  rates[0] = std::max(rates[0], rate);
  const double highest = std::ranges::max(rates);
  const double backlog = std::min(queue.bytes / cap_bytes, queue.seconds * highest);
  peaks[0] = {.rate = std::max(peaks[0].rate, highest),
              .backlog = std::max(peaks[0].backlog, backlog),
              .never_repaid = std::max(peaks[0].never_repaid, backlog * (1 - queue.repaid))};
}

// The packet path makes up for less, the less traffic it has left. The owner cannot count on it at all once
// the server is silent.
QueueReserve QueuedCaps::Entry::reserve(double rate, double margin, Share negligible) const {
  const double backlog = std::ranges::max(peaks, {}, &Peak::backlog).backlog;
  if (backlog <= to_fraction(negligible)) return {};
  const auto share_of = [&](double part) { return to_share(std::min(1.0, margin * part)); };
  const double gone = std::max(0.0, 1 - rate / std::ranges::max(peaks, {}, &Peak::rate).rate);
  const double never_repaid = std::ranges::max(peaks, {}, &Peak::never_repaid).never_repaid;
  return {.now = share_of(std::lerp(never_repaid, backlog, gone)),
          .if_silent = share_of(backlog + kUnreportedSeconds * rate)};
}

void QueuedCaps::follow(Instant now, const GateTable& gates, bool is_held_up,
                        absl::FunctionRef<KernelQueue(CapId)> queue_of,
                        absl::FunctionRef<void(CapId)> has_news) {
  is_held_up_ = is_held_up;
  if (entries_.empty() || now < looked_at_ + kLookGap + kGapForEachCap * std::ssize(entries_)) return;
  const Duration gap = now - std::max(std::exchange(looked_at_, now), now - kWindow);
  negligible_ = gates.ladder().even / 400;  // On all servers together, that fits in the promised 1%.
  const bool half_is_over = now >= next_half_second_;
  if (half_is_over) next_half_second_ = now + kWindow / 2;
  absl::erase_if(entries_, [&](auto& item) {
    auto& [cap, entry] = item;
    const KernelQueue queue = is_held_up ? queue_of(cap) : KernelQueue{};
    const double cap_bytes = std::max(1.0, bytes_per_second(kWholeCap, gates.rate_of(cap)));
    if (is_held_up) entry.follow_feed(gap, queue, cap_bytes);
    const double rate = std::min(entry.feed, passing_rate(now, gates.find(cap)));
    if (half_is_over) entry.peaks = {Peak{}, entry.peaks[0], entry.peaks[1]};
    entry.follow(now, rate, queue, cap_bytes);

    const QueueReserve needed = entry.reserve(rate, 1, negligible_);
    const auto is_off = [&](Share told, Share need) {
      return need > told + negligible_ || (half_is_over && 2 * need < told);
    };
    entry.has_news = is_off(entry.told.now, needed.now) || is_off(entry.told.if_silent, needed.if_silent);
    if (entry.has_news) has_news(cap);
    return half_is_over && needed == QueueReserve{} && entry.told == QueueReserve{};
  });
}

bool QueuedCaps::has_news(CapId cap) const {
  const auto found = entries_.find(cap);
  return found != entries_.end() && found->second.has_news;
}

QueueReserve QueuedCaps::tell(Instant now, const Gate& gate) {
  const auto found = entries_.find(gate.cap);
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  entry.has_news = false;
  entry.told = entry.reserve(std::min(entry.feed, passing_rate(now, &gate)), kMargin, negligible_);
  return entry.told;
}

}  // namespace tidegate
