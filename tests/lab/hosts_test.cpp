#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <future>

#include "cluster/unused_address.h"
#include "daemon/region_file.h"
#include "lab/lab_run.h"
#include "net/socket.h"

namespace tidegate::lab {
namespace {

using testing::HasSubstr;

Program::Outcome write_hosts(const std::filesystem::path& folder, std::vector<std::string> more) {
  more.insert(more.begin(), {"lab", "hosts", folder, "--allocator-hosts", "127.0.7.1,127.0.7.1,127.0.7.2"});
  return run_tidegate(more);
}

// Addresses of the loopback device stand in for hosts.
TEST(Hosts, TheirFilesAloneMakeARegionThatTheLabCanPlayOn) {
  scenario::Scenario made = small_scenario(3s);
  made.rows[0].servers = {0, 1, 2};
  const LabRun run(made);
  const std::string lab = unused_address();
  const Program::Outcome written =
      write_hosts(run.dir / "region",
                  {"--servers", "3", "--server-hosts", "127.0.7.2,127.0.7.3", "--lab", lab,
                   "--allow-plain-http", "--first-port", std::to_string(20'000 + getpid() % 1000 * 12)});
  ASSERT_EQ(written.exit_code, 0) << written.output;
  const auto on_each_host = [&](std::string_view action) {
    std::vector<std::future<int>> hosts;
    for (const int host : {1, 2, 3}) {
      const std::string line = fmt::format("TIDEGATE='{}' '{}' 127.0.7.{} {}", TIDEGATE_PROGRAM,
                                           run.dir / "region/host", host, action);
      hosts.push_back(std::async(std::launch::async, [line] { return std::system(line.c_str()); }));
    }
    for (std::future<int>& host : hosts) EXPECT_EQ(host.get(), 0) << action;
  };
  on_each_host("start");
  Program program(
      run.command({"--region", run.dir / "region/cluster.json", "--taps", lab, "--allow-plain-http"}));
  on_each_host("tap");
  const Program::Outcome outcome = program.finish();
  on_each_host("start");  // It must not lose track of the nodes that run.
  on_each_host("stop");
  SKIP_IF_STARVED(outcome, run.stolen);
  ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  EXPECT_THAT(outcome.output, HasSubstr("Strict proof  lengthened by"));
  EXPECT_NEAR(run.report()["packets"]["received"].get<double>(), 3000, 400);
  EXPECT_EQ(run.report()["harness"]["taps"]["clocks"][0]["servers"], "s0-1");
  const RegionFile file = load_region_file(run.dir / "region/region.json").value();
  for (const RegionFile::Server& server : file.servers)
    EXPECT_TRUE(bind_udp(*Endpoint::parse(server.data)).ok()) << "a stopped server still has its port";
}

TEST(Hosts, TheLargestRegionFitsAndUsesTlsUnlessTold) {
  const ScratchDir dir;
  ASSERT_EQ(write_hosts(dir / "region", {"--servers", "1024", "--server-hosts", "127.0.7.3,127.0.7.4",
                                         "--lab", "127.0.0.1:7000"})
                .exit_code,
            0);
  const RegionFile file = load_region_file(dir / "region/region.json").value();
  EXPECT_EQ(file.max_servers, 1024);
  EXPECT_EQ(file.servers.at(512).next_hop, "127.0.7.4:20000");
  EXPECT_FALSE(file.allow_plain_http);
  EXPECT_THAT(*scenario::read_file(dir / "region/cluster.json"), HasSubstr("https://127.0.7.2:"));
}

TEST(Hosts, DealsTheNodesIntoZones) {
  const ScratchDir dir;
  ASSERT_EQ(write_hosts(dir / "region", {"--servers", "12", "--server-hosts", "127.0.7.3", "--lab",
                                         "127.0.0.1:7000", "--zones", "3", "--tolerated-dead", "zone"})
                .exit_code,
            0);
  const RegionFile file = load_region_file(dir / "region/region.json").value();
  EXPECT_EQ(file.servers.at(3).zone, "a");
  EXPECT_EQ(file.servers.at(4).zone, "b");
  EXPECT_EQ(file.allocators.at(2).zone, "c");
  EXPECT_THAT(*scenario::read_file(dir / "region/region.json"), HasSubstr(R"("tolerated_dead": "zone")"));
}

TEST(Hosts, ALargerRegionIsRefusedWithTheLimit) {
  const ScratchDir dir;
  const Program::Outcome outcome = write_hosts(
      dir / "region", {"--servers", "1025", "--server-hosts", "127.0.7.3", "--lab", "127.0.0.1:7000"});
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("at most 1024 servers"));
  EXPECT_FALSE(std::filesystem::exists(dir / "region"));
}

TEST(Hosts, BadInputWritesNothing) {
  const ScratchDir dir;
  for (const auto& [hosts, port, cause] :
       {std::tuple{"127.0.7.3,nowhere", "20000", "nowhere"},
        {"127.0.7.3", "65530", "runs out of ports"},
        {"127.0.7.3,127.0.7.4,127.0.7.5", "20000", "at least one server"}}) {
    const Program::Outcome outcome = write_hosts(
        dir / "region",
        {"--servers", "2", "--server-hosts", hosts, "--lab", "127.0.0.1:7000", "--first-port", port});
    EXPECT_EQ(outcome.exit_code, 2);
    EXPECT_THAT(outcome.output, HasSubstr(cause));
    EXPECT_FALSE(std::filesystem::exists(dir / "region"));
  }
  ASSERT_TRUE(scenario::write_file(dir / "tokens", "mine").ok());
  EXPECT_THAT(
      write_hosts(dir.path(), {"--servers", "2", "--server-hosts", "127.0.7.3", "--lab", "127.0.0.1:7000"})
          .output,
      HasSubstr("is not empty"));
  EXPECT_EQ(*scenario::read_file(dir / "tokens"), "mine");
}

}  // namespace
}  // namespace tidegate::lab
