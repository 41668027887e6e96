#include "net/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace tidegate {
namespace {

// A sender that always has more, and looks once a millisecond.
class SendWindowTest : public testing::Test {
 protected:
  struct Outcome {
    double use = 0;            // Of the link.
    double longest_queue = 0;  // In milliseconds.
  };

  Outcome play(Duration span, std::size_t bytes_per_ms, Duration round_trip) {
    on_the_way_.resize(round_trip / 1ms);
    Outcome outcome;
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      window_.observe(now_, {unacknowledged_, 1448, round_trip});
      const std::size_t written = window_.room(now_);
      window_.note_written(written, /*has_more=*/true);
      queued_ += written;
      outcome.longest_queue = std::max(outcome.longest_queue, static_cast<double>(queued_) / bytes_per_ms);
      const std::size_t carried = std::min(queued_, bytes_per_ms);
      queued_ -= carried;
      outcome.use += static_cast<double>(carried) / bytes_per_ms / (span / 1ms);
      on_the_way_.push_back(carried);
      unacknowledged_ = unacknowledged_ + written - on_the_way_.front();
      on_the_way_.pop_front();
    }
    return outcome;
  }

  SendWindow window_;
  Instant now_;
  std::size_t queued_ = 0;
  std::size_t unacknowledged_ = 0;
  std::deque<std::size_t> on_the_way_;
};

TEST_F(SendWindowTest, KeepsASlowLinkBusyAndItsQueueShort) {
  const Outcome outcome = play(1s, 500, 0ms);
  EXPECT_GT(outcome.use, 0.99);
  EXPECT_LT(outcome.longest_queue, 12);
}

TEST_F(SendWindowTest, FillsAFastLinkWithinMilliseconds) {
  play(25ms, 1'000'000, 0ms);
  EXPECT_GT(play(100ms, 1'000'000, 0ms).use, 0.99);
}

TEST_F(SendWindowTest, FillsALongPathWithinASecond) {
  play(1s, 50'000, 40ms);
  const Outcome outcome = play(1s, 50'000, 40ms);
  EXPECT_GT(outcome.use, 0.99);
  EXPECT_LT(outcome.longest_queue, 55);
}

TEST_F(SendWindowTest, ForgetsAFastLinkWhileItIsNotFilled) {
  play(100ms, 1'000'000, 0ms);
  window_.observe(now_, {0, 1448, 0ms});
  window_.note_written(0, /*has_more=*/false);
  EXPECT_GT(window_.room(now_), 1'000'000U);
  EXPECT_LT(window_.room(now_ + 15s), 5'000U);
}

}  // namespace
}  // namespace tidegate
