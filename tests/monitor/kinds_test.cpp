// Networks, default groups, blocks and exempt peers, with real packets.

#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr Rate kTrickle{1'000'000};

class KindsOfGroup : public WatchedCluster {
 protected:
  // Waits until that number in the subject's explanation is above zero.
  bool comes(const std::string& subject, const std::string& pointer) {
    return wait_until(kPatience,
                      [&] { return get("/v1/explain/" + subject)[json::json_pointer(pointer)] > 0; });
  }
};

TEST_F(KindsOfGroup, AnAddressGoesFromItsDefaultGroupToItsOwnAndIsThenBlocked) {
  run({"group", "set", "rest", "--cap", "10Mbps", "--members", "default:10.0.0.0/8", "--wait"});
  run({"group", "set", "eight", "--cap", "10Mbps", "--members", "10.0.0.1@8", "--wait"});
  const Flow traffic(server(0).data, kTrickle, parse_member("10.0.0.1@7")->base);
  ASSERT_TRUE(comes("rest", "/ingress/forwarded/bytes"));
  EXPECT_EQ(get("/v1/explain/10.0.0.1@7")["group"], "rest");

  run({"group", "set", "seven", "--cap", "10Mbps", "--members", "10.0.0.0/24@7", "--wait"});
  ASSERT_TRUE(comes("seven", "/ingress/forwarded/bytes"));
  run({"group", "set", "seven", "--ingress-cap", "blocked", "--wait"});
  ASSERT_TRUE(comes("10.0.0.1@7", "/ingress/dropped_bytes_by_cause/blocked"));
  const std::string text = run({"explain", "10.0.0.1@7"});
  EXPECT_THAT(text, HasSubstr("10.0.0.1@7 moved from rest to seven"));
  EXPECT_THAT(text, HasSubstr("the group was blocked"));
  EXPECT_EQ(get("/v1/explain/eight")["ingress"]["offered"]["bytes"], 0);
  EXPECT_EQ(get("/v1/explain/10.0.0.1")["group"], "rest");
}

TEST_F(KindsOfGroup, TrafficFromAnExemptPeerIsCountedOnlyOnceTheExemptionEnds) {
  run({"group", "set", "storage", "--mode", "exempt", "--members", to_string(kOutsider), "--wait"});
  const Flow traffic(server(0).data, kTrickle);
  ASSERT_TRUE(wait_until(kPatience, [&] { return sunk_bytes > 0; }));
  // Once this later flow shows, so would the first.
  const Flow other(server(0).data, kTrickle, Address::ipv4(0xcb007101), kMember);
  ASSERT_TRUE(comes("acme", "/egress/forwarded/bytes"));
  EXPECT_EQ(get("/v1/explain/acme")["ingress"]["forwarded"]["bytes"], 0);
  run({"group", "delete", "storage", "--wait"});
  EXPECT_TRUE(comes("acme", "/ingress/forwarded/bytes"));
}

}  // namespace
}  // namespace tidegate::monitor
