#include <gtest/gtest.h>

#include "config/tables/group_table.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

TEST(LimitsBetween, KnownIssueAGroupThatGetsItsOldSerialBackIsNeverBlocked) {
  const GroupLimits made_again{.caps = {kUnlimited, kUnlimited}, .serial = 2};
  const GroupLimits restored{.caps = made_again.caps, .serial = 1};
  ASSERT_EQ(limits_between(restored, restored), restored) << "the restore spares all other groups";
  known_issue::fails("restore-blocks-a-group",
                     [&] { EXPECT_EQ(limits_between(made_again, restored).caps, restored.caps); });
}

}  // namespace
}  // namespace tidegate
