// The bills of a server whose disk is stuck, or cannot be written.
#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "monitor/monitor.h"
#include "monitor/watched_cluster.h"
#include "telemetry/billing/usage_book.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;
using telemetry::kInterval;
using telemetry::Second;

// As a stuck disk would.
[[nodiscard]] bool try_freeze(pid_t thread) {
  if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) return false;
  ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  waitpid(thread, nullptr, __WALL);
  return true;
}

void thaw(pid_t thread) { ptrace(PTRACE_DETACH, thread, nullptr, nullptr); }

class BadDisk : public WatchedCluster {
 protected:
  json usage() {
    json answer;
    EXPECT_TRUE(wait_until(kPatience, [&] {
      answer = get("/v1/usage/acme", {{"from", "1h"}});
      return answer.contains("ingress");
    })) << answer;
    return answer;
  }

  bool status_names_disk_of_s0() {
    return get("/v1/status").dump().find("at risk: s0\"") != std::string::npos;
  }

  void send_for(Duration span) {
    const auto sender = flow(0, 2);
    sleep_for(span);
  }

  // A cold start never sets the region's clock behind what is booked.
  void restart_before_an_intervals_end(Second seconds) {
    let_seconds_end();
    fault({"stop", "s0-2"});
    fault({"stop", "a0-2"});
    for (std::uint16_t index = 0; index < 3; ++index) {
      telemetry::Database database(layout.disk(allocator_id(index)) / "telemetry.db");
      wire::Statement statement;
      statement.set_until(telemetry::interval_of(began_) + 2 * kInterval - seconds);
      statement.set_from(statement.until() - 1);
      telemetry::UsageBook(database).add(9, statement);
    }
    fault({"start", "all"});
  }

  // The thread that writes the telemetry file.
  pid_t monitor_of(NodeId node) {
    const pid_t pid = attach_memory(layout).value()->process(node).pid;
    for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(pid) + "/task")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name == "monitor") return std::stoi(task.path().filename());
    }
    return 0;
  }

  // Whoever else opens the stopped server's file waits until this is closed.
  std::optional<Fd> block_file_of(NodeId server) {
    Fd file(open((layout.disk(server) / "telemetry.db").c_str(), O_RDWR | O_CLOEXEC));
    fcntl(file.get(), F_SETSIG, SIGURG);  // Unlike SIGIO, that is ignored.
    return fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 ? std::optional(std::move(file)) : std::nullopt;
  }

 private:
  Second began_ = std::time(nullptr);
};

TEST_F(BadDisk, AServerThatCannotOpenItsFileIsBilledAndItsLostTimeStaysAGap) {
  const std::filesystem::path file = layout.disk(server_id(0)) / "telemetry.db";
  let_seconds_end();
  fault({"stop", "s0"});
  std::filesystem::rename(file, scratch.path() / "file");
  std::filesystem::create_directory(file);
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  send_for(2s);
  let_seconds_end();
  ASSERT_GT(sunk_bytes, 0);
  EXPECT_EQ(usage()["ingress"]["bytes"], sunk_bytes.load());

  send_for(1s);
  fault({"kill", "s0"});
  std::filesystem::remove(file);
  std::filesystem::rename(scratch.path() / "file", file);
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  EXPECT_GT(usage()["intervals_with_gaps"], 0);
}

TEST(ServerMonitor, LeavesNoMarkIfItsNodeNeverRuns) {
  const ScratchDir scratch;
  {
    const auto monitor = Monitor::start(MonitorHost<ServerNode>{
        .self = server_id(0), .directory = scratch.path(), .post = [](const auto&) {}});
    sleep_for(200ms);
  }
  EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
}

TEST_F(BadDisk, EveryAllocatorNamesOneThatCannotOpenItsUsage) {
  const std::filesystem::path file = layout.disk(allocator_id(1)) / "telemetry.db";
  fault({"stop", "a1"});
  std::filesystem::rename(file, scratch.path() / "file");
  std::filesystem::create_directory(file);
  fault({"start", "a1"});
  for (std::size_t replica = 0; replica < 3; ++replica) {
    EXPECT_TRUE(wait_until(kPatience, [&] {
      return get("/v1/status", {}, replica).dump().find("cannot keep usage, see the log: a1\"") !=
             std::string::npos;
    })) << replica;
  }
}

TEST_F(BadDisk, AServerOnAnothersFileDoesNotBillItsTrafficAgain) {
  let_seconds_end();
  fault({"stop", "s1"});
  let_seconds_end();
  fault({"stop", "s0"});  // So that its next statement begins after the last of s1.
  fault({"start", "s0"});
  // `status` may still have the last process's word that it is ready.
  ASSERT_TRUE(wait_until(kPatience, [&] {
    send_for(100ms);
    return sunk_bytes > 0;
  }));
  send_for(1s);
  let_seconds_end();
  fault({"stop", "s0"});
  std::filesystem::copy_file(layout.disk(server_id(0)) / "telemetry.db",
                             layout.disk(server_id(1)) / "telemetry.db",
                             std::filesystem::copy_options::overwrite_existing);
  fault({"start", "all"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  ASSERT_GT(sunk_bytes, 0);
  EXPECT_EQ(usage()["ingress"]["bytes"], sunk_bytes.load());
}

TEST_F(BadDisk, StatusNamesAServerWhoseDiskIsStuck) {
  const pid_t thread = monitor_of(server_id(0));
  ASSERT_FALSE(status_names_disk_of_s0());
  if (!try_freeze(thread)) GTEST_SKIP() << "ptrace is not allowed here";
  EXPECT_TRUE(wait_until(kPatience, [&] { return status_names_disk_of_s0(); }));
  thaw(thread);
  EXPECT_TRUE(wait_until(kPatience, [&] { return !status_names_disk_of_s0(); }));
}

TEST_F(BadDisk, AServerWhoseDiskIsStuckBillsEachIntervalItsOwnBytes) {
  restart_before_an_intervals_end(12);
  const Instant earliest_end = local_now() + 11s;
  ASSERT_TRUE(settles());
  const Instant latest_end = local_now() + 13s;
  let_seconds_end();
  const pid_t thread = monitor_of(server_id(0));
  if (!try_freeze(thread)) GTEST_SKIP() << "ptrace is not allowed here";
  send_for(1s);
  const bool in_time = local_now() + 1s < earliest_end;
  sleep_for(latest_end - local_now());
  const std::uint64_t early = sunk_bytes;
  send_for(1s);
  thaw(thread);
  if (!in_time) GTEST_SKIP() << "the region took too long to start";

  let_seconds_end();
  const json intervals = usage()["intervals"];
  ASSERT_GT(early, 0);
  EXPECT_EQ(intervals.at(intervals.size() - 2)["ingress_bytes"], early) << intervals;
  EXPECT_EQ(intervals.back()["ingress_bytes"], sunk_bytes - early) << intervals;
}

class BrieflyStuckDisk : public BadDisk, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, BrieflyStuckDisk, testing::Values(6, 14));

TEST_P(BrieflyStuckDisk, ItsServerKeepsTheSecondsApart) {
  let_seconds_end();
  let_seconds_end();
  const pid_t thread = monitor_of(server_id(0));
  if (!try_freeze(thread)) GTEST_SKIP() << "ptrace is not allowed here";
  send_for(500ms);
  sleep_for(GetParam() * 1s);
  thaw(thread);

  ASSERT_GT(sunk_bytes, 0);
  json explained;
  ASSERT_TRUE(wait_until(kPatience, [&] {
    explained = get("/v1/explain/acme", {{"window", "4s"}});
    return explained["complete"] == true;
  })) << explained;
  EXPECT_EQ(explained["ingress"]["forwarded"]["bytes"], 0) << explained;
  EXPECT_EQ(get("/v1/explain/acme", {{"window", "1m"}}).dump().find("\"averaged\""), std::string::npos);
}

TEST_F(BadDisk, APausedServerBillsWhatWaitedForItToTheIntervalInWhichItWakes) {
  restart_before_an_intervals_end(8);
  const Instant earliest_end = local_now() + 7s;
  ASSERT_TRUE(settles());
  const Instant latest_end = local_now() + 9s;
  send_for(500ms);
  sleep_for(100ms);
  fault({"pause", "s0"});
  const bool in_time = local_now() + 1s < earliest_end;
  sleep_for(latest_end - local_now());
  const std::uint64_t early = sunk_bytes;
  send_for(200ms);
  fault({"resume", "s0"});
  if (!in_time) GTEST_SKIP() << "the region took too long to start";

  let_seconds_end();
  const json answer = usage();
  const json& intervals = answer["intervals"];
  ASSERT_GT(early, 0);
  EXPECT_EQ(intervals.at(intervals.size() - 2)["ingress_bytes"], early) << intervals;
  EXPECT_EQ(intervals.back()["ingress_bytes"], sunk_bytes - early) << intervals;
  for (const json& gap : intervals.back()["gaps"]) EXPECT_NE(gap["server"], "s0") << intervals;
}

TEST_F(BadDisk, AServerThatIsStoppedWhileItsDiskIsStuckLosesNothing) {
  let_seconds_end();
  const pid_t thread = monitor_of(server_id(0));
  if (!try_freeze(thread)) GTEST_SKIP() << "ptrace is not allowed here";
  send_for(1s);
  std::jthread stopper([&] { fault({"stop", "s0"}); });
  sleep_for(3s);
  thaw(thread);
  stopper.join();

  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  ASSERT_GT(sunk_bytes, 0);
  EXPECT_EQ(usage()["ingress"]["bytes"], sunk_bytes.load());
}

TEST_F(BadDisk, NorDoesOneThatIsDrainedFirst) {
  let_seconds_end();
  const pid_t thread = monitor_of(server_id(0));
  if (!try_freeze(thread)) GTEST_SKIP() << "ptrace is not allowed here";
  send_for(1s);
  run({"fleet", "drain", "s0"});
  std::jthread stopper([&] { fault({"stop", "s0"}); });
  sleep_for(3s);
  thaw(thread);
  stopper.join();

  ASSERT_GT(sunk_bytes, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] { return usage()["ingress"]["bytes"] == sunk_bytes.load(); }))
      << usage();
}

TEST_F(BadDisk, AServerThatIsKilledBeforeItsFileOpensLeavesAGap) {
  let_seconds_end();
  fault({"stop", "s0"});
  std::optional<Fd> block = block_file_of(server_id(0));
  if (!block) GTEST_SKIP() << "this file system has no leases";
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  send_for(1s);
  fault({"kill", "s0"});
  block.reset();
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  let_seconds_end();
  ASSERT_GT(sunk_bytes, 0);
  EXPECT_GT(usage()["intervals_with_gaps"], 0);
}

TEST_F(BadDisk, AServerWhoseFileOpensLateFilesEachSecondItsOwnBytes) {
  let_seconds_end();
  fault({"stop", "s0"});
  std::optional<Fd> block = block_file_of(server_id(0));
  if (!block) GTEST_SKIP() << "this file system has no leases";
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  send_for(2s);
  sleep_for(6s);
  block.reset();
  ASSERT_GT(sunk_bytes, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const json answer = usage();
    return answer["ingress"]["bytes"] == sunk_bytes.load() && answer["intervals_with_gaps"] == 0;
  })) << usage();
  const json recent = get("/v1/explain/acme", {{"window", "4"}});
  EXPECT_EQ(recent["ingress"]["forwarded"]["bytes"], 0) << recent;
  EXPECT_EQ(get("/v1/explain/acme")["ingress"]["forwarded"]["bytes"], sunk_bytes.load());
}

TEST_F(BadDisk, AServerThatIsStoppedBeforeItsFileOpensLosesNothing) {
  let_seconds_end();
  fault({"stop", "s0"});
  std::optional<Fd> block = block_file_of(server_id(0));
  if (!block) GTEST_SKIP() << "this file system has no leases";
  fault({"start", "s0"});
  ASSERT_TRUE(settles());
  send_for(1s);
  std::jthread stopper([&] { fault({"stop", "s0"}); });
  sleep_for(2s);
  block.reset();
  stopper.join();
  ASSERT_GT(sunk_bytes, 0);
  EXPECT_TRUE(wait_until(kPatience, [&] { return usage()["ingress"]["bytes"] == sunk_bytes.load(); }))
      << usage();
}

}  // namespace
}  // namespace tidegate::monitor
