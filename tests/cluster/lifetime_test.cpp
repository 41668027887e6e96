#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/memory.h"
#include "cluster/program.h"
#include "cluster/traffic.h"

namespace tidegate {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ClusterLifetime : public testing::Test {
 protected:
  void TearDown() override { down(); }

  [[nodiscard]] std::vector<std::string> up_command(const std::string& servers = "3") const {
    return {"cluster", "up",           "--dir", layout.dir,   "--servers",
            servers,   "--allocators", "3",     "--next-hop", sink.address()};
  }

  // Its last server never gets going, as its log is a pipe that nobody reads. So `up` keeps waiting.
  [[nodiscard]] std::unique_ptr<Program> unfinished_up() const {
    fs::create_directories(layout.dir);
    fs::permissions(layout.dir, fs::perms::owner_all);
    std::ofstream(layout.lock_file()).flush();
    fs::remove(layout.manifest());
    const Fd holds_the_start = lock_nodes(layout, {server_id(3)}).value();
    auto up = std::make_unique<Program>(up_command("4"));
    EXPECT_TRUE(wait_until(kPatience, [&] { return exists(layout.manifest()); }));
    EXPECT_EQ(mkfifo(layout.log(server_id(3)).c_str(), 0600), 0);
    return up;
  }

  Program::Outcome down() { return run_tidegate({"cluster", "down", "--dir", layout.dir}); }

  // Counted by their command lines, which a zombie no longer has.
  [[nodiscard]] int nodes_alive() const {
    int count = 0;
    for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
      const std::string words = read_small_file(process.path() / "cmdline").value_or("");
      count += words.find(layout.region_file()) != std::string::npos;
    }
    return count;
  }

  [[nodiscard]] bool all_end() const {
    return wait_until(kPatience, [&] { return nodes_alive() == 0 && !keeper_lives(layout); });
  }

  ScratchDir scratch;
  ClusterLayout layout{scratch.path() / "a region"};
  Sink sink;
};

TEST_F(ClusterLifetime, UpLeavesAWorkingRegionAndDownEndsItAll) {
  const Program::Outcome up = run_tidegate(up_command());
  ASSERT_EQ(up.exit_code, 0) << up.output;
  EXPECT_EQ(fs::status(layout.manifest()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const auto manifest = nlohmann::json::parse(read_small_file(layout.manifest()).value());
  EXPECT_THAT(up.output, testing::Not(HasSubstr(manifest["token"])));
  for (const auto& allocator : manifest["allocators"]) {
    ApiClient one_try =
        ApiClient::create({.endpoints = {allocator["admin"]}, .token = manifest["token"], .patience = 1ms})
            .value();
    EXPECT_EQ(one_try.put_group(group_with_cap(Rate{10'000'000})).status(), absl::OkStatus());
  }
  for (const auto& server : manifest["servers"]) EXPECT_TRUE(sink.gets_packet_via(server["data"]));

  EXPECT_THAT(run_tidegate(up_command()).output, HasSubstr("already up"));
  EXPECT_EQ(nodes_alive(), 6);
  EXPECT_EQ(run_tidegate({"cluster", "fault", "--dir", layout.dir, "pause", "s0 a1"}).exit_code, 0);
  EXPECT_EQ(down().exit_code, 0);
  EXPECT_EQ(nodes_alive(), 0);
  EXPECT_FALSE(keeper_lives(layout));
  EXPECT_EQ(down().exit_code, 0);
  EXPECT_THAT(run_tidegate({"cluster", "fault", "--dir", layout.dir, "heal"}).output,
              HasSubstr("no cluster is up"));
}

TEST_F(ClusterLifetime, AUsedDirectoryGivesAFreshRegion) {
  ASSERT_EQ(run_tidegate(up_command("1")).exit_code, 0);
  ASSERT_TRUE(ApiClient::create(local_cluster_options(layout.dir).value())
                  ->put_group(group_with_cap({10'000'000}))
                  .ok());
  down();
  ASSERT_EQ(run_tidegate(up_command("2")).exit_code, 0);
  EXPECT_TRUE(absl::IsNotFound(
      ApiClient::create(local_cluster_options(layout.dir).value())->get_group("acme").status()));
}

TEST_F(ClusterLifetime, AnInterruptedUpLeavesNothing) {
  for (const int signal : {SIGINT, SIGKILL}) {
    const auto up = unfinished_up();
    ASSERT_TRUE(wait_until(kPatience, [&] { return nodes_alive() > 0; }));
    attach_memory(layout).value()->process(allocator_id(0)).signal(SIGSTOP);
    up->signal(signal);
    EXPECT_EQ(up->finish().exit_code, 128 + signal);
    EXPECT_TRUE(all_end());
  }
}

TEST_F(ClusterLifetime, ANodeThatDiesFailsTheUpAndLeavesNothing) {
  const auto up = unfinished_up();
  ASSERT_TRUE(wait_until(kPatience, [&] { return nodes_alive() > 1; }));
  const auto memory = attach_memory(layout).value();
  memory->process(allocator_id(0)).signal(SIGKILL);
  ASSERT_TRUE(wait_until(kPatience, [&] { return memory->process(allocator_id(0)).pid == 0; }));
  const Fd lets_it_go(open(layout.log(server_id(3)).c_str(), O_RDWR | O_CLOEXEC));
  const Program::Outcome outcome = up->finish();
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.output, HasSubstr("a0.log"));
  EXPECT_EQ(nodes_alive(), 0);
}

TEST_F(ClusterLifetime, TheNodesDieWithTheirKeeper) {
  ASSERT_EQ(run_tidegate(up_command()).exit_code, 0);
  EXPECT_EQ(run_tidegate({"cluster", "fault", "--dir", layout.dir, "pause", "s1"}).exit_code, 0);
  kill(keeper_of(layout).value(), SIGKILL);
  EXPECT_TRUE(all_end());
}

TEST_F(ClusterLifetime, UpRefusesBadInputAndSparesOtherFiles) {
  EXPECT_EQ(run_tidegate(up_command("0")).exit_code, 2);
  EXPECT_EQ(run_tidegate(up_command("1025")).exit_code, 2);
  EXPECT_EQ(run_tidegate({"cluster", "up", "--dir", layout.dir, "--next-hop", "127.0.0.1"}).exit_code, 2);
  fs::create_directories(layout.logs() / "precious");
  EXPECT_THAT(run_tidegate(up_command()).output, HasSubstr("is in the way"));
  EXPECT_TRUE(exists(layout.logs() / "precious"));
}

}  // namespace
}  // namespace tidegate
