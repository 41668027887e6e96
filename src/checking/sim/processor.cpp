#include "sim/processor.h"

#include <ctime>
#include <utility>

namespace tidegate::sim {
namespace {

constexpr Duration kTurnLength = 10ms;
constexpr Duration kLongestRead = 20ms;  // As in net/transport.cpp.
constexpr std::size_t kMostWaiting = 65536;
constexpr Duration kStaleAfter = 250ms;

[[nodiscard]] Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace

void Processor::add(Lane lane, Work work) {
  if (!busy_ && free_at_ <= world_.now()) return run(lane, work);
  std::deque<Work>& waiting = lanes_.at(static_cast<std::size_t>(lane));
  if (lane == Lane::kTimer) timer_due_ = world_.now() + kLongestRead;
  if (lane != Lane::kOrdinary) {
    if (waiting.size() < kSocketMessages) waiting.push_back(std::move(work));
  } else if (waiting.size() < kMostWaiting) {
    waiting.emplace_back([this, stale_at = world_.now() + kStaleAfter, work = std::move(work)] {
      if (world_.now() <= stale_at) work();
    });
  }
  if (!busy_) wake_for_next();
}

void Processor::wake(std::uint32_t /*tag*/) {
  if (world_.now() < free_at_) return wake_for_next();  // It has stalled meanwhile.
  busy_ = false;
  const std::optional<Lane> lane = next_lane();
  if (!lane) return;
  std::deque<Work>& waiting = lanes_.at(static_cast<std::size_t>(*lane));
  const Work work = std::move(waiting.front());
  waiting.pop_front();
  run(*lane, work);
}

void Processor::run(Lane lane, const Work& work) {
  busy_ = true;
  cost_ = code_time_.step;
  const bool measured = code_time_.slowdown > 0;
  const Duration start = measured ? thread_time() : 0ns;
  work();
  if (measured) cost_ += from_seconds(to_seconds(thread_time() - start) * code_time_.slowdown);
  time_used_ += cost_;
  free_at_ = std::max(free_at_, world_.now() + cost_);
  if (lane == Lane::kTimer) turn_ends_ = free_at_ + kTurnLength;
  if (lane == Lane::kPackets) batch_due_ = free_at_ + kTurnLength;
  wake_for_next();
}

void Processor::wake_for_next() {
  busy_ = next_lane().has_value();
  if (busy_) world_.events.wake_at(free_at_, *this);
}

std::optional<Processor::Lane> Processor::next_lane() const {
  const auto& [replicas, urgent, timer, ordinary, packets] = lanes_;
  if (!packets.empty() && world_.now() >= batch_due_) return Lane::kPackets;
  if (!replicas.empty()) return Lane::kReplicas;
  if (!timer.empty() && world_.now() >= timer_due_) return Lane::kTimer;
  if (!urgent.empty()) return Lane::kUrgent;
  if (!ordinary.empty() && (timer.empty() || world_.now() < turn_ends_)) return Lane::kOrdinary;
  if (!timer.empty()) return Lane::kTimer;
  return packets.empty() ? std::nullopt : std::optional(Lane::kPackets);
}

}  // namespace tidegate::sim
