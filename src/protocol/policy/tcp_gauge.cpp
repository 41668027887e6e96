#include "policy/tcp_gauge.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

// In bytes. A longer burst would return as a hole a second later, and TCP would take that for congestion.
[[nodiscard]] double short_burst(double share) {
  return 2 * tuning::kFullPacket + share * to_seconds(tuning::kSliceBurst);
}

}  // namespace

void TcpGauge::count(Instant now, double bytes, bool is_tcp, const Shaper& shaper, Duration lane_wait) {
  if (!is_tcp && tcp_part_ == 0 && !has_tcp()) return;
  // A lane's report stands for many packets, and must outweigh one that the control thread has seen itself.
  const double memory =
      std::max(tuning::kMostLumps * tuning::kFullPacket, shaper.rate() * to_seconds(tuning::kTcpQueue));
  const double weight = std::min(bytes / memory, 1 / tuning::kMostLumps);
  tcp_part_ += static_cast<float>(((is_tcp ? 1 : 0) - tcp_part_) * weight);
  if (tcp_part_ < 1e-6F) tcp_part_ = 0;
  if (is_tcp && tcp_part_ > tuning::kFloorMargin) notable_until_ = now + tuning::kOverloadMemory;
  const double gap = to_seconds(std::min<Duration>(now - std::exchange(counted_at_, now), kWindow));
  const Duration longest_pause = wanted(now) > 0 ? tuning::kLongestDebt : tuning::kLongestPlanGap;
  const double pause = gap < to_seconds(longest_pause) ? gap : 0;
  pause_ = static_cast<float>(std::max(pause, pause_ * (1 - gap / to_seconds(tuning::kOverloadMemory))));
  const double wait =
      to_seconds(std::min(std::max(shaper.wait(now, shaper.rate()), lane_wait), tuning::kTcpQueue));
  wait_ += static_cast<float>((wait - wait_) * gap / (gap + 2 * to_seconds(tuning::kTcpQueue)));
  if (shaper.rate() > 0) count_waste(gap, bytes, shaper.rate());
}

// Senders that back off overflow too little to matter, and a steady flood has no lulls.
void TcpGauge::count_waste(double gap, double bytes, double share) {
  const double wasted = std::clamp<double>(gap - backlog_, 0, overflow_);
  double backlog = std::max(0.0, backlog_ - gap);
  double overflow = overflow_ - wasted;
  const bool fits = backlog <= short_burst(share) / share + to_seconds(tuning::kTcpQueue);
  (fits ? backlog : overflow) += bytes / share;
  const auto faded = [&](double seconds) {
    return static_cast<float>(
        std::clamp(seconds - tuning::kHarmlessHole * gap, 0.0, to_seconds(tuning::kLongestQueue)));
  };
  backlog_ = static_cast<float>(std::min(backlog, to_seconds(tuning::kLongestQueue)));
  overflow_ = faded(overflow);
  margin_ = faded(margin_ + tuning::kFewestLumps * wasted);
}

double TcpGauge::pressure() const {
  return is_mostly_tcp() ? 1 + tuning::kTcpPressure * wait_ / to_seconds(tuning::kTcpQueue) : 1;
}

void TcpGauge::want_more(Instant now, double rate, double cap) {
  const Instant until = now + tuning::kOverloadMemory;
  // The last wish needs time to be met.
  if (until < wanted_until_ + tuning::kBatchSpan) return;
  const double more = std::min(cap, tuning::kSurgeRise * std::max<double>(rate, wanted(now)));
  if (more <= tuning::kDensePackets * tuning::kFullPacket) return;
  wanted_ = static_cast<float>(more);
  wanted_until_ = until;
}

void TcpGauge::adapt(Limits& limits, double share, double cap) const {
  if (!is_mostly_tcp()) return;
  limits.burst = std::min(limits.burst, short_burst(share) + share * margin_);
  const Duration shortest = std::clamp(from_seconds(kSmallestBuffer / std::max(kSmallestBuffer, cap)),
                                       tuning::kTcpQueue, tuning::kLongestQueue);
  limits.queue = std::clamp(limits.queue, shortest, shortest + from_seconds(margin_));
  limits.lump = std::min(limits.lump, share * margin_);
}

}  // namespace tidegate
