#include "daemon/relay/loop_booster.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "net/clock.h"

namespace tidegate {
namespace {

int own_niceness() { return getpriority(PRIO_PROCESS, 0); }

// A niceness that is given on a thread of its own ends with that.
void run_at(int niceness, const auto& work) {
  std::jthread([&] {
    if (setpriority(PRIO_PROCESS, 0, LoopBooster::kLeastNiceness) != 0) GTEST_SKIP() << "it takes privileges";
    ASSERT_EQ(setpriority(PRIO_PROCESS, 0, niceness), 0);
    work();
  }).join();
}

bool comes_true(const auto& condition) {
  for (const Instant end = local_now() + 60s; local_now() < end; std::this_thread::sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

TEST(LoopBooster, RaisesAnOverdueThreadUntilItsNextTurnEnds) {
  for (const auto& [usual, raised] : {std::pair(0, -10), std::pair(-10, -15)}) {
    run_at(usual, [usual = usual, raised = raised] {
      LoopBooster booster;
      for (int round = 0; round < 2; ++round) {
        booster.end_turn(kLongAgo);
        EXPECT_TRUE(comes_true([&] { return own_niceness() == raised; }));
        EXPECT_TRUE(comes_true([&] {
          booster.end_turn(local_now() + 1h);
          return own_niceness() == usual;
        }));
      }
    });
  }
}

TEST(LoopBooster, LeavesAloneAThreadThatIsNotDue) {
  run_at(0, [] {
    LoopBooster booster;
    booster.end_turn(local_now() + 1h);
    std::this_thread::sleep_for(3 * LoopBooster::kPatience);
    EXPECT_EQ(own_niceness(), 0);
  });
}

TEST(LoopBooster, NeverLowersAThread) {
  run_at(LoopBooster::kLeastNiceness, [] {
    if (setpriority(PRIO_PROCESS, 0, -20) != 0) GTEST_SKIP() << "it takes more privileges";
    LoopBooster booster;
    booster.end_turn(kLongAgo);
    std::this_thread::sleep_for(3 * LoopBooster::kPatience);
    EXPECT_EQ(own_niceness(), -20);
  });
}

}  // namespace
}  // namespace tidegate
