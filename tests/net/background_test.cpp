#include "net/background.h"

#include <gtest/gtest.h>

#include <future>

namespace tidegate {
namespace {

TEST(DiskErrands, WaitOnceForAJobThatHangsAndGoOnAfterIt) {
  DiskErrands errands;
  std::promise<void> disk;
  EXPECT_FALSE(errands.run([answer = disk.get_future().share()] { answer.wait(); }, 1ms));
  int done = 0;
  EXPECT_FALSE(errands.run([&] { ++done; }, 1h));
  disk.set_value();
  while (!errands.run([&] { ++done; }, 1h)) std::this_thread::yield();
  EXPECT_EQ(done, 1);
}

}  // namespace
}  // namespace tidegate
