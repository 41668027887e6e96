#include "sim/processor.h"

#include <ctime>
#include <utility>

namespace tidegate::sim {
namespace {

constexpr Duration kMessageCost = 5us;
constexpr Duration kTurnLength = 10ms;
constexpr std::size_t kMostWaiting = 65536;
constexpr Duration kStaleAfter = 250ms;

[[nodiscard]] Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace

void Processor::add(Lane lane, Work work) {
  std::deque<Work>& waiting = lanes_.at(static_cast<std::size_t>(lane));
  if (lane != Lane::kOrdinary) {
    waiting.push_back(std::move(work));
  } else if (waiting.size() < kMostWaiting) {
    waiting.emplace_back([this, stale_at = world_.now() + kStaleAfter, work = std::move(work)] {
      if (world_.now() <= stale_at) work();
    });
  }
  if (!std::exchange(running_, true)) world_.events.wake_at(world_.now(), *this);
}

void Processor::wake(std::uint32_t /*tag*/) {
  std::deque<Work>* const lane = next_lane();
  running_ = lane != nullptr;
  if (!running_) return;
  const Work work = std::move(lane->front());
  lane->pop_front();
  messages_ = 0;
  const Duration start = thread_time();
  work();
  const Duration cost = thread_time() - start + messages_ * kMessageCost;
  const TrueTime done = world_.now() + from_seconds(to_seconds(cost) * (world_.now() < 0ns ? 0 : slowdown_));
  if (lane == &lanes_[static_cast<std::size_t>(Lane::kTimer)]) turn_ends_ = done + kTurnLength;
  world_.events.wake_at(done, *this);
}

std::deque<Processor::Work>* Processor::next_lane() {
  auto& [urgent, timer, ordinary] = lanes_;
  if (!urgent.empty()) return &urgent;
  if (!ordinary.empty() && (timer.empty() || world_.now() < turn_ends_)) return &ordinary;
  return timer.empty() ? nullptr : &timer;
}

}  // namespace tidegate::sim
