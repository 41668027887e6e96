#include "lab/dispatcher.h"

#include <algorithm>

namespace tidegate::lab {
namespace {

// Waking for each packet would cost more than sending it.
constexpr Duration kShortestSleep = 100us;
constexpr Duration kTurnGap = 50us;  // Between any two threads.

constexpr Duration kLongestSleep = 50ms;

}  // namespace

void Dispatcher::plan(Duration until) {
  std::uint32_t planned = planned_;
  for (; !schedule_.done() && schedule_.packet().at <= until; schedule_.advance(), ++planned)
    log_.note_due(schedule_.packet());
  planned_ = planned;
  planned_until_ = until;
  all_planned_ = schedule_.done();
}

std::optional<Dispatcher::Batch> Dispatcher::deal(Duration now) {
  const bool all_planned = all_planned_;
  const Duration planned_until = planned_until_;
  const std::uint32_t planned = planned_;
  Batch batch{.first = dealt_};
  Duration next_packet{};
  do {
    // A record that another thread has taken meanwhile may show any time, but then the exchange fails.
    if (batch.first >= planned && all_planned) return std::nullopt;
    for (batch.end = batch.first;; ++batch.end) {
      next_packet = batch.end < planned ? log_.time_of(batch.end) : std::max(planned_until, now + 1ns);
      if (next_packet > now || batch.end - batch.first == kLargestBatch) break;
    }
  } while (!dealt_.compare_exchange_weak(batch.first, batch.end));
  batch.come_back_at = next_packet <= now ? now : book_turn(now, next_packet);
  return batch;
}

void Dispatcher::abandon() {
  while (dealt_ < planned_) log_.note_unsent(dealt_++);
}

Duration Dispatcher::book_turn(Duration now, Duration next_packet) {
  const Duration wanted = std::clamp(next_packet, now + kShortestSleep, now + kLongestSleep);
  Duration last = last_turn_;
  while (!last_turn_.compare_exchange_weak(last, std::max(wanted, last + kTurnGap))) {
  }
  return std::max(wanted, last + kTurnGap);
}

}  // namespace tidegate::lab
