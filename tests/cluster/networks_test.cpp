// Real nodes on two control networks.
#include "cluster/fixture.h"

namespace tidegate {
namespace {

using testing::HasSubstr;

class TwoNetworks : public RunningCluster {
 protected:
  TwoNetworks() { networks = 2; }

  [[nodiscard]] bool status_says(const std::string& text) const {
    return wait_until(kPatience, [&] {
      return run_tidegate({"status", "--dir", layout.dir}).output.find(text) != std::string::npos;
    });
  }

  [[nodiscard]] bool s0_has_metric(const std::string& line) const {
    return wait_until(kPatience, [&] {
      const auto answer = http::Connection::create(server(0).health, {})
                              .value()
                              ->send({.method = "GET", .path = "/metrics"}, 5s);
      return answer.ok() && answer->body.find(line) != std::string::npos;
    });
  }
};

TEST_F(TwoNetworks, EitherCarriesEverythingAndTheOtherIsNamed) {
  for (const auto& [network, name] : {std::pair("network=2", "second"), std::pair("network=1", "first")}) {
    fault({"heal"});
    for (const char* const node : {"a0", "a1", "a2", "s0", "s1"}) fault({"partition", node, network});
    for (const char* const node : {"s0", "leader"}) fault({"wipe", node});
    // Each replica must pass the call on to the leader.
    for (const ClusterManifest::Allocator& allocator : cluster->manifest().allocators) {
      EXPECT_TRUE(wait_until(kPatience, [&] { return http_status(allocator.admin, "/readyz") == 200; }));
      const Program::Outcome outcome =
          run_tidegate({"group", "set", std::string(name) + to_string(allocator.id), "--cap", "1Gbps",
                        "--wait", "--dir", layout.dir, "--endpoint", allocator.admin});
      EXPECT_EQ(outcome.exit_code, 0) << outcome.output;
    }
    EXPECT_TRUE(sink.gets_packet_via(server(0).data));
    EXPECT_TRUE(status_says(std::string("the ") + name + " control network fails"));
    EXPECT_TRUE(s0_has_metric(std::string("control_failing_paths{network=\"") + name + "\"} 3"));
  }
  fault({"heal"});
  EXPECT_TRUE(s0_has_metric("control_failing_paths{network=\"first\"} 0"));
}

TEST_F(RunningCluster, RefusesAFaultOfANetworkThatItLacks) {
  EXPECT_THAT(run_tidegate({"cluster", "fault", "--dir", layout.dir, "mute", "s0", "network=2"}).output,
              HasSubstr("--networks 2"));
}

}  // namespace
}  // namespace tidegate
