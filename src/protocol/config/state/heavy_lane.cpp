#include "config/state/heavy_lane.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

constexpr Duration kCheckGap = 5ms;
constexpr Duration kLongestWait = 2s;  // Leaves a call the time to be saved.

// A server that takes longer than this over one change has lost its lease anyway.
constexpr Duration kPatienceWithServers = 1s;

}  // namespace

void HeavyLane::enter(Instant now, Turn turn) {
  if (waiting_.empty()) next_check_ = now;
  waiting_.push_back({now, std::move(turn)});
}

void HeavyLane::leave(Instant now) {
  occupant_.reset();
  next_check_ = now;
}

void HeavyLane::go_back(Instant now) {
  waiting_.push_front(std::move(occupant_.value()));
  leave(now);
}

void HeavyLane::tick(Instant now, absl::FunctionRef<Servers()> servers) {
  next_check_ = now + kCheckGap;
  const auto take_first = [&] {
    Waiter first = std::move(waiting_.front());
    waiting_.pop_front();
    held_since_ = kNever;
    return first;
  };
  while (!waiting_.empty() && now >= waiting_.front().since + kLongestWait) {
    take_first().turn(now, absl::ResourceExhaustedError(
                               "other large changes are ahead of this one, so it was not made; try again"));
  }
  if (occupant_ || waiting_.empty()) return;
  held_since_ = std::min(held_since_, now);
  const Servers state = servers();
  if (state == Servers::kMakingRoom ||
      (state == Servers::kLagging && now < held_since_ + kPatienceWithServers))
    return;
  turn_began_ = now;
  occupant_.emplace(take_first()).turn(now, absl::OkStatus());
}

}  // namespace tidegate
