#include "session/ask_window.h"

#include <algorithm>
#include <cmath>

#include "policy/tuning.h"

namespace tidegate {

void AskWindow::set_terms(std::size_t senders, Duration path, Duration frame_gap) {
  // Asks that are still on the wire are no load yet, and a frame on a long path must not hold up the next.
  const double on_the_way = to_seconds(path) / to_seconds(tuning::kUsualBacklog);
  least_ = tuning::kOpenAsks * (1 + on_the_way) / static_cast<double>(senders) +
           on_the_way * tuning::kAsksForFrame;
  // What the owner has taken must count until the server has read its next batch.
  memory_ = tuning::kBatchSpan + 2 * path + frame_gap;
}

void AskWindow::count(std::uint64_t sequence, std::size_t asks) {
  if (asks == 0) return;
  asks += tuning::kAsksForFrame;
  batches_.push_back({sequence, asks});
  asks_ += asks;
}

void AskWindow::acknowledge(Instant now, std::uint64_t sequence) {
  for (; !batches_.empty() && batches_.front().sequence <= sequence; batches_.pop_front()) {
    asks_ -= batches_.front().asks;
    taken_ = taken(now) + static_cast<double>(batches_.front().asks);
    taken_at_ = now;
  }
}

std::size_t AskWindow::room(Instant now) const {
  const auto most = static_cast<std::size_t>(std::ceil(least_ + taken(now)));
  return most - std::min(most, asks_);
}

double AskWindow::taken(Instant now) const {
  return taken_ * std::exp(-to_seconds(now - taken_at_) / to_seconds(memory_));
}

}  // namespace tidegate
