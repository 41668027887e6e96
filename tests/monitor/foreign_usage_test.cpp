// The command and the API for usage from another region, on real processes.
#include <gmock/gmock.h>

#include "monitor/watched_cluster.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::monitor {
namespace {

using testing::HasSubstr;

using ForeignUsageCommand = WatchedCluster;

TEST_F(ForeignUsageCommand, RefusesBadInput) {
  EXPECT_THAT(run({"foreign-usage", "adopt", "0"}, 2), HasSubstr("is not a region's id"));
  EXPECT_THAT(run({"foreign-usage", "discard", "7", "--server", "a0"}, 2),
              HasSubstr("is not a server's name"));
  EXPECT_THAT(run({"foreign-usage", "adopt", "7", "--server", "s9"}, 1), HasSubstr("is not in the roster"));
}

TEST_F(ForeignUsageCommand, IsPendingUntilEveryServerHasAnswered) {
  {
    const auto sender = flow(1, 5);
    ASSERT_TRUE(wait_until(kPatience, [&] { return sunk_bytes > 100'000; }));
  }
  let_seconds_end();
  fault({"stop", "s1"});
  {
    telemetry::Database disk(layout.disk(server_id(1)) / "telemetry.db");
    telemetry::ServerLog(disk).store_region(7);
  }
  fault({"start", "s1"});
  ASSERT_TRUE(wait_until(kPatience, [&] { return get("/v1/foreign-usage")["kept_aside"].size() == 1; }));
  EXPECT_EQ(get("/v1/foreign-usage")["kept_aside"][0]["bytes"], sunk_bytes.load());

  fault({"stop", "s1"});
  EXPECT_THAT(run({"foreign-usage", "adopt", "7"}, 4), HasSubstr("No answer from s1"));
  fault({"start", "s1"});
  ASSERT_TRUE(
      wait_until(kPatience, [&] { return get("/v1/foreign-usage")["silent"] == nlohmann::json::array(); }));
  EXPECT_THAT(run({"foreign-usage", "adopt", "7"}), HasSubstr("Adopted:"));
  let_seconds_end();
  EXPECT_EQ(get("/v1/usage/acme", {{"from", "1h"}})["ingress"]["bytes"], sunk_bytes.load());
}

}  // namespace
}  // namespace tidegate::monitor
