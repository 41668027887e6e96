#include "allocate/claim_table.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

TEST(ClaimTable, FindsEachClaimAsOthersComeAndGo) {
  ClaimTable table;
  table.claimant(table.open(40)).slice_is_all = true;
  for (const ServerIndex other : {7, 90, 0, 41}) {
    table.open(other);
    EXPECT_TRUE(table.standing({}, 40).slice_is_all);
    EXPECT_FALSE(table.standing({}, other).slice_is_all);
  }
  table.erase(7);
  EXPECT_TRUE(table.standing({}, 40).slice_is_all);
  table.erase(40);
  EXPECT_FALSE(table.standing({}, 40).slice_is_all);
  EXPECT_EQ(table.size(), 3);
}

// Otherwise a server that was told to thin its traffic would not be told to stop.
TEST(ClaimTable, AClaimThatWasSetAsideKeepsItsAdviceAndAnErasedOneDoesNot) {
  ClaimTable table;
  for (const ServerIndex server : {3, 5}) {
    table.claimant(table.open(server)).told_version = 9;
    table.set_aside(table.open(server));
  }
  EXPECT_EQ(table.size(), 0);
  table.erase(5);
  EXPECT_EQ(table.claimant(table.open(3)).told_version, 9);
  EXPECT_EQ(table.claimant(table.open(5)).told_version, kNoFairness);
}

}  // namespace
}  // namespace tidegate
