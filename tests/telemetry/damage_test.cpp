// Flipped bits in the telemetry files.
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

using testing::IsEmpty;

// Flips one bit of the blob that `select` finds, and stores it with `update`.
void flip(Database& disk, const char* select, const char* update, std::size_t bit) {
  std::string blob;
  if (Rows rows = disk.query(select); rows.next()) blob = rows.bytes(0);
  ASSERT_FALSE(blob.empty());
  char& byte = blob[blob.size() - 1 - bit / 8 % blob.size()];
  byte = static_cast<char>(static_cast<unsigned char>(byte) ^ (1U << bit % 8));
  disk.run(update, Blob{blob});
}

TEST_F(UsageTest, NoFlippedBitOfASumOrItsCoverageChangesABill) {
  region.run(400s);
  settle();
  const std::array<std::array<const char*, 2>, 2> columns = {
      {{"SELECT tallies FROM sums WHERE start = 1800000000",
        "UPDATE sums SET tallies = ? WHERE start = 1800000000"},
       {"SELECT coverage FROM intervals WHERE start = 1800000000",
        "UPDATE intervals SET coverage = ? WHERE start = 1800000000"}}};
  for (const auto& [select, update] : columns) {
    for (std::size_t bit = 0; bit < 400; ++bit) {
      flip(region.disk(kA1), select, update, bit);
      ASSERT_EQ(region.usage(1, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable) << bit;
      region.run(2s);
      ASSERT_EQ(ingress(report(1)).total_bytes, region.forwarded(kAcme)) << bit;
      ASSERT_THAT(gaps(report(1)), IsEmpty()) << bit;
    }
  }
}

TEST_F(UsageTest, ASumThatIsMissingOrMisplacedIsCopiedAgain) {
  region.run(700s);
  settle();
  for (const char* damage : {"UPDATE sums SET page = page + 4 WHERE start = 1800000000",
                             "UPDATE sums SET tallies = (SELECT tallies FROM sums WHERE start = 1800000300) "
                             "WHERE start = 1800000000"}) {
    region.disk(kA1).define(damage);
    EXPECT_EQ(region.usage(1, {.name = "acme"}).status().code(), absl::StatusCode::kUnavailable);
    expect_exact_everywhere();
  }
}

TEST_F(UsageTest, AStatementWithAFlippedBitIsNotBooked) {
  region.run(100s);
  region.kill(kA0);
  region.run(30s);
  region.stop(kS1);
  region.run(1s);
  flip(region.disk(kS1), "SELECT statement FROM statements ORDER BY until DESC LIMIT 1 OFFSET 1",
       "UPDATE statements SET statement = ? WHERE until = "
       "(SELECT until FROM statements ORDER BY until DESC LIMIT 1 OFFSET 1)",
       2);
  region.start(kS1);
  region.start(kA0);
  region.run(70s);
  EXPECT_GT(region.complaints(), 0);
  settle();
  EXPECT_LE(ingress(report()).total_bytes, region.forwarded(kAcme));
}

// Otherwise it would ask for no statement for 68 years, and a cold start would move the clock as far.
TEST_F(UsageTest, AnAccountWithAFlippedBitIsOpenedAnew) {
  region.run(400s);
  stop_everything();
  region.disk(kA0).define("UPDATE accounts SET until = until | 1 << 31 WHERE server = 1");
  start_the_rest();
  region.run(40s + 500ms);
  EXPECT_EQ(region.clock_of(kA0), region.now());
  expect_exact_everywhere();
  EXPECT_THAT(gaps(report()), IsEmpty());
}

TEST_F(UsageTest, AFlippedBitInAnAccountsBeginningNeitherHidesNorInventsAGap) {
  region.run(100s);
  region.kill(kS1);
  region.run(100s);
  const std::map<int, Second> before = gaps(report());
  region.kill(kA0);
  region.disk(kA0).define("UPDATE accounts SET began = began + 4096 WHERE server = 1");
  region.disk(kA0).define("UPDATE accounts SET began = began - 4096 WHERE server = 2");
  region.start(kA0);
  region.run(70s);
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    EXPECT_THAT(gaps(report(replica)), testing::ElementsAre(testing::Pair(1, testing::Ge(before.at(1) + 69))))
        << "a" << replica;
  }
}

TEST_F(UsageTest, AnAccountThatIsOpenedAnewDoesNotBeginWithItsServersLastDisk) {
  region.run(100s);
  region.wipe(kS1);
  region.run(50s);
  region.start(kS1);
  region.run(20s);
  const std::map<int, Second> before = gaps(report());
  for (const NodeId replica : {kA0, kA1, kA2}) {
    region.kill(replica);
    region.disk(replica).define("UPDATE accounts SET began = began + 4096 WHERE server = 1");
  }
  start_the_rest();
  region.run(10s);
  EXPECT_EQ(gaps(report()), before);
}

TEST_F(UsageTest, ANameThatIsDamagedIsCopiedAgain) {
  region.run(100s);
  for (const char* damage : {"UPDATE names SET name = 'acmd'", "UPDATE names SET serial = 5",
                             "UPDATE name_checks SET checksum = checksum + 1"}) {
    for (const UsageSubject& subject : {UsageSubject{.name = "acme"}, UsageSubject{}}) {
      SCOPED_TRACE(damage);
      region.disk(kA1).define(damage);
      ASSERT_EQ(region.usage(1, subject).status().code(), absl::StatusCode::kUnavailable);
      expect_exact_everywhere();
      const UsageReport all = region.usage(1, {}).value().report;
      ASSERT_EQ(all.groups.size(), 1);
      EXPECT_EQ(all.groups[0].group, (NamedGroup{1, "acme"}));
    }
  }
}

TEST_F(UsageTest, ANameThatIsDamagedInEveryBookLeavesItsUsageUnderItsSerial) {
  region.run(100s);
  settle();
  for (const NodeId replica : {kA0, kA1, kA2}) region.disk(replica).define("UPDATE names SET name = 'acmd'");
  for (int waited = 0; !region.usage(0, {}).ok(); region.run(1s)) ASSERT_LT(++waited, 30);
  const UsageReport all = region.usage(0, {}).value().report;
  EXPECT_EQ(all.groups.at(0).group.name, "#1");
  EXPECT_EQ(ingress(all).total_bytes, region.forwarded(kAcme));
}

TEST_F(UsageTest, AnIntervalWithAFlippedBitInItsStartSpreadsToNoOtherBook) {
  region.run(400s);
  region.disk(kA0).define("UPDATE intervals SET start = start & ~(1 << 14) WHERE start = 1800000000");
  region.wipe(kA1);
  region.start(kA1);
  region.run(70s);
  expect_exact_everywhere();
  for (std::uint16_t replica = 0; replica < 3; ++replica) EXPECT_THAT(gaps(report(replica)), IsEmpty());
}

TEST_F(UsageTest, ASumThatIsDamagedInEveryBookIsAGap) {
  region.run(400s);
  for (const NodeId replica : {kA0, kA1, kA2}) {
    flip(region.disk(replica), "SELECT tallies FROM sums WHERE start = 1800000000",
         "UPDATE sums SET tallies = ? WHERE start = 1800000000", 1);
  }
  for (std::uint16_t replica = 0; replica < 3; ++replica) {
    for (int waited = 0; !region.usage(replica, {.name = "acme"}).ok(); region.run(1s))
      ASSERT_LT(++waited, 30);
    EXPECT_EQ(ingress(report(replica)).bytes.at(0), 0);
    EXPECT_EQ(report(replica).intervals.at(0).servers_with_gaps, 4);
  }
}

}  // namespace
}  // namespace tidegate::telemetry
