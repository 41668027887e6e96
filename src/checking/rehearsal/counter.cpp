#include "rehearsal/counter.h"

#include <algorithm>

#include "base/check.h"

namespace tidegate::rehearsal {

using audit::PacketRecord;

Counter::Counter(const ServerLoad& load, const Board& board)
    : load_(load),
      board_(board),
      admitted_(load.lanes.size()),
      released_(load.lanes.size()),
      held_(TIDEGATE_MAX_TICKETS) {
  // So that the traffic seldom waits for a fresh page.
  std::ranges::fill(board.room().first(load.steps() * 3 / 2), audit::PacketCount{});
}

void Counter::count_admitted(Duration now, const Generator::Batch& batch,
                             std::span<const tidegate_decision> decisions, bool in_time) {
  const std::uint32_t now_us = PacketRecord::time_of(now);
  for (std::size_t i = 0; i < decisions.size(); ++i) {
    const std::uint32_t lane = batch.lanes[i];
    const std::uint32_t bytes = batch.packets[i].length;
    if (decisions[i].verdict == TIDEGATE_HOLD) {
      Held& held = held_.at(decisions[i].ticket);
      check(held.bytes == 0, "a ticket is given out once");
      held = {lane, bytes, now_us};
      continue;
    }
    const bool forwarded = decisions[i].verdict != TIDEGATE_DROP && in_time;
    Open& open = admitted_[lane][static_cast<std::size_t>(forwarded)];
    if (!open.takes(now_us)) begin(open, lane, now_us, 0, forwarded);
    ++open.count->packets;
    open.count->bytes += bytes;
  }
}

void Counter::count_released(Duration now, std::span<const tidegate_decision> decisions, bool in_time) {
  for (const tidegate_decision& decision : decisions) {
    Held& held = held_.at(decision.ticket);
    check(held.bytes > 0, "only a held packet is released");
    settle(held, PacketRecord::time_of(now), decision.verdict != TIDEGATE_DROP && in_time);
  }
}

void Counter::finish(Duration now) {
  for (Held& held : held_) {
    if (held.bytes > 0) settle(held, PacketRecord::time_of(now), false);
  }
}

void Counter::settle(Held& held, std::uint32_t now_us, bool forwarded) {
  Open& open = released_[held.lane][static_cast<std::size_t>(forwarded)];
  const std::uint32_t sent_step = held.sent_us / load_.lanes[held.lane].step_us;
  if (!open.takes(now_us) || open.sent_step != sent_step) {
    begin(open, held.lane, now_us, now_us - held.sent_us, forwarded);
    open.sent_step = sent_step;
  }
  ++open.count->packets;
  open.count->bytes += std::exchange(held.bytes, 0);
}

void Counter::begin(Open& open, std::uint32_t lane, std::uint32_t now_us, std::uint32_t waited_us,
                    bool forwarded) {
  const Lane& own = load_.lanes[lane];
  const std::uint32_t step_start_us = now_us - now_us % own.step_us;
  const std::uint32_t lane_start_us =
      PacketRecord::time_of(std::chrono::floor<std::chrono::milliseconds>(own.start));
  const std::uint32_t at_us = std::max(step_start_us, lane_start_us);
  Board::Notes& notes = board_.notes();
  notes.overflowed |= notes.counts == notes.capacity;
  open.count = notes.overflowed ? &spilled_ : &board_.room()[notes.counts++];
  open.until_us = step_start_us + own.step_us;
  *open.count = {.sent_us = at_us - std::min(at_us, waited_us),
                 .received_us = forwarded ? at_us : PacketRecord::kNotReceived,
                 .row = own.row,
                 .server = load_.server};
}

}  // namespace tidegate::rehearsal
