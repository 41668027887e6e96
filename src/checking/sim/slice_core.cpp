#include "sim/slice_core.h"

#include <algorithm>
#include <utility>

namespace tidegate::sim {

void SliceCore::start(SliceThread& work) {
  work_ = &work;
  pacer_ = RoundPacer(kAllocatorRoundGap);
  used_before_ = processor_.time_used();
  datagrams_ = 0;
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
    ++datagrams_;
    processor_.count_message(bytes.size());
    with_parsed(bytes, [&](const wire::Envelope& message) { work_->receive(now, from, message.slice()); });
  });
}

void SliceCore::send(NodeId to, const wire::Envelope& message) {
  ++datagrams_;
  process_.send_on(&processor_, to, message);
}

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
    arm_timer(work_->next_deadline());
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
  add(Processor::Lane::kTimer, [this](Instant now) {
    work_->tick(now);
    armed_for_ = kNever;
    processor_.stall(std::max(now, pacer_.next_round(now, work_->next_deadline())) - now);
  });
}

}  // namespace tidegate::sim
