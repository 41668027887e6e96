#include "net/send_window.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr Duration kQueueTime = 10ms;

// With fewer, the peer may put off its acknowledgement.
constexpr std::size_t kLeastSegments = 3;

// A path is taken to carry this much until it has been measured: 8 Mbps.
constexpr Duration kTimePerByte = 1us;

// A limit that is not reached halves so often, as the path may have become slower.
constexpr Duration kHalfLife = 1s;

}  // namespace

std::size_t SendWindow::room(Instant now) {
  for (; limit_ > first_limit_ && now >= limit_set_at_ + kHalfLife; limit_set_at_ += kHalfLife)
    limit_ = std::max(limit_ / 2, first_limit_);
  return limit_ - std::min(limit_, unacknowledged_);
}

void SendWindow::observe(Instant now, const Reading& reading) {
  const std::size_t before = limit_;
  acknowledged_since_ += unacknowledged_ - std::min(unacknowledged_, reading.unacknowledged);
  unacknowledged_ = reading.unacknowledged;
  const std::size_t least = kLeastSegments * reading.segment_bytes;
  first_limit_ = std::max<std::size_t>(least, reading.least_round_trip / kTimePerByte);
  if (limit_ == 0) limit_ = first_limit_;
  const Duration period = 2 * reading.least_round_trip + kQueueTime;
  if (measured_since_ != kNever && now < measured_since_ + period) {
    limit_ = std::max(limit_, acknowledged_since_);
  } else {
    if (measured_since_ != kNever)
      limit_ = acknowledged_since_ * period.count() / (now - measured_since_).count();
    measured_since_ = now;
    acknowledged_since_ = 0;
  }
  limit_ = std::max(limit_, least);
  if (limit_ != before) limit_set_at_ = now;
}

void SendWindow::note_written(std::size_t bytes, bool has_more) {
  unacknowledged_ += bytes;
  if (!has_more) measured_since_ = kNever;
}

}  // namespace tidegate
