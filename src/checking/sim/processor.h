#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "sim/shared_cores.h"
#include "sim/world.h"

namespace tidegate::sim {

// A core on which a node's code takes time, so that it can be overloaded. A step has its effects at once, and
// the next waits until its time has passed. As in the daemon, messages between replicas go first, and then
// other urgent ones. The timer gets a turn between runs of messages, and other work gets one between batches
// of packets.
class Processor final : private Sleeper {
 public:
  enum class Lane : std::uint8_t { kReplicas, kUrgent, kTimer, kOrdinary, kPackets };
  using Work = std::function<void()>;

  // A socket holds this many messages, and drops those that come when it is full.
  static constexpr std::size_t kSocketMessages = 4096;

  Processor(World& world, const CodeTime& code_time) : world_(world), code_time_(code_time) {}

  // Runs it at once if the core is free. Work is lost if too much of its lane waits, and ordinary work
  // also if it waits for too long.
  void add(Lane lane, Work work);

  // Each adds to the time of the step under way.
  void count_message(std::size_t slice_bytes) {
    cost_ += code_time_.message;
    count_slice_bytes(slice_bytes);
  }
  void count_slice_bytes(std::size_t bytes) {
    cost_ += static_cast<std::int64_t>(bytes) * code_time_.slice_byte;
  }
  void count_packets(std::size_t packets) { cost_ += static_cast<std::int64_t>(packets) * code_time_.packet; }
  void count_forwarded(std::size_t packets) {
    cost_ += static_cast<std::int64_t>(packets) * code_time_.forwarding;
  }

  // From now on it runs only in its turns on those cores.
  void share(SharedCores& cores, SharedCores::Priority priority) {
    shared_ = &cores;
    priority_ = priority;
  }

  void clear() { lanes_ = {}; }

  // It does nothing for so long, as a thread that the host has set aside.
  void stall(Duration length) { free_at_ = std::max(free_at_, world_.now() + length); }

  [[nodiscard]] Duration time_used() const { return time_used_; }

 private:
  void wake(std::uint32_t tag) override;
  void run(Lane lane, const Work& work);
  void wake_for_next();
  void await_turn();
  [[nodiscard]] std::optional<Lane> next_lane() const;
  [[nodiscard]] std::optional<Lane> next_phase() const;

  World& world_;
  CodeTime code_time_;
  std::array<std::deque<Work>, 5> lanes_;
  bool busy_ = false;  // A step is under way, or a wake-up is set.
  Duration cost_{};
  Duration time_used_{};
  TrueTime step_ends_ = -kForever;
  TrueTime free_at_ = -kForever;  // Later than that, if it has stalled.
  TrueTime turn_ends_ = -kForever;
  TrueTime timer_due_ = -kForever;  // From then on, the timer goes before urgent messages.
  TrueTime batch_due_ = -kForever;  // From then on, packets go before whatever else waits.

  SharedCores* shared_ = nullptr;
  SharedCores::Priority priority_{};
  SharedCores* running_on_ = nullptr;
  TrueTime running_since_{};
  Lane phase_ = Lane::kTimer;
  Duration phase_began_{};  // In time used.
};

}  // namespace tidegate::sim
