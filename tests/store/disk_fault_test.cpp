// Disk faults against real processes.
#include "absl/strings/str_replace.h"
#include "cluster/patience.h"
#include "store/test_disk.h"
#include "support/preloaded_cluster.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DiskFault : public PreloadedCluster {
 protected:
  void SetUp() override {
    PreloadedCluster::SetUp();
    ASSERT_TRUE(wait_until(kPatience, [&] { return cluster->leader().has_value(); }));
    leader = cluster->leader().value_or(NodeId{});
    first = allocator_id((leader.index + 1) % 3);
    second = allocator_id((leader.index + 2) % 3);
  }

  void act(const std::string& action, NodeId node) { fault({action, to_string(node)}); }
  [[nodiscard]] fs::path mark(NodeId node, const std::string& kind) const {
    return layout.disk(node).string() + "." + kind;
  }

  testing::AssertionResult saves(std::uint64_t megabits) {
    const auto saved = api->put_group(group_with_cap(Rate{megabits * 1'000'000}));
    if (!saved.ok()) return testing::AssertionFailure() << saved.status();
    version = *saved;
    return testing::AssertionSuccess();
  }

  [[nodiscard]] ApiClient only(NodeId node, std::chrono::milliseconds patience) const {
    ClientOptions options = api->options();
    options.endpoints = {cluster->manifest().allocators.at(node.index).admin};
    options.patience = patience;
    options.attempt = 10s;
    return ApiClient::create(options).value();
  }

  // The cap in megabits that one replica reads, or zero if it has none to give.
  [[nodiscard]] std::uint64_t cap_at(NodeId node, std::chrono::milliseconds patience = 20s) const {
    const auto group = only(node, patience).get_group("acme");
    return group.ok() ? group->definition.limits.caps[0].bits_per_second / 1'000'000 : 0;
  }

  [[nodiscard]] bool logs(NodeId node, const std::string& words) const {
    return wait_until(kPatience,
                      [&] { return contents_of(layout.log(node)).find(words) != std::string::npos; });
  }

  NodeId leader;
  NodeId first;  // Followers.
  NodeId second;
};

TEST_F(DiskFault, ALeaderWithAFullOrStuckDiskSaysSoAndHandsOver) {
  for (const auto& [kind, words] :
       {std::pair{"full", "log.sqlite: the disk is full"}, {"stuck", "has not finished a write"}}) {
    ASSERT_TRUE(
        wait_until(kPatience, [&] { return (leader = cluster->leader().value_or(NodeId{})) != NodeId{}; }));
    overwrite(mark(leader, kind), "");
    EXPECT_TRUE(saves(20));
    EXPECT_TRUE(wait_until(kPatience, [&] { return cluster->leader().value_or(leader) != leader; }));
    EXPECT_TRUE(logs(leader, words));
    EXPECT_TRUE(saves(30));
    fs::remove(mark(leader, kind));
  }
  act("kill", allocator_id((leader.index + 1) % 3));
  EXPECT_TRUE(saves(40));
  EXPECT_EQ(cap_at(leader), 40);
}

TEST_F(DiskFault, AReplicaWithAFullDiskIsNotReadyAndTellsNoRolloutOfWhatItLacks) {
  overwrite(mark(first, "full"), "");
  ApiClient full = only(first, 0s);
  ApiClient sound = only(second, 20s);
  // It goes on for a few hundred entries, which it holds in memory.
  for (std::uint64_t megabits = 20; megabits < 420; ++megabits)
    version = sound.put_group(group_with_cap(Rate{megabits * 1'000'000})).value();
  EXPECT_TRUE(absl::IsUnavailable(full.rollout(version).status()));
  EXPECT_FALSE(full.get("/v1/rollout/newest").ok());
  EXPECT_THAT(full.get("/readyz").status().message(), HasSubstr("disk"));
  EXPECT_THAT(sound.get("/v1/rollout/newest").value_or(""), HasSubstr(std::to_string(version)));

  fs::remove(mark(first, "full"));
  EXPECT_TRUE(wait_until(kPatience, [&] { return full.get("/readyz").ok() && full.rollout(version).ok(); }));
}

TEST_F(DiskFault, WithEveryDiskFullAChangeFailsClearlyAndTrafficGoesOn) {
  for (const NodeId node : {leader, first, second}) overwrite(mark(node, "full"), "");
  EXPECT_THAT(message_of(only(leader, 1ms).put_group(group_with_cap(Rate{20'000'000})).status()),
              HasSubstr("the disk is full"));
  EXPECT_EQ(cap_at(first), 10);
  EXPECT_TRUE(sink.gets_packet_via(server(0).data));

  for (const NodeId node : {leader, first, second}) fs::remove(mark(node, "full"));
  EXPECT_TRUE(saves(30));
  fault({"kill", "a0 a1 a2"});
  fault({"start", "all"});
  EXPECT_EQ(cap_at(second), 30);
}

TEST_F(DiskFault, SlowDisksStillSaveAndElect) {
  for (const NodeId node : {leader, first, second}) overwrite(mark(node, "slow"), "");
  EXPECT_TRUE(saves(20));
  act("kill", leader);
  EXPECT_EQ(cap_at(first), 20);
  EXPECT_TRUE(saves(30));
}

TEST_F(DiskFault, ACorruptFileIsNamedAndItsRemedyWorks) {
  ASSERT_TRUE(saves(20));
  act("stop", first);
  const fs::path log = layout.disk(first) / "log.sqlite";
  overwrite(log, absl::StrReplaceAll(contents_of(log), {{"acme", "ACME"}}));
  std::ignore = cluster->apply(scenario::parse_fault("start", to_string(first), "").value());
  EXPECT_TRUE(logs(first, log.string() + " is corrupt"));
  ASSERT_TRUE(wait_until(kPatience, [&] { return cluster->report(first).crashes == 1; }));

  fs::rename(layout.disk(first), mark(first, "aside"));
  act("start", first);
  EXPECT_EQ(cap_at(first), 20);
  cluster.reset();  // The fixture allows no exit, and this one was expected.
}

TEST_F(DiskFault, AnOldDiskShowsNoOldSettingWhileTheOnlyOtherHolderIsDown) {
  act("save_disk", first);
  act("kill", second);
  ASSERT_TRUE(saves(20));
  act("kill", leader);
  act("rewind", first);
  act("start", second);
  EXPECT_EQ(cap_at(first, 1ms), 0);
  EXPECT_TRUE(logs(first, "others have seen entry"));

  act("start", leader);
  EXPECT_EQ(cap_at(first), 20);
}

TEST_F(DiskFault, TwoAreKilledAndOneReturnsEmpty) {
  ASSERT_TRUE(saves(20));
  ASSERT_TRUE(settles());
  act("kill", leader);
  act("wipe", first);
  EXPECT_EQ(cap_at(first), 20);
  EXPECT_TRUE(set_cap(Rate{30'000'000}));
}

}  // namespace
}  // namespace tidegate::store
