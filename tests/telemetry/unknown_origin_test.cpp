// A server moves to a region whose id tells it nothing: one that 0.2.0 created, or a clone of its own.
#include "support/known_issue.h"
#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

class UnknownOriginTest : public UsageTest {
 protected:
  UnknownOriginTest() {
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.wipe(node);
    other.set_id(consensus::kEarlyRegion);
    for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.start(node);
    other.name({1, "globex"});
  }

  void replace_its_namesake() {
    region.kill(kS1);
    other.kill(kS1);
    other.take_disk(kS1, region);
    other.start(kS1);
  }

  FakeRegion other{2, 3, /*seed=*/99};
};

// Both servers end a statement as the interval ends, so the books seem to have been reading this log.
TEST_F(UnknownOriginTest, KnownIssueALogWithoutAnIdIsNotTakenForItsNamesakes) {
  region.run(400s);
  other.run(400s);
  region.disk(kS1).define("DROP TABLE log_header");  // As an earlier release left it.
  other.set_witness(kS1, consensus::kEarlyRegion);
  replace_its_namesake();
  other.run(20s);
  const std::uint64_t bytes = ingress(other.usage(0, {.name = "globex"}).value().report).total_bytes;
  ASSERT_LE(bytes, region.forwarded(kAcme) / 4) << "it bills no more than its own records";
  known_issue::fails("moved-server-bills-stranger", [&] { EXPECT_EQ(bytes, 0); });
}

TEST_F(UnknownOriginTest, RecordsAheadOfTheClockAreKeptWhileNoMajoritySaysWhoseTheyAre) {
  region.run(4500s);
  other.run(3900s);
  for (const NodeId replica : {kA1, kA2}) other.cut_link(kS1, replica, true);
  replace_its_namesake();
  other.run(40s);
  for (const NodeId replica : {kA1, kA2}) other.cut_link(kS1, replica, false);
  other.run(10s);
  EXPECT_GE(other.foreign_usage().kept_aside.at(0).bytes, 4'500'000);
}

TEST_F(UnknownOriginTest, KnownIssueACloneDoesNotBillTheRecordsOfItsOriginal) {
  for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.wipe(node);
  other.set_id(region.id());
  for (const NodeId node : {kA0, kA1, kA2, server_id(0), kS1}) other.start(node);
  other.name({1, "acme"});
  region.run(400s);
  other.run(400s);
  replace_its_namesake();
  other.run(20s);
  const std::uint64_t bytes = ingress(other.usage(0, {.name = "acme"}).value().report).total_bytes;
  ASSERT_LE(bytes, region.forwarded(kAcme) / 4) << "it bills no more than its own records";
  known_issue::fails("clone-shares-its-id", [&] { EXPECT_EQ(bytes, 0); });
}

}  // namespace
}  // namespace tidegate::telemetry
