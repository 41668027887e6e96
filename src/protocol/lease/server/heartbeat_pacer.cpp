#include "lease/server/heartbeat_pacer.h"

namespace tidegate::lease {
namespace {

// From all servers together to each replica. They take a twentieth of its core.
constexpr std::int64_t kExtraBeatsPerSecond = 4000;

// A server that has not hurried lately may do so this many times in a row.
constexpr std::int64_t kBurst = 3;

}  // namespace

HeartbeatPacer::HeartbeatPacer(Instant now, std::uint64_t random)
    : next_regular_(now + Duration{random % kRegularGap.count()}) {
  if (next_regular_ - kHeartbeatGap >= now) next_halfway_ = next_regular_ - kHeartbeatGap;
}

void HeartbeatPacer::set_roster_size(std::size_t servers) {
  price_ = Duration{1s} * static_cast<std::int64_t>(servers) / kExtraBeatsPerSecond;
}

Instant HeartbeatPacer::may_hurry_from() const { return paid_by_ - (kBurst - 1) * price_; }

void HeartbeatPacer::on_beat(Instant now, bool is_eager) {
  if (now < next_beat()) paid_by_ = std::max(paid_by_, now) + price_;
  if (now >= next_regular_) next_regular_ += ((now - next_regular_) / kRegularGap + 1) * kRegularGap;
  if (now >= next_halfway_) next_halfway_ = kNever;
  const Instant halfway = next_regular_ - kHeartbeatGap;
  if (is_eager && now < halfway && price_ <= kHeartbeatGap) next_halfway_ = halfway;
}

}  // namespace tidegate::lease
