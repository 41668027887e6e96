#include "daemon/thread_crew.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "base/time.h"

namespace tidegate {
namespace {

TEST(ThreadCrew, RunsEachJobOnceAndReturnsAfterTheLast) {
  ThreadCrew crew(3);
  std::array<int, 32> runs{};
  std::array<int, 32> expected{};
  for (std::size_t round = 0; round < 200; ++round) {
    const std::size_t count = round % (runs.size() + 1);
    crew.run(count, [&](std::size_t job) {
      if ((job + round) % 3 == 0) std::this_thread::sleep_for(100us);
      ++runs[job];
    });
    for (std::size_t job = 0; job < count; ++job) ++expected[job];
    ASSERT_EQ(runs, expected) << "round " << round;
  }
}

std::size_t threads_used(ThreadCrew& crew) {
  std::array<std::thread::id, 8> workers;
  crew.run(workers.size(), [&](std::size_t job) {
    std::this_thread::sleep_for(30ms);
    workers[job] = std::this_thread::get_id();
  });
  return std::set(workers.begin(), workers.end()).size();
}

TEST(ThreadCrew, SharesSlowJobsWithAsManyThreadsAsItMay) {
  ThreadCrew alone(0);
  EXPECT_EQ(threads_used(alone), 1);
  ThreadCrew pair(1);
  EXPECT_EQ(threads_used(pair), 2);
}

}  // namespace
}  // namespace tidegate
