#include <gmock/gmock.h>

#include "cluster/cluster.h"
#include "cluster/unused_address.h"
#include "lab/lab_run.h"
#include "lab/tap_link.h"
#include "net/socket.h"

namespace tidegate::lab {
namespace {

using testing::HasSubstr;

// A loopback cluster stands in for two hosts: s0 is on one, and s1 and s2 are on the other.
class Taps : public testing::Test {
 protected:
  void SetUp() override {
    auto up = Cluster::up(
        {.dir = region.path(), .next_hops = {sinks[0], sinks[1], sinks[1]}, .program = TIDEGATE_PROGRAM});
    ASSERT_TRUE(up.ok()) << up.status();
    cluster = *std::move(up);
  }

  [[nodiscard]] std::vector<std::string> lab_command(const LabRun& run) const {
    return run.command({"--region", region / "cluster.json", "--taps", lab});
  }

  [[nodiscard]] std::vector<std::string> tap_command(const std::string& servers,
                                                     const std::string& sink) const {
    return {"lab", "tap", "--lab", lab, "--servers", servers, "--sink", sink};
  }

  // The lab's own greeting, from a tap that then does nothing.
  [[nodiscard]] TapLink greet(const std::vector<int>& servers) const {
    TapLink link = TapLink::connect(*Endpoint::parse(lab), 60s).value();
    EXPECT_TRUE(link.send({{"format", TapLink::kFormat}, {"servers", servers}}).ok());
    return link;
  }

  ScratchDir region;
  std::string lab = unused_address();
  std::array<std::string, 2> sinks = {unused_address(), unused_address()};
  std::unique_ptr<Cluster> cluster;
};

TEST_F(Taps, AccountForEveryPacketOfAGroupOnTwoHosts) {
  scenario::Scenario made = small_scenario(4s);
  made.rows[0].servers = {0, 2};
  const LabRun run(made);
  Program first(tap_command("s0", sinks[0]));
  Program second(tap_command("s1-2", sinks[1]));
  const Program::Outcome outcome = run_tidegate(lab_command(run));
  SKIP_IF_STARVED(outcome, run.stolen);
  ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  EXPECT_EQ(first.finish().exit_code, 0);
  EXPECT_EQ(second.finish().exit_code, 0);
  const nlohmann::json report = run.report();
  EXPECT_EQ(report["packets"]["sent"], 8000);
  EXPECT_NEAR(report["packets"]["received"].get<double>(), 4000, 400);
  EXPECT_NEAR(report["worst_strict_window"].get<double>(), 1, 0.011);

  // Here the clocks are truly one.
  const nlohmann::json& taps = report["harness"]["taps"];
  ASSERT_EQ(taps["clocks"].size(), 2);
  EXPECT_EQ(taps["clocks"][1]["servers"], "s1-2");
  for (const nlohmann::json& clock : taps["clocks"])
    EXPECT_LE(std::abs(clock["ahead_ms"].get<double>()), clock["error_ms"].get<double>() + 0.01);

  EXPECT_EQ(run_tidegate({"lab", "audit", run.dir / "out"}).exit_code, 0);
  EXPECT_EQ(run.report(), report);
}

TEST_F(Taps, ARunThatLosesOneIsInvalid) {
  const LabRun run(small_scenario(1s));
  Program program(lab_command(run));
  const Program first(tap_command("s0", sinks[0]));
  {
    TapLink second = greet({1, 2});
    ASSERT_TRUE(second.receive(60s).ok() && second.receive_bytes(60s).ok());
    ASSERT_TRUE(second.send(nlohmann::json::object()).ok());
    ASSERT_TRUE(second.receive(60s).ok());
  }
  const Program::Outcome outcome = program.finish();
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("INVALID RUN: the tap of s1-2: the other side hung up"));
}

TEST_F(Taps, AServerGetsOnlyOne) {
  const LabRun run(small_scenario(1s));
  const Program program(lab_command(run));
  const TapLink first = greet({0});
  for (const char* servers : {"s0-1", "s3"}) {
    const Program::Outcome outcome = run_tidegate(tap_command(servers, sinks[1]));
    EXPECT_EQ(outcome.exit_code, 2);
    EXPECT_THAT(outcome.output, HasSubstr("has a tap already, or is not in the scenario"));
  }
}

// With no rows, nothing would be sent even if the tap accepted the address.
TEST(Tap, RefusesAServerOnAnotherHost) {
  const Fd listener = listen_tcp(Endpoint::loopback(0)).value();
  Program tap({"lab", "tap", "--lab", Endpoint::of_socket(listener.get()).to_string(), "--servers", "s0",
               "--sink", unused_address()});
  TapLink link = TapLink::accept(listener, 60s).value();
  ASSERT_TRUE(link.receive(60s).ok());
  ASSERT_TRUE(link.send({{"duration_ms", 1}, {"seed", 1}, {"data_ports", {"203.0.113.9:4789"}}}).ok());
  ASSERT_TRUE(link.send_bytes("start_ms,end_ms,src,dst,bps,bytes,pacing,servers\n").ok());
  EXPECT_THAT(link.receive(60s).status().ToString(), HasSubstr("is not on this host"));
  EXPECT_EQ(tap.finish().exit_code, 2);
}

}  // namespace
}  // namespace tidegate::lab
