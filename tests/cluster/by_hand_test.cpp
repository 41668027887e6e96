// A region started the way an operator starts one: a configuration file, `init`, and one command for each
// node.
#include "cluster/by_hand.h"

#include <gmock/gmock.h>

namespace tidegate {
namespace {

using testing::HasSubstr;

TEST_F(ByHand, ARegionIsCreatedOnceAndOnlyOnRequest) {
  EXPECT_THAT(run_tidegate(command("server", "s0")).output, HasSubstr("cluster.key"));
  std::filesystem::create_directories(scratch.path() / "disks/a0/lost+found");
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  Program allocator(command("allocator", "a0"));
  Program server(command("server", "s0"));
  EXPECT_EQ(api(30s).put_group(group_with_cap(Rate{10'000'000})).status(), absl::OkStatus());
  EXPECT_TRUE(sink.gets_packet_via(ports[3]));

  EXPECT_THAT(run_tidegate(command("server", "s0")).output, HasSubstr("Address already in use"));
  for (Program* node : {&server, &allocator}) {
    node->signal(SIGTERM);
    const Program::Outcome outcome = node->finish();
    EXPECT_EQ(outcome.exit_code, 0) << outcome.output;
  }
  EXPECT_THAT(run_tidegate(command("init", "a0")).output, HasSubstr("has run before"));

  std::filesystem::remove_all(scratch.path() / "disks");
  const Program amnesiac(command("allocator", "a0"));
  EXPECT_FALSE(api(2s).put_group(group_with_cap(Rate{10'000'000})).ok());
}

TEST_F(ByHand, NodesNameTheEditsOfLimitsThatTheyIgnore) {
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  {
    const Program founder(command("allocator", "a0"));
    const Program witness(command("server", "s0"));
    ASSERT_EQ(api(30s).put_group(group_with_cap(Rate{10'000'000})).status(), absl::OkStatus());
  }
  std::string text = read_small_file(config).value();
  text.replace(text.find(R"("10Mbps")"), 8, R"("20Mbps", "max_servers": 8, "tolerated_dead": 0)");
  ASSERT_TRUE(write_private_file(config, text).ok());
  Program allocator(command("allocator", "a0"));
  Program server(command("server", "s0"));
  ASSERT_TRUE(sink.gets_packet_via(ports[3]));
  for (Program* node : {&server, &allocator}) {
    node->signal(SIGTERM);
    EXPECT_THAT(
        node->finish().output,
        testing::AllOf(HasSubstr("min_cap 20Mbps in the configuration file: the region has 10Mbps"),
                       HasSubstr("ignoring max_servers 8"), testing::Not(HasSubstr("tolerated_dead"))));
  }
}

TEST_F(ByHand, AHangUpIsLoggedAndStopsNothing) {
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  Program allocator(command("allocator", "a0"));
  Program server(command("server", "s0"));
  ASSERT_TRUE(sink.gets_packet_via(ports[3]));
  for (const Program* node : {&server, &allocator}) node->signal(SIGHUP);
  EXPECT_EQ(api(30s).put_group(group_with_cap(Rate{10'000'000})).status(), absl::OkStatus());
  EXPECT_TRUE(sink.gets_packet_via(ports[3]));
  for (Program* node : {&server, &allocator}) {
    node->signal(SIGTERM);
    EXPECT_THAT(node->finish().output, HasSubstr("SIGHUP ignored"));
  }
}

TEST_F(ByHand, ThePackageRaisesSocketLimitsAndNeverLowersThem) {
  ASSERT_TRUE(write_private_file(scratch.path() / "rmem_max", "67108864\n").ok());
  ASSERT_TRUE(write_private_file(scratch.path() / "wmem_max", "212992\n").ok());
  EXPECT_EQ(
      Program({scratch.path()}, TIDEGATE_SOURCE_DIR "/packaging/tidegate-socket-limits").finish().exit_code,
      0);
  EXPECT_EQ(read_small_file(scratch.path() / "rmem_max").value(), "67108864\n");
  EXPECT_EQ(read_small_file(scratch.path() / "wmem_max").value(), "4194304\n");
}

TEST_F(ByHand, ANodeMustBeInTheFile) {
  EXPECT_THAT(run_tidegate(command("server", "s7")).output, HasSubstr("s7 is not among"));
  EXPECT_EQ(run_tidegate(command("server", "s7")).exit_code, 2);
  EXPECT_EQ(run_tidegate(command("allocator", "a7")).exit_code, 2);
  EXPECT_EQ(run_tidegate(command("server", "a0")).exit_code, 2);
}

}  // namespace
}  // namespace tidegate
