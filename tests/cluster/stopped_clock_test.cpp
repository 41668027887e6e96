// A server that is paused with its clock, as a virtual machine is.
#include <array>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/flooded_cluster.h"
#include "support/known_issue.h"
#include "support/preload.h"

namespace tidegate {
namespace {

class PausedMachine : public FloodedCluster, public testing::WithParamInterface<std::uint16_t> {
 protected:
  void SetUp() override {
    std::ofstream(file_).put(0);
    leave_out(0, 0s);
    setenv("TIDEGATE_STOPPED_CLOCK", file_.c_str(),
           1);  // NOLINT(concurrency-mt-unsafe): there is one thread.
    const Preload preload;
    start(Rate{20'000'000}, GetParam());
  }

  // Unless the wall clock runs on, only reminders can show the stop.
  void leave_out(pid_t process, Duration span) const {
    set_clocks(process, span, wall_clock_runs_ ? 0s : -std::max<Duration>(span, 0s));
  }

  void set_clocks(pid_t process, Duration left_out, Duration wall_step) const {
    const std::array<std::int64_t, 3> words{process, left_out.count(), wall_step.count()};
    std::fstream(file_).write(reinterpret_cast<const char*>(words.data()), sizeof words);
  }

  void pause_s0_under_a_flood(
      const std::vector<std::size_t>& servers, const std::function<void()>& meanwhile = [] {}) {
    const auto memory = attach_memory({scratch_.path()}).value();
    const NodeProcess& process = memory->process(server_id(0));
    flood(servers, 1500ms);
    process.signal(SIGSTOP);
    while (!process.frozen) flood(servers, 2ms);
    const Instant paused_at = local_now();
    meanwhile();
    flood(servers, 1500ms);
    leave_out(process.pid, local_now() - paused_at);
    process.signal(SIGCONT);
  }

  bool wall_clock_runs_ = false;
  ScratchDir files_;
  std::string file_ = files_.path() / "stop";
};

TEST_P(PausedMachine, LeaksNothingWhenItWakes) {
  pause_s0_under_a_flood({0, 1});
  flood({0, 1}, 2s);
  collect_the_rest();
  const double worst = worst_second();
  RecordProperty("worst_second", std::to_string(worst));
  EXPECT_LE(worst, 1.01);
  EXPECT_GT(worst, 0.5);
  EXPECT_GE(cluster_->report(server_id(0)).gauges.counters.leases_lost, 1);
}

TEST_P(PausedMachine, LeaksNothingWhenItWakesCutOffIfItsWallClockSawThePause) {
  wall_clock_runs_ = true;
  pause_s0_under_a_flood({0, 1}, [&] {
    EXPECT_EQ(run_tidegate({"cluster", "fault", "--dir", scratch_.path(), "partition", "s0"}).exit_code, 0);
  });
  flood({0, 1}, 2s);
  collect_the_rest();
  EXPECT_LE(worst_second(), 1.01);
  EXPECT_GT(worst_second(), 0.5);
}

TEST_P(PausedMachine, KeepsItsLeaseOnALongPathWhenOnlyItsWallClockIsSet) {
  // Packets without a cap may wait longest for their send.
  ASSERT_TRUE(ApiClient::create(local_cluster_options(scratch_.path()).value())
                  ->put_group(group_with_cap(kUnlimited))
                  .ok());
  ASSERT_EQ(
      run_tidegate({"cluster", "fault", "--dir", scratch_.path(), "degrade", "s0", "delay_ms=20"}).exit_code,
      0);
  const pid_t process = attach_memory({scratch_.path()}).value()->process(server_id(0)).pid;
  const auto lost = [&] { return cluster_->report(server_id(0)).gauges.counters.leases_lost; };
  // A busy machine may cost a lease now and then, but not in every round.
  Duration lead{};
  EXPECT_TRUE(wait_until(kPatience, [&] {
    flood({0, 1}, 1s);
    const std::uint64_t before = lost();
    for (int step = 0; step < 6; ++step) {
      set_clocks(process, 0s, lead += 1s);
      flood({0, 1}, 230ms);
    }
    return lost() == before;
  }));
}

// Until the replicas answer, the step looks like a pause that ended behind a partition.
TEST_P(PausedMachine, KnownIssueAStepOfTheWallClockLeavesAHoleOnALongPath) {
  ASSERT_EQ(
      run_tidegate({"cluster", "fault", "--dir", scratch_.path(), "degrade", "s0", "delay_ms=20"}).exit_code,
      0);
  const pid_t process = attach_memory({scratch_.path()}).value()->process(server_id(0)).pid;
  const auto longest_hole_in_ms = [&](Duration step) {
    arrivals_.clear();
    flood({0}, 300ms);
    set_clocks(process, 0s, step);
    flood({0}, 700ms);
    std::ranges::sort(arrivals_, {}, &Arrival::at);
    Duration longest = arrivals_.empty() ? 1s : 0s;
    for (std::size_t i = 1; i < arrivals_.size(); ++i)
      longest = std::max(longest, arrivals_[i].at - arrivals_[i - 1].at);
    return longest / 1ms;
  };
  // A busy machine leaves holes of its own.
  if (!wait_until(kPatience, [&] { return longest_hole_in_ms(0s) < 30; }))
    GTEST_SKIP() << "the host is too busy";
  known_issue::may_fail("wall-step-costs-a-lease", [&] { EXPECT_LT(longest_hole_in_ms(1s), 30); });
}

TEST_P(PausedMachine, GetsItsGroupBack) {
  pause_s0_under_a_flood({0});
  flood({0}, 500ms);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    arrivals_.clear();
    flood({0}, 1s);
    return worst_second() > 0.7;
  }));
}

INSTANTIATE_TEST_SUITE_P(Threads, PausedMachine, testing::Values(1, 4));

using WakingMachine = PausedMachine;

// Until the next sample, only the lease can tell the recorder of the pause. So that begins early in a second.
TEST_P(WakingMachine, FilesNewTrafficUnderTheSecondsAfterThePause) {
  const auto memory = attach_memory({scratch_.path()}).value();
  const NodeProcess& process = memory->process(server_id(0));
  const auto lost = [&] { return cluster_->report(server_id(0)).gauges.counters.leases_lost; };
  const std::uint64_t before = lost();
  std::this_thread::sleep_until(std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()) +
                                100ms);
  process.signal(SIGSTOP);
  ASSERT_TRUE(wait_until(kPatience, [&] { return process.frozen.load(); }));
  const Instant paused_at = local_now();
  std::this_thread::sleep_for(5s);
  leave_out(process.pid, local_now() - paused_at);
  process.signal(SIGCONT);
  const Instant woke_at = local_now();
  ASSERT_TRUE(wait_until(kPatience, [&] { return lost() > before; }));
  std::this_thread::sleep_for(200ms);
  ASSERT_TRUE(wait_until(kPatience, [&] {
    flood({0}, 200ms);
    return !arrivals_.empty();
  }));
  collect_the_rest();

  const auto filed_since_the_wake = [&] {
    const std::string window = std::to_string((local_now() - woke_at) / 1s + 1) + "s";
    const auto answer =
        run_tidegate({"explain", "acme", "--dir", scratch_.path(), "--window", window, "--json"});
    return answer.exit_code != 0
               ? 0
               : nlohmann::json::parse(answer.output)["ingress"]["forwarded"].value("bytes", 0UL);
  };
  EXPECT_TRUE(wait_until(kPatience, [&] { return filed_since_the_wake() >= arrivals_.size() * kLength; }));
}

INSTANTIATE_TEST_SUITE_P(Threads, WakingMachine, testing::Values(1));

using MachinePausedInABatch = PausedMachine;

TEST_P(MachinePausedInABatch, DropsWhatItHadAdmitted) {
  const auto memory = attach_memory({scratch_.path()}).value();
  const NodeProcess& process = memory->process(server_id(0));
  leave_out(process.pid, -1ns);
  ASSERT_TRUE(wait_until(kPatience, [&] {
    flood({0}, 1ms);
    return wait_until(500ms, [&] { return process.frozen.load(); });
  }));
  const Instant paused_at = local_now();
  std::this_thread::sleep_for(1s);
  leave_out(process.pid, local_now() - paused_at);
  process.signal(SIGCONT);
  EXPECT_TRUE(wait_until(
      kPatience, [&] { return cluster_->report(server_id(0)).gauges.counters.packets_cancelled > 0; }));
}

INSTANTIATE_TEST_SUITE_P(Threads, MachinePausedInABatch, testing::Values(1, 4));

using FrozenSend = PausedMachine;

// On two servers, eight packets are more than one's part of the 0.55% that may leave late.
TEST_P(FrozenSend, FindsNoCallThatCouldPassTheCap) {
  const auto memory = attach_memory({scratch_.path()}).value();
  const NodeProcess& process = memory->process(server_id(0));
  leave_out(process.pid, -8ns);
  const Endpoint to = Endpoint::parse(cluster_->manifest().servers[0].data).value();
  const std::string datagram = vxlan_datagram(kLength, 0);
  for (int train = 0; train < 40; ++train, collect()) {
    for (int i = 0; i < 40; ++i)
      sendto(flows_[0].get(), datagram.data(), datagram.size(), 0, to.data(), to.size());
    std::this_thread::sleep_for(50ms);
  }
  collect_the_rest();
  EXPECT_FALSE(process.frozen);
  EXPECT_GT(arrivals_.size(), 400);
  leave_out(0, 0s);
  process.signal(SIGCONT);
}

INSTANTIATE_TEST_SUITE_P(Threads, FrozenSend, testing::Values(1, 4));

}  // namespace
}  // namespace tidegate
