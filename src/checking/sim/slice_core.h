#pragma once

#include <functional>
#include <string>
#include <vector>

#include "daemon/slice_pacer.h"
#include "session/threads/slice_thread.h"
#include "sim/process.h"

namespace tidegate::sim {

// One of an allocator's slice threads, with its socket, its timer and a core of its own.
class SliceCore final : public Outbox, private Sleeper {
 public:
  SliceCore(World& world, Process& process, SliceThreadId id)
      : world_(world), process_(process), id_(id), processor_(world, world.conditions.allocator_code) {}

  void start(SliceThread& work);
  void crash();
  void thaw();

  void deliver(NodeId from, const std::string& bytes);
  void wake_soon() { arm_timer(kLongAgo); }
  void stall(Duration length) { processor_.stall(length); }
  void share(SharedCores& cores, SharedCores::Priority priority) { processor_.share(cores, priority); }
  [[nodiscard]] Duration time_used() const { return processor_.time_used() - used_before_; }

 private:
  using Step = std::function<void(Instant now)>;

  void send(NodeId to, const wire::Envelope& message) override;
  void wake(std::uint32_t tag) override;
  void go_on_with_round(Instant start);
  void arm_timer(Instant deadline);
  void add(Processor::Lane lane, Step step);

  World& world_;
  Process& process_;
  SliceThreadId id_;
  Processor processor_;
  Duration used_before_{};  // Its last start.
  SliceThread* work_ = nullptr;
  std::vector<std::pair<Processor::Lane, Step>> backlog_;  // What came during a pause.
  SlicePacer pacer_{id_};
  Instant armed_for_ = kNever;
  std::uint32_t timer_ = 0;  // The tag of the one timer event that still counts.
};

}  // namespace tidegate::sim
