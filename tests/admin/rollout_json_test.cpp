#include "admin/rollout_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "consensus/old_disks/history.h"

namespace tidegate::admin {
namespace {

Json rollout_of(ConfigVersion asked, ConfigVersion newest, ConfigVersion on_server) {
  FleetStatus fleet{.version = newest};
  fleet.servers.push_back({.id = server_id(0), .applied_version = on_server, .recorded_version = on_server});
  return describe_rollout(fleet, Region{.servers = {{server_id(0)}}}, asked);
}

// A write that changes nothing answers with such an old version.
TEST(Rollout, AServerWithChangesThatARecoveryGaveUpHasNotAppliedAnEarlierVersion) {
  const ConfigVersion forked = consensus::leap(5, consensus::kVersionStretch, 1'800'000'000'000);
  EXPECT_EQ(rollout_of(5, 20, 12)["binding"], true);
  EXPECT_EQ(rollout_of(5, forked + 3, 12)["binding"], false);
  EXPECT_EQ(rollout_of(5, forked + 3, 12)["stragglers"], Json::array({"s0"}));
  EXPECT_EQ(rollout_of(5, forked + 3, forked)["binding"], true);
}

}  // namespace
}  // namespace tidegate::admin
