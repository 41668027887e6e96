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
  if (!busy_ && free_at_ <= world_.now() && shared_ == nullptr) return run(lane, work);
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
  const bool has_stalled = world_.now() < free_at_;
  const std::optional<Lane> lane = next_lane();
  if (const Duration turn = world_.now() - running_since_;
      running_on_ != nullptr && (has_stalled || !lane || turn >= SharedCores::kLongestTurn))
    std::exchange(running_on_, nullptr)->give_back(priority_, turn);
  if (has_stalled || !lane) return wake_for_next();
  if (shared_ != nullptr && running_on_ == nullptr) return await_turn();
  std::deque<Work>& waiting = lanes_.at(static_cast<std::size_t>(*lane));
  const Work work = std::move(waiting.front());
  waiting.pop_front();
  run(*lane, work);
}

void Processor::run(Lane lane, const Work& work) {
  busy_ = true;
  if (lane >= Lane::kTimer && std::exchange(phase_, lane) != lane) phase_began_ = time_used_;
  cost_ = code_time_.step;
  const bool measured = code_time_.slowdown > 0;
  const Duration start = measured ? thread_time() : 0ns;
  work();
  if (measured) cost_ += from_seconds(to_seconds(thread_time() - start) * code_time_.slowdown);
  time_used_ += cost_;
  step_ends_ = world_.now() + cost_;
  free_at_ = std::max(free_at_, step_ends_);
  if (lane == Lane::kTimer) turn_ends_ = free_at_ + kTurnLength;
  if (lane == Lane::kPackets) batch_due_ = free_at_ + kTurnLength;
  wake_for_next();
}

void Processor::wake_for_next() {
  busy_ = running_on_ != nullptr || next_lane();
  if (busy_) world_.events.wake_at(running_on_ != nullptr ? step_ends_ : free_at_, *this);
}

void Processor::await_turn() {
  shared_->request(priority_, [this, cores = shared_] {
    running_on_ = cores;
    running_since_ = world_.now();
    time_used_ += SharedCores::kWakeUp;
    step_ends_ = world_.now() + SharedCores::kWakeUp;
    wake_for_next();
  });
}

std::optional<Processor::Lane> Processor::next_lane() const {
  const auto& [replicas, urgent, timer, ordinary, packets] = lanes_;
  if (shared_ != nullptr && replicas.empty()) return urgent.empty() ? next_phase() : Lane::kUrgent;
  if (!packets.empty() && world_.now() >= batch_due_) return Lane::kPackets;
  if (!replicas.empty()) return Lane::kReplicas;
  if (!timer.empty() && world_.now() >= timer_due_) return Lane::kTimer;
  if (!urgent.empty()) return Lane::kUrgent;
  if (!ordinary.empty() && (timer.empty() || world_.now() < turn_ends_)) return Lane::kOrdinary;
  if (!timer.empty()) return Lane::kTimer;
  return packets.empty() ? std::nullopt : std::optional(Lane::kPackets);
}

// With waits for a core, all work is overdue at once, and the order of the daemon's loop decides.
std::optional<Processor::Lane> Processor::next_phase() const {
  const auto has_work = [&](Lane lane) { return !lanes_.at(static_cast<std::size_t>(lane)).empty(); };
  if (phase_ == Lane::kOrdinary && has_work(phase_) && time_used_ < phase_began_ + kTurnLength) return phase_;
  std::array loop{Lane::kPackets, Lane::kOrdinary, Lane::kTimer};
  std::ranges::rotate(loop, std::ranges::find(loop, phase_) + 1);
  const auto* const next = std::ranges::find_if(loop, has_work);
  return next == loop.end() ? std::nullopt : std::optional(*next);
}

}  // namespace tidegate::sim
