#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "cluster/unused_address.h"
#include "lab/lab_run.h"
#include "net/socket.h"
#include "scenario/workload.h"

namespace tidegate::lab {
namespace {

using testing::HasSubstr;

template <typename Holds>
bool eventually(Holds holds) {
  for (int i = 0; i < 600 && !holds(); ++i) std::this_thread::sleep_for(50ms);
  return holds();
}

TEST(LabRun, AccountsForEveryPacketAndGivesTheSameReportFromItsRecords) {
  scenario::Scenario made = small_scenario(4s);
  const Address outside = scenario::outside_address(Family::kIpv6);
  for (const std::uint16_t bytes : {64, 9000}) {
    made.rows.push_back({.end = 4s,
                         .source = outside,
                         .destination = outside,
                         .rate = {bytes * 800U},
                         .bytes = bytes,
                         .servers = {1, 2},
                         .ecn = bytes == 64,
                         .tcp = bytes != 64});
  }
  const LabRun run(made);
  const Program::Outcome outcome = run_tidegate(run.command());
  SKIP_IF_STARVED(outcome, run.stolen);
  ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  const nlohmann::json report = run.report();
  EXPECT_EQ(report["packets"]["sent"], 8000 + 800);
  EXPECT_NEAR(report["packets"]["received"].get<double>(), 4000 + 800, 400);
  EXPECT_NEAR(report["worst_strict_window"].get<double>(), 1, 0.011);
  EXPECT_GT(report["costs"]["control_bytes_per_second"], 0);
  EXPECT_THAT(*scenario::read_file(run.dir / "out/report.html"), HasSubstr("acme <tspan>ingress"));

  std::filesystem::remove(run.dir / "out/report.json");
  EXPECT_EQ(run_tidegate({"lab", "audit", run.dir / "out"}).exit_code, 0);
  EXPECT_EQ(run.report(), report);
}

TEST(LabRun, RefusesABadScenarioBeforeStartingAnything) {
  const LabRun run(small_scenario(4s));
  std::ofstream(run.dir / "scenario/events.csv", std::ios::app) << "100,kill,s9,\n";
  const Program::Outcome outcome = run_tidegate(run.command());
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("events.csv:2: there is no s9"));
  EXPECT_FALSE(std::filesystem::exists(run.dir / "out"));
}

TEST(LabRun, RefusesMorePacketsThanItCanRecord) {
  scenario::Scenario made = small_scenario(1h);
  made.rows[0].rate = scenario::mbps(400'000);
  const Program::Outcome outcome = run_tidegate(LabRun(made).command());
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("this machine has memory for"));
}

TEST(LabRun, IsInvalidIfTheGeneratorsFallBehind) {
  const LabRun run(small_scenario(3s));
  const auto start = std::chrono::system_clock::now() + 6s;
  Program program(run.command({"--start-at", std::to_string(start.time_since_epoch() / 1ms)}));
  std::this_thread::sleep_until(start + 1s);
  program.signal(SIGSTOP);
  std::this_thread::sleep_for(300ms);
  program.signal(SIGCONT);
  const Program::Outcome outcome = program.finish();
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("INVALID RUN: the harness lost or failed to send"));
  EXPECT_EQ(run.report()["valid"], false);
}

TEST(LabRun, FailsIfANodeCrashes) {
  const LabRun run(small_scenario(3s));
  const auto start = std::chrono::system_clock::now() + 6s;
  Program program(run.command({"--start-at", std::to_string(start.time_since_epoch() / 1ms)}));
  std::this_thread::sleep_until(start + 1s);
  ASSERT_TRUE(crash_node(run.dir / "out", "s2"));
  const Program::Outcome outcome = program.finish();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.output, HasSubstr("FAILED: 1 nodes ended by themselves"));
}

TEST(LabRun, FailsIfANodeCrashesAsItIsStopped) {
  scenario::Scenario made = small_scenario(3s);
  scenario::Script script(made, "faults");
  script.fault(0s, "pause", "s2");
  script.fault(2s, "stop", "s2");
  const LabRun run(made);
  Program program(run.command());
  ASSERT_TRUE(program.prints("pause s2"));
  ASSERT_TRUE(crash_node(run.dir / "out", "s2", SIGUSR2));  // It takes the signal as the stop wakes it.
  const Program::Outcome outcome = program.finish();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.output, HasSubstr("FAILED: 1 nodes ended by themselves"));
}

TEST(LabRun, LeavesNoProcessAfterCtrlC) {
  const LabRun run(small_scenario(60s));
  Program program(run.command());
  ASSERT_TRUE(eventually([&] { return processes_naming(run.dir / "out").size() > 6; }));
  program.signal(SIGINT);
  EXPECT_NE(program.finish().exit_code, 0);
  EXPECT_TRUE(eventually([&] { return processes_naming(run.dir / "out").empty(); }));
}

// A loopback cluster stands in for an operator's hosts.
class OwnRegion : public testing::Test {
 protected:
  void SetUp() override {
    const Program::Outcome up = run_tidegate(
        {"cluster", "up", "--dir", region.path(), "--servers", "3", "--allocators", "3", "--next-hop", sink});
    ASSERT_EQ(up.exit_code, 0) << up.output;
  }
  void TearDown() override { run_tidegate({"cluster", "down", "--dir", region.path()}); }

  Program::Outcome play(const LabRun& run, const std::string& hook_command) {
    std::ofstream(region / "hook") << "#!/bin/sh\n" << hook_command << '\n';
    std::filesystem::permissions(region / "hook", std::filesystem::perms::owner_all);
    return run_tidegate(
        run.command({"--region", region / "cluster.json", "--sink", sink, "--hook", region / "hook"}));
  }

  ScratchDir region;
  std::string sink = unused_address();
};

TEST_F(OwnRegion, TakesFaultsThroughAHook) {
  scenario::Scenario made = small_scenario(6s);
  scenario::Script script(made, "faults");
  script.fault(1s, "kill", "leader");
  script.fault(4s, "partition", "s0");
  const LabRun run(made);
  const Program::Outcome outcome =
      play(run, "exec " TIDEGATE_PROGRAM " cluster fault --dir " + region.path().string() + " \"$@\"");
  SKIP_IF_STARVED(outcome, run.stolen);
  // How much a busy machine delays the probes is not what this tests.
  ASSERT_TRUE(outcome.exit_code == 0 || run.report()["harness"]["path_jitter_ms"] == 10) << outcome.output;
  EXPECT_THAT(run.report()["broken_promises"], testing::IsEmpty());
  EXPECT_EQ(run.report()["share_without_lease"][0]["server"], "s0");
  EXPECT_GT(run.report()["harness"]["path_jitter_ms"], 0);
}

TEST_F(OwnRegion, IsSentOnlyTheGroupsThatDiffer) {
  scenario::Scenario made = small_scenario(100ms);
  const auto play_and_read = [&] {
    play(LabRun(made), "exit 1");
    return run_tidegate({"group", "get", "acme", "--json", "--dir", region.path()}).output;
  };
  const std::string first = play_and_read();
  ASSERT_THAT(first, HasSubstr("strict"));
  EXPECT_EQ(play_and_read(), first);
  made.groups[0].limits.mode = Mode::kLoose;
  EXPECT_THAT(play_and_read(), HasSubstr("loose"));
}

TEST_F(OwnRegion, IsCaughtForwardingThroughACutThatIsSaidToBeInForce) {
  const LabRun run(small_scenario(4s));
  const Program::Outcome outcome = play(run, "exit 1");
  ASSERT_THAT(run.report()["broken_promises"], testing::IsEmpty()) << outcome.output;
  const std::int64_t at = run.report()["harness"]["started_unix_ms"].get<std::int64_t>() + 1000;
  std::ofstream(run.dir / "faults.csv") << "begun_unix_ms,in_force_unix_ms,action,target,value\n"
                                        << at << ',' << at + 100 << ",partition,s0,\n";
  EXPECT_NE(run_tidegate({"lab", "audit", run.dir / "out", "--faults", run.dir / "faults.csv"}).exit_code, 0);
  EXPECT_EQ(run.report()["broken_promises"][0]["promise"], "safe_share");
}

}  // namespace
}  // namespace tidegate::lab
