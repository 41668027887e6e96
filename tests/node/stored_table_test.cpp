// A server restarts and reaches nobody.
#include "node/standing_policy.h"

namespace tidegate::test {
namespace {

class StoredTable : public StandingPolicy {
 protected:
  void SetUp() override {
    s(0).has_memory = true;
    found_with(kEvenShares);
  }

  void restart_alone() {
    cut_everything();
    start({server_id(0)});
    run(2s);
  }

  void expect_nothing_passes() {
    EXPECT_EQ(offer(kMember), 0);
    EXPECT_EQ(offer(kInNoGroup), 0);
    EXPECT_FALSE(status().ready);
  }

  void add_groups(int from, int count) {
    std::vector<wire::GroupChange> changes;
    for (int i = from; i < from + count; ++i)
      changes.push_back(put(fmt::format("new{}", i), fmt::format("10.1.{}.{}", i % 256, 1 + i / 256), kCap));
    a(0).allocator->submit(now, batch(changes),
                           [](Instant, const auto& result) { EXPECT_EQ(result->code(), 0); });
    run(300ms);
  }
};

TEST_F(StoredTable, LetsItFollowThePolicyAgainAndAgain) {
  for (int restart = 0; restart < 3; ++restart) {
    restart_alone();
    EXPECT_EQ(offer(kInNoGroup), kCap);
    expect_even_share();
    EXPECT_TRUE(status().ready);
  }
  filter = nullptr;
  run(2s);
  EXPECT_EQ(status().lease_state, LeaseState::kLeased);
}

TEST_F(StoredTable, LacksNoChangeThatTheServerHadApplied) {
  for (int round = 0; round < 24; ++round) {
    add_groups(round * 500, 500);
    if (round % 4 != 3) continue;
    ASSERT_TRUE(save(put(fmt::format("last{}", round), fmt::format("10.2.0.{}", round), kCap)).ok());
    run(20ms);
    const std::uint64_t version = status().applied_version;
    restart_alone();
    ASSERT_EQ(status().applied_version, version);
    EXPECT_NEAR(offer(0x0a020000 + round), kCap / 3.0, kCap / 30.0);
    EXPECT_LT(s(0).copy.size(), 128 << 10);
    filter = nullptr;
    run(2s);
  }
}

TEST_F(StoredTable, BringsNoWithdrawnPolicyBackAndIsDeleted) {
  const auto image = s(0).records;
  set_policy(kStop);
  EXPECT_EQ(s(0).records["table"], "");
  s(0).records["table"] = image.at("table");
  restart_alone();
  expect_nothing_passes();
  s(0).records = image;
  restart_alone();
  expect_nothing_passes();
}

TEST_F(StoredTable, NorIfTheDiskRefusedTheWithdrawal) {
  s(0).is_full = true;
  set_policy(kStop);
  restart_alone();
  expect_nothing_passes();
}

TEST_F(StoredTable, IsNotUsedAfterAReboot) {
  s(0).copy.clear();
  restart_alone();
  EXPECT_EQ(status().applied_version, 0);
}

// The new history gives the same versions to other changes.
TEST_F(StoredTable, OfAnAbandonedHistoryIsNotUsed) {
  std::map<NodeId, std::pair<consensus::DiskContents, std::map<std::string, std::string>>> disks;
  for (const auto& [id, host] : hosts) disks[id] = {host.log, host.records};
  ASSERT_TRUE(save(put("abandoned", "10.0.0.9", kCap)).ok());
  start({server_id(0)});
  run(3s);
  const std::string abandoned = s(0).records["table"];
  kill(all);
  for (auto& [id, host] : hosts) std::tie(host.log, host.records) = disks[id];
  start(all);
  run(4s);
  ASSERT_TRUE(save(put("new", "10.0.0.2", kCap)).ok());
  run(1s);
  s(0).records["table"] = abandoned;
  restart_alone();
  expect_nothing_passes();
}

TEST_F(StandingPolicy, StopStoresNoTable) {
  found_with(kStop);
  EXPECT_FALSE(s(0).records.contains("table"));
}

TEST_F(StandingPolicy, KeepSlicesWaitsForItsLevel) {
  found(kSecondLevel);
  wire::Command command;
  command.set_outage_policy(static_cast<std::uint32_t>(kKeepSlices));
  absl::Status refusal;
  a(0).allocator->submit(now, command, [&](Instant, const auto& result) { refusal = result.status(); });
  run(1s);
  EXPECT_THAT(std::string(refusal.message()), testing::HasSubstr("needs level 3"));
}

}  // namespace
}  // namespace tidegate::test
