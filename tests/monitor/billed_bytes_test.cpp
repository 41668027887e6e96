// Every kind of traffic is billed as it arrives at the next hop.
#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using std::this_thread::sleep_for;

class BilledBytes : public WatchedCluster {
 protected:
  void expect_usage_and_explain_to_match_the_sink() {
    let_seconds_end();
    EXPECT_GT(sunk_bytes, 0);
    nlohmann::json usage;
    EXPECT_TRUE(wait_until(kPatience, [&] {
      usage = get("/v1/usage/acme", {{"from", "1h"}});
      return usage.contains("ingress") && usage["ingress"]["bytes"] >= sunk_bytes.load();
    })) << usage;
    EXPECT_EQ(usage["ingress"]["bytes"], sunk_bytes.load());
    const auto explained = nlohmann::json::parse(run({"explain", "acme", "--window", "5m", "--json"}));
    EXPECT_EQ(explained["ingress"]["forwarded"]["bytes"], sunk_bytes.load());
  }
};

TEST_F(BilledBytes, OfAnUnlimitedDirection) {
  ASSERT_TRUE(set_cap(kUnlimited));
  let_seconds_end();
  {
    const std::array flows = {flow(0, 5), flow(1, 5)};
    sleep_for(1s);
  }
  expect_usage_and_explain_to_match_the_sink();
}

TEST_F(BilledBytes, OfAServerThatIsPausedWithPacketsInHand) {
  let_seconds_end();
  {
    const auto traffic = flow(0, 20);
    for (int pause = 0; pause < 4; ++pause) {
      sleep_for(500ms);
      fault({"pause", "s0"});
      sleep_for(300ms);
      fault({"resume", "s0"});
    }
  }
  expect_usage_and_explain_to_match_the_sink();
}

}  // namespace
}  // namespace tidegate::monitor
