// `tidegate lab rehearse` on real processes.
#include <gmock/gmock.h>

#include <list>

#include "cluster/unused_address.h"
#include "lab/lab_run.h"
#include "net/socket.h"

namespace tidegate::rehearsal {
namespace {

using scenario::mbps;
using testing::HasSubstr;

nlohmann::json report_in(const ScratchDir& dir) {
  return nlohmann::json::parse(scenario::read_file(dir / "out/report.json").value());
}

TEST(Rehearsal, PlaysEveryActOnOneMachine) {
  const ScratchDir dir;
  const StolenTime stolen;
  const Program::Outcome outcome =
      run_tidegate({"lab", "rehearse", "--out", dir / "out", "--servers", "6", "--groups", "300", "--rate",
                    "4Gbps", "--cap-scale", "20", "--act-seconds", "3"});
  SKIP_IF_STARVED(outcome, stolen);
  ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  for (const char* text : {"pause s5", "partition s4 from a0-2", "kill a", "no bytes of them crossed a wire"})
    EXPECT_THAT(outcome.output, HasSubstr(text));
  EXPECT_THAT(outcome.output, testing::Not(HasSubstr("\nunscored"))) << "every promise is put to the test";
  const nlohmann::json report = report_in(dir);
  EXPECT_NEAR(report["rehearsal"]["offered_bits_per_second"].get<double>(), 4.4e9, 0.3e9);
  EXPECT_NEAR(report["worst_strict_window"].get<double>(), 1, 0.01);
  EXPECT_GT(report["rehearsal"]["acts"]["peak"]["costs"]["control_bytes_per_second"].get<double>(), 1e4);
  EXPECT_GT(report["costs"]["busiest_allocator_cores"].get<double>(), 0);
}

// Addresses of the loopback device stand in for hosts.
TEST(Rehearsal, PlaysOnSeveralHosts) {
  scenario::Scenario made{.servers = 3, .allocators = 3, .duration = 4s, .seed = 1};
  scenario::Script script(made, "test");
  script.offer(script.add_group("acme", mbps(1000)),
               {.end = 4s, .rate = mbps(3000), .bytes = 1250, .servers = {0, 1, 2}});
  script.fault(500ms, "partition", "s2", "a0-2");
  const ScratchDir dir;
  ASSERT_TRUE(write_scenario(made, dir / "scenario").ok());
  const std::string lab = unused_address();
  ASSERT_EQ(
      run_tidegate({"lab", "hosts", dir / "region", "--servers", "3", "--server-hosts", "127.0.8.2,127.0.8.3",
                    "--allocator-hosts", "127.0.8.1,127.0.8.1,127.0.8.2", "--lab", lab, "--allow-plain-http",
                    "--first-port", std::to_string(20'000 + getpid() % 1000 * 12)})
          .exit_code,
      0);
  std::list<Program> hosts;
  for (const char* ip : {"127.0.8.1", "127.0.8.2", "127.0.8.3"})
    hosts.emplace_back(std::vector<std::string>{"lab", "host", dir / "region", "--ip", ip, "--lab", lab});
  const StolenTime stolen;
  const Program::Outcome outcome =
      run_tidegate({"lab", "rehearse", "--out", dir / "out", "--scenario", dir / "scenario", "--region",
                    dir / "region/cluster.json", "--listen", lab, "--workers", "2", "--allow-plain-http"});
  SKIP_IF_STARVED(outcome, stolen);
  ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  for (Program& host : hosts) EXPECT_EQ(host.finish().exit_code, 0);
  const nlohmann::json report = report_in(dir);
  EXPECT_NEAR(report["packets"]["sent"].get<double>(), 1.2e6, 6);
  EXPECT_EQ(report["harness"]["taps"]["clocks"].size(), 2);
  EXPECT_THAT(*scenario::read_file(dir / "region/logs/s2.log"),
              testing::ContainsRegex("leased, ready.*not ready"))
      << "the cut was real";
}

TEST(Rehearsal, FailsIfANodeCrashes) {
  const ScratchDir dir;
  scenario::Scenario made = lab::small_scenario(5s);
  scenario::Script(made, "faults").fault(4s, "kill", "a2");  // It must not hide the crash.
  ASSERT_TRUE(write_scenario(made, dir / "scenario").ok());
  Program program({"lab", "rehearse", "--out", dir / "out", "--scenario", dir / "scenario"});
  ASSERT_TRUE(program.prints("Ready after"));
  ASSERT_TRUE(lab::crash_node(dir / "out", "a2"));
  const Program::Outcome outcome = program.finish();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.output, HasSubstr("FAILED: a2 ended by itself"));
}

TEST(Rehearsal, ALoadThatNoCoreCouldCarryMakesTheRunInvalid) {
  scenario::Scenario made{.servers = 1, .allocators = 1, .duration = 1s, .seed = 1};
  scenario::Script script(made, "test");
  script.offer(script.add_group("flood", mbps(400'000)),
               {.end = 200ms, .rate = mbps(500'000), .bytes = 64, .servers = {0}});
  const ScratchDir dir;
  ASSERT_TRUE(write_scenario(made, dir / "scenario").ok());
  const Program::Outcome outcome =
      run_tidegate({"lab", "rehearse", "--out", dir / "out", "--scenario", dir / "scenario"});
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("INVALID RUN: the harness lost or failed to send"));
}

TEST(Rehearsal, BadInputIsRefusedAtOnce) {
  const ScratchDir dir;
  for (const auto& [option, cause] : {std::pair{"--rate=5Tbps", "at most 4Tbps"},
                                      {"--acts=peak,flood", "--acts takes"},
                                      {"--acts=rack,rack", "at most once"},
                                      {"--listen=127.0.0.1:1", "--region"}}) {
    const Program::Outcome outcome = run_tidegate({"lab", "rehearse", "--out", dir / "out", option});
    EXPECT_EQ(outcome.exit_code, 2);
    EXPECT_THAT(outcome.output, HasSubstr(cause));
  }
  EXPECT_FALSE(std::filesystem::exists(dir / "out"));
}

}  // namespace
}  // namespace tidegate::rehearsal
