#include "sim/slice_core.h"

#include <algorithm>
#include <utility>

namespace tidegate::sim {

void SliceCore::start(SliceThread& work) {
  work_ = &work;
  pacer_ = SlicePacer(id_);
  used_before_ = processor_.time_used();
}

void SliceCore::crash() {
  work_ = nullptr;
  processor_.clear();
  backlog_.clear();
  armed_for_ = kNever;
  ++timer_;
}

void SliceCore::thaw() {
  for (auto& [lane, step] : std::exchange(backlog_, {})) add(lane, std::move(step));
}

void SliceCore::deliver(NodeId from, const std::string& bytes) {
  add(Processor::Lane::kOrdinary, [this, from, bytes](Instant now) {
    with_parsed(bytes, [&](const wire::Envelope& envelope) {
      std::size_t own_bytes = bytes.size();  // The others cost the thread that is handed them.
      for (const wire::SliceMessage& message : envelope.slice().messages())
        own_bytes -= work_->runs(message.shard()) ? 0 : message.ByteSizeLong();
      processor_.count_message(own_bytes);
      work_->receive(now, from, envelope.slice());
    });
    arm_timer(work_->next_deadline());
  });
}

void SliceCore::send(NodeId to, const wire::Envelope& message) { process_.send_on(&processor_, to, message); }

void SliceCore::add(Processor::Lane lane, Step step) {
  if (work_ == nullptr) return;
  processor_.add(lane, [this, lane, step = std::move(step)] {
    if (process_.state() == Process::State::kPaused) {
      if (lane == Processor::Lane::kTimer || backlog_.size() < Processor::kSocketMessages)
        backlog_.emplace_back(lane, step);
      return;
    }
    const Stopwatch stopwatch(world_.conditions.meter_cpu ? &process_.costs.slice_thread_cpu.at(id_)
                                                          : nullptr);
    step(process_.now());
  });
}

void SliceCore::arm_timer(Instant deadline) {
  if (work_ == nullptr || deadline >= armed_for_) return;
  armed_for_ = deadline;
  world_.events.wake_at(process_.firing_time(std::max(deadline, process_.now())), *this, ++timer_);
}

void SliceCore::wake(std::uint32_t tag) {
  if (tag != timer_) return;
  armed_for_ = kLongAgo;  // It is not set again while it waits for its turn.
  go_on_with_round(kNever);
}

// Each part that has been handed over is a step of its own, as it takes time. The last step ends the round.
void SliceCore::go_on_with_round(Instant start) {
  add(Processor::Lane::kTimer, [this, start](Instant now) {
    const Instant began = std::min(start, now);
    const bool has_time = now < began + SlicePacer::kLongestDelivery;
    if (const wire::SliceBundle* const part = has_time ? work_->receive_handed(now) : nullptr) {
      if (world_.conditions.allocator_code.slice_byte > 0s) {
        for (const wire::SliceMessage& message : part->messages())
          processor_.count_slice_bytes(message.ByteSizeLong());
      }
      return go_on_with_round(began);
    }
    work_->tick(now);
    const SlicePacer::Pause pause = pacer_.after_round(began, work_->next_deadline());
    processor_.stall(std::max(now, pause.earliest_end) - now);
    armed_for_ = kNever;
    arm_timer(pause.latest_end);
  });
}

}  // namespace tidegate::sim
