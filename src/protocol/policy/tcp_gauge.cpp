#include "policy/tcp_gauge.h"

#include <algorithm>
#include <utility>

namespace tidegate {

void TcpGauge::count(Instant now, double bytes, bool is_tcp, const Shaper& shaper) {
  if (!is_tcp && tcp_part_ == 0) return;
  const double weight = std::min(bytes / tuning::kFullPacket, 1.0) / tuning::kMostLumps;
  tcp_part_ += static_cast<float>(((is_tcp ? 1 : 0) - tcp_part_) * weight);
  if (tcp_part_ < 1e-6F) tcp_part_ = 0;
  const double gap = to_seconds(std::min<Duration>(now - std::exchange(counted_at_, now), kWindow));
  const double wait = to_seconds(std::min(shaper.wait(now, shaper.rate()), tuning::kTcpQueue));
  wait_ += static_cast<float>((wait - wait_) * gap / (gap + 2 * to_seconds(tuning::kTcpQueue)));
}

double TcpGauge::pressure() const {
  return is_mostly_tcp() ? 1 + tuning::kTcpPressure * wait_ / to_seconds(tuning::kTcpQueue) : 1;
}

// A burst would return as a hole a second later, and TCP would take that for congestion.
void TcpGauge::adapt(Limits& limits, double share, double cap) const {
  if (!is_mostly_tcp()) return;
  limits.burst = std::min(limits.burst, 2 * tuning::kFullPacket + share * to_seconds(tuning::kSliceBurst));
  limits.queue = std::clamp(from_seconds(kSmallestBuffer / std::max(kSmallestBuffer, cap)), tuning::kTcpQueue,
                            tuning::kLongestQueue);
  limits.light_queue = tuning::kLongestSliceQueue;
  limits.lump = 0;
}

}  // namespace tidegate
