#include <gtest/gtest.h>

#include "config/tables/table_switch.h"

namespace tidegate {
namespace {

TEST(LimitsBetween, AGroupThatGetsItsOldSerialBackIsNeverBlocked) {
  const GroupLimits made_again{.caps = {kUnlimited, kUnlimited}, .serial = 2};
  const GroupLimits restored{.caps = made_again.caps, .serial = 1};
  GroupTable live;
  GroupTable next;
  live.set_limits(1, made_again, nullptr);
  next.set_limits(1, restored, nullptr);
  ConfigUpdate update;
  TableSwitch().finish(live, next, update);
  std::vector<GroupLimits> steps;
  update.apply(live, [&](GroupId, const GroupLimits& limits) { steps.push_back(limits); });
  EXPECT_EQ(steps, std::vector{restored});
}

}  // namespace
}  // namespace tidegate
