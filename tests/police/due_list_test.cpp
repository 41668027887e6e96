#include "police/due_list.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

TEST(DueList, GoesInOrderUntilItFallsBehindAndThenPutsDenseTrafficFirst) {
  const Instant start{1s};
  DueList list;
  list.add(start, 2, false);
  list.add(start + 1ms, 3, false);
  list.add(start + 2ms, 4, true);
  EXPECT_EQ(list.take(start + 25ms), 2);
  EXPECT_EQ(list.take(start + 1s), 4);
  EXPECT_EQ(list.since(), start + 1ms);
  EXPECT_EQ(list.take(start + 1s), 3);
  EXPECT_TRUE(list.empty());
}

}  // namespace
}  // namespace tidegate
