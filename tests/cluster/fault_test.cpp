#include "cluster/fixture.h"

namespace tidegate {
namespace {

using scenario::ProcessState;
using testing::HasSubstr;

constexpr NodeId kS0 = server_id(0);

class ClusterFault : public RunningCluster {
 protected:
  [[nodiscard]] ProcessState state(NodeId node) const { return cluster->report(node).state; }

  [[nodiscard]] bool loses_lease(NodeId node) const {
    return wait_until(kPatience, [&] { return !gauges(node).leased && !gauges(node).ready; });
  }
};

TEST_F(ClusterFault, AKilledServerKeepsItsPortsAndComesBackOnThem) {
  const std::uint64_t sent_before = gauges(kS0).counters.control_messages_sent;
  fault({"kill", "s0"});
  EXPECT_EQ(state(kS0), ProcessState::kDown);
  EXPECT_EQ(http_status(server(0).health, "/healthz"), 0);
  EXPECT_FALSE(bind_udp(Endpoint::parse(server(0).data).value()).ok());
  EXPECT_THAT(fault({"start", "all"}), HasSubstr("s0"));
  EXPECT_GE(gauges(kS0).counters.control_messages_sent, sent_before);
  ASSERT_TRUE(settles());
  EXPECT_EQ(http_status(server(0).health, "/readyz"), 200);
  EXPECT_TRUE(sink.gets_packet_via(server(0).data));
}

TEST_F(ClusterFault, APlannedStopEndsEvenAPausedNodeCleanly) {
  fault({"pause", "s0"});
  fault({"stop", "s0 a2"});
  for (const NodeId node : {kS0, allocator_id(2)}) {
    EXPECT_EQ(state(node), ProcessState::kDown);
    EXPECT_THAT(read_small_file(layout.log(node)).value(), testing::EndsWith("stopped\n"));
  }
  fault({"start", "all"});
  EXPECT_TRUE(settles());
}

TEST_F(ClusterFault, RolesFollowTheElection) {
  const NodeId first = cluster->leader().value();
  EXPECT_THAT(fault({"pause", "leader"}), HasSubstr(to_string(first)));
  EXPECT_EQ(state(first), ProcessState::kPaused);
  EXPECT_THAT(fault({"kill", "leader"}), testing::Not(HasSubstr(to_string(first))));
  fault({"resume", "all"});
  EXPECT_EQ(state(first), ProcessState::kRunning);
  fault({"start", "all"});
  EXPECT_TRUE(set_cap(Rate{20'000'000}));
}

TEST_F(ClusterFault, ACutBindsARestartedNodeUntilTheHeal) {
  fault({"partition", "s0"});
  ASSERT_TRUE(loses_lease(kS0));
  EXPECT_EQ(http_status(server(0).health, "/readyz"), 503);
  EXPECT_EQ(http_status(server(0).health, "/healthz"), 200);
  fault({"kill", "s0"});
  const std::uint64_t heard = gauges(kS0).counters.control_messages_received;
  fault({"start", "s0"});
  std::this_thread::sleep_for(1500ms);
  EXPECT_EQ(gauges(kS0).counters.control_messages_received, heard);
  fault({"heal"});
  EXPECT_TRUE(settles());
}

TEST_F(ClusterFault, MuteAndDegradeCostALease) {
  fault({"mute", "s0", "a0-2"});
  fault({"degrade", "s1", "delay_ms=500 jitter_ms=5 loss=0.02"});
  EXPECT_TRUE(loses_lease(kS0));
  EXPECT_TRUE(loses_lease(server_id(1)));
  fault({"heal"});
  EXPECT_TRUE(settles());
}

TEST_F(ClusterFault, TheOwnerIsReplacedWithoutWaitingForSlowDisks) {
  fault({"slow_disk", "a0-2", "delay_ms=3000"});
  const Instant asked = local_now();
  fault({"kill", "owner"});
  const auto new_owner = [&] {
    return std::ranges::any_of(std::array{0, 1, 2}, [&](int index) {
      const NodeId replica = allocator_id(static_cast<std::uint16_t>(index));
      return cluster->report(replica).state == scenario::ProcessState::kRunning &&
             gauges(replica).owned_shards != 0;
    });
  };
  ASSERT_TRUE(wait_until(kPatience, new_owner));
  EXPECT_LT(local_now() - asked, 3s);
  EXPECT_FALSE(api->put_group(group_with_cap(Rate{20'000'000})).ok() && local_now() - asked < 3s);
  fault({"heal"});
  EXPECT_TRUE(set_cap(Rate{30'000'000}));
}

TEST_F(ClusterFault, OldAndEmptyDisksLoseNoChange) {
  ASSERT_TRUE(write_private_file(layout.disk(kS0) / "note", "old").ok());
  fault({"save_disk", "a0 s0"});
  ASSERT_TRUE(write_private_file(layout.disk(kS0) / "note", "new").ok());
  ASSERT_TRUE(set_cap(Rate{30'000'000}));
  fault({"rewind", "a0 s0"});
  EXPECT_EQ(read_small_file(layout.disk(kS0) / "note").value(), "old");
  ASSERT_TRUE(settles());
  fault({"wipe", "a1 s0"});
  EXPECT_FALSE(exists(layout.disk(kS0) / "note"));
  ASSERT_TRUE(settles());
  fault({"kill", "a2"});
  EXPECT_EQ(api->get_group("acme").value().definition, group_with_cap(Rate{30'000'000}));
}

TEST_F(ClusterFault, CommandsAtTheSameTimeAllTakeEffect) {
  std::vector<std::jthread> callers;
  for (const std::vector<std::string>& words : std::vector<std::vector<std::string>>{
           {"kill", "s0"}, {"pause", "s1"}, {"wipe", "s2"}, {"wipe", "s2"}, {"save_disk", "s1-2"}}) {
    callers.emplace_back([this, words] { fault(words); });
  }
  callers.clear();
  EXPECT_EQ(state(kS0), ProcessState::kDown);
  EXPECT_EQ(state(server_id(1)), ProcessState::kPaused);
  EXPECT_EQ(state(server_id(2)), ProcessState::kRunning);
  EXPECT_TRUE(settles());
}

TEST_F(ClusterFault, ABadFaultChangesNothing) {
  for (const auto& [action, target] : {std::pair{"kill", "s0 s3"}, {"explode", "s0"}, {"rewind", "s0"}}) {
    const Program::Outcome outcome = run_tidegate({"cluster", "fault", "--dir", layout.dir, action, target});
    EXPECT_NE(outcome.exit_code, 0) << action;
    EXPECT_THAT(outcome.output, testing::StartsWith("tidegate: "));
  }
  EXPECT_EQ(state(kS0), ProcessState::kRunning);
}

}  // namespace
}  // namespace tidegate
