#include "daemon/node_turns.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "net/clock.h"

namespace tidegate {
namespace {

TEST(NodeTurns, ControlNeverMeetsAFlightAndNoBatchBeginsPastAFence) {
  NodeTurns turns(local_now);
  std::array<Instant, 4> fences = {kNever, kNever, kNever, kNever};  // Guarded by the turns alone.
  std::atomic<int> batches = 0;
  std::vector<std::jthread> threads;
  threads.reserve(fences.size());
  for (Instant& fence : fences) {
    threads.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        NodeTurns::Turn turn = turns.begin_batch();
        EXPECT_LT(turn.now, std::ranges::min(fences));
        turns.take_off(fence = turn.now + 50us);
        turn.lock.unlock();
        std::this_thread::sleep_for(micros(++batches % 100));
        turn = turns.end_batch();
        turns.land(std::exchange(fence, kNever));
      }
    });
  }
  while (batches < 2000) {
    turns.begin_control();
    EXPECT_EQ(std::ranges::min(fences), kNever);
    turns.end_control();
    std::this_thread::sleep_for(200us);
  }
}

}  // namespace
}  // namespace tidegate
