// Nodes and disks that return from a history which the region has left.
#include <gmock/gmock.h>

#include <set>

#include "base/status.h"
#include "node/small_region.h"

namespace tidegate::test {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::IsEmpty;

class OtherHistory : public SmallRegion {
 protected:
  OtherHistory() { found(); }

  void set_cap(std::uint64_t mbps, int times = 1, int replica = 0) {
    for (int i = 0; i < times; ++i)
      ASSERT_EQ(save(put("acme", "100.64.0.1", mbps * kMbps), replica), absl::OkStatus());
    run(500ms);
  }

  std::uint64_t create(const std::string& name, int replica = 0) {
    EXPECT_EQ(save(put(name, ""), replica), absl::OkStatus());
    const GroupPtr group = a(replica).allocator->config().find(name);
    return group ? group->limits.serial : 0;
  }

  void expect_enforces(int server, std::uint64_t mbps, int replica = 0) {
    const ConfigMachine& config = a(replica).allocator->config();
    const ServerNode& node = *s(server).server;
    EXPECT_EQ(node.status(now).applied_version, config.version()) << server;
    EXPECT_EQ(node.status(now).lease_state, LeaseState::kLeased) << server;
    EXPECT_EQ(node.limits(config.find("acme")->id).caps[0], Rate{mbps * kMbps}) << server;
  }

  void expect_waits() {
    for (int replica = 0; replica < 3; ++replica) {
      EXPECT_THAT(message_of(read(replica)), HasSubstr("on old disks"));
      EXPECT_THAT(message_of(save(put("new", ""), replica)), HasSubstr("on old disks"));
      EXPECT_THAT(a(replica).allocator->problems(now), Contains(ContainsRegex("known to: s[0-2]")));
      EXPECT_FALSE(a(replica).allocator->serving(now));
    }
  }

  void save_disks() {
    for (const NodeId id : allocators) old[id] = hosts.at(id).log;
  }
  void rewind(const std::vector<NodeId>& ids) {
    kill(ids);
    for (const NodeId id : ids) hosts.at(id).log = old.at(id);
  }
  void freeze_servers(bool frozen) {
    for (const NodeId id : servers) hosts.at(id).frozen = frozen;
  }

  std::map<NodeId, consensus::DiskContents> old;
};

TEST_F(OtherHistory, AServerThatSleptThroughANewRegionIsRefusedAndNamed) {
  set_cap(100, 50);
  s(2).frozen = true;
  kill({servers[0], servers[1]});
  found();
  set_cap(50);
  s(2).frozen = false;
  run(2s);
  set_cap(20);
  start({servers[1]});
  run(3s);
  expect_enforces(0, 20);
  expect_enforces(1, 20);
  EXPECT_FALSE(s(2).server->ready(now));
  EXPECT_EQ(a(0).allocator->status(now).servers[2].applied_version, 0);
  EXPECT_THAT(a(0).allocator->problems(now), Contains(ContainsRegex("another region.*: s2$")));

  start({servers[2]});
  run(3s);
  expect_enforces(2, 20);
  EXPECT_THAT(a(0).allocator->problems(now), IsEmpty());
}

TEST_F(OtherHistory, ServersThatStartBeforeTheNewLeaderGiveUpALostTable) {
  set_cap(100, 50);
  kill({allocators[1], allocators[2]});
  run(2s);
  start({servers[0]});
  run(3s);
  ASSERT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
  kill({allocators[0]});
  start({servers[1]});
  run(3s);
  ASSERT_EQ(s(1).server->status(now).applied_version, s(2).server->status(now).applied_version);

  for (const NodeId id : allocators) hosts.at(id).log = {};
  start(allocators, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
  run(3s);
  set_cap(20);
  expect_enforces(0, 20);
  expect_enforces(1, 20);
  run(10s);
  EXPECT_TRUE(s(0).server->ready(now));
  EXPECT_FALSE(s(2).server->ready(now));
  EXPECT_THAT(a(0).allocator->problems(now), Contains(ContainsRegex("another region.*: s2$")));
}

TEST_F(OtherHistory, SoDoesOneThatStartsWhileEveryAllocatorIsDown) {
  set_cap(100, 50);
  kill(allocators);
  kill({servers[0], servers[1]});
  start({servers[0]});
  run(2s);
  for (const NodeId id : allocators) hosts.at(id).log = {};
  start(allocators, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
  run(3s);
  start({servers[1]});
  run(3s);
  set_cap(20);
  run(10s);
  expect_enforces(0, 20);
  expect_enforces(1, 20);
  EXPECT_THAT(a(0).allocator->problems(now), Contains(ContainsRegex("another region.*: s2$")));

  start({servers[0]});
  run(3s);
  expect_enforces(0, 20);
}

TEST_F(OtherHistory, AServerThatBorrowedItsTableOutlastsAStaleLeadersWord) {
  set_cap(100);
  kill(allocators);
  start({servers[0]});
  run(3s);
  const std::uint64_t version = s(0).server->status(now).applied_version;
  ASSERT_GT(version, 0);
  wire::Envelope stale;
  stale.set_region(12345);
  stale.set_led(true);
  for (int i = 0; i < 20; ++i) {
    EXPECT_FALSE(s(0).server->admits(now, allocators[0], stale));
    run(20ms);
  }
  EXPECT_EQ(s(0).server->status(now).applied_version, version);
}

TEST_F(OtherHistory, AnAllocatorOfTheLostRegionFeedsNobodyAndExits) {
  for (const bool from_snapshot : {false, true}) {
    if (from_snapshot) snapshot_after_bytes = 500;
    start(allocators);
    run(2s);
    set_cap(100, 50);
    save_disks();
    kill(all);
    found();
    set_cap(20);
    rewind({allocators[2]});
    start({allocators[2], servers[2]});
    run(3s);
    ASSERT_FALSE(a(2).allocator);
    EXPECT_THAT(message_of(a(2).exit_status), HasSubstr("another region's history"));
    EXPECT_THAT(a(0).allocator->problems(now), Contains(ContainsRegex("another region.*: a2$")));
    for (int server = 0; server < 3; ++server) expect_enforces(server, 20);

    a(2).log = {};
    start({allocators[2]});
    run(2s);
    EXPECT_EQ(read(2), absl::OkStatus());
  }
}

TEST_F(OtherHistory, FoundersThatHaveHeardOfTheLostRegionStillFoundTheirOwn) {
  wire::Envelope late;
  a(2).allocator->stamp(late);
  kill(all);
  for (const NodeId id : allocators) hosts.at(id).log = {};
  start(allocators, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
  late.clear_led();
  std::ignore = a(0).allocator->admits(now, allocators[2], late);
  start(servers);
  run(3s);
  for (int replica = 0; replica < 3; ++replica) ASSERT_TRUE(a(replica).allocator) << a(replica).exit_status;
  set_cap(20);
  expect_enforces(0, 20);
}

TEST_F(OtherHistory, TheRecordsOfTheLostRegionHoldNothingUp) {
  set_cap(100, 300);
  kill(all);
  found();
  const int follower = a(1).allocator->replica().is_leader() ? 2 : 1;
  kill({allocators[follower]});
  run(1s);
  set_cap(20);
  start(allocators);
  run(3s);
  set_cap(30);
}

TEST_F(OtherHistory, ARegionOfAnEarlierReleaseKeepsItsChangesAndIsNoLaterOne) {
  set_cap(100, 50);
  kill(all);
  for (const NodeId id : allocators) {
    consensus::Entry& founding = hosts.at(id).log.entries.at(1);
    wire::CommandBatch batch;
    ASSERT_TRUE(batch.ParseFromString(*founding.data));
    batch.clear_region();
    founding.data = consensus::make_blob(batch.SerializeAsString());
  }
  for (const NodeId id : servers) {
    wire::WitnessRecord record;
    ASSERT_TRUE(record.ParseFromString(hosts.at(id).records.at("witness")));
    record.clear_region();
    record.clear_stable();
    hosts.at(id).records["witness"] = record.SerializeAsString();
  }
  // Without a2, it takes the servers' records.
  start({allocators[0], allocators[1], servers[0], servers[1], servers[2]});
  run(4s);
  ASSERT_EQ(read(0), absl::OkStatus());
  expect_enforces(0, 100);

  save_disks();
  kill(all);
  found();
  rewind({allocators[2]});
  start({allocators[2]});
  run(2s);
  EXPECT_FALSE(a(2).allocator);
}

TEST_F(OtherHistory, ATrustedDiskNeverUsesALostTermAgain) {
  set_cap(100);
  save_disks();
  // A restart without a2 sets a fence, as the recovery will.
  kill(allocators);
  start({allocators[0], allocators[1]});
  run(3s);
  create("given-up");
  set_cap(200, 10);
  const consensus::Term lost = a(0).allocator->replica().status().term;

  kill({allocators[0], servers[0], servers[1]});
  s(2).frozen = true;
  rewind({allocators[1], allocators[2]});
  start({allocators[1], allocators[2]}, {.trust_disk = true});
  run(3s);
  EXPECT_GT(a(1).allocator->replica().status().term, lost + 1'000'000);
  set_cap(20, 30, 1);
  start({servers[0], servers[1], allocators[0]});
  s(2).frozen = false;
  run(3s);
  EXPECT_THAT(message_of(a(0).exit_status), HasSubstr("the region has lost them"));
  for (int server = 0; server < 3; ++server) expect_enforces(server, 20, 1);
}

TEST_F(OtherHistory, ASecondRecoveryFromTheSameDisksComesAfterTheFirst) {
  set_cap(100);
  save_disks();
  std::uint64_t serial = create("lost");
  for (const std::uint64_t mbps : {30, 20}) {
    s(2).frozen = true;
    kill({servers[0], servers[1]});
    rewind(allocators);
    start(allocators, {.trust_disk = true});
    const std::uint64_t next = create("first");
    EXPECT_GT(next, std::exchange(serial, next));
    run(2s);
    start(allocators);
    start({servers[0], servers[1]});
    s(2).frozen = false;
    run(3s);
    set_cap(mbps, static_cast<int>(mbps));
    for (int server = 0; server < 3; ++server) expect_enforces(server, mbps);
    run(20s);
  }
}

TEST_F(OtherHistory, ANewRegionGivesNoSerialOfTheLostOne) {
  const std::uint64_t lost = create("bigco");
  kill(all);
  found();
  EXPECT_GT(create("tiny"), lost);
}

TEST_F(OtherHistory, OldDisksWaitThoughTheServersAnswerLate) {
  set_cap(100);
  save_disks();
  // No witness has yet been told that this is stable.
  ASSERT_EQ(save(put("later", "")), absl::OkStatus());
  run(5ms);
  ASSERT_EQ(s(0).server->status(now).applied_version, a(0).allocator->applied_version());
  freeze_servers(true);
  rewind(allocators);
  start(allocators);
  run(1s);
  freeze_servers(false);
  run(1s);
  expect_waits();

  kill(servers);
  start(allocators, {.trust_disk = true});
  run(2s);
  start(servers);
  run(3s);
  set_cap(20);
  expect_enforces(0, 20);
}

TEST_F(OtherHistory, OldDisksWaitThoughTheirVersionHasPassedAServers) {
  save_disks();
  set_cap(100, 5);
  kill({servers[0], servers[1]});
  s(2).frozen = true;
  rewind(allocators);
  start(allocators);
  run(1s);
  set_cap(20, 10);
  s(2).frozen = false;
  run(1s);
  expect_waits();
}

TEST_F(OtherHistory, OldDisksWaitThoughTheyHaveUsedTheSameTermAgain) {
  save_disks();
  std::set<consensus::Term> terms;
  for (const int changes : {5, 20}) {
    freeze_servers(!terms.empty());
    rewind(allocators);
    start(allocators);
    run(1s);
    set_cap(changes + 10, changes);
    terms.insert(a(0).allocator->replica().status().term);
  }
  ASSERT_EQ(terms.size(), 1);
  freeze_servers(false);
  run(1s);
  expect_waits();
}

TEST_F(OtherHistory, OldDisksWaitOnceTheServersHaveStartedAndAgainAfterARestart) {
  save_disks();
  set_cap(100, 5);
  const std::vector newest{a(0).log, a(1).log, a(2).log};
  kill(servers);
  rewind(allocators);
  start(allocators);
  run(1s);
  start(servers);
  run(1s);
  expect_waits();
  start(all);
  run(2s);
  expect_waits();

  for (int replica = 0; replica < 3; ++replica) a(replica).log = newest[replica];
  kill(servers);
  start(allocators);
  run(1s);
  start(servers);
  run(3s);
  expect_enforces(0, 100);
  EXPECT_EQ(read(0), absl::OkStatus());
}

TEST_F(OtherHistory, AServerThatHasAChangeBeforeTheLeaderStopsNothing) {
  const NodeId leader = a(0).allocator->replica().leader().value_or(NodeId{});
  AllocatorNode& node = *hosts.at(leader).allocator;
  wire::Envelope ahead;
  ahead.mutable_lease()->mutable_heartbeat()->set_version(node.applied_version() + 1);
  // Without a follower and the witnesses, the change is committed but not stable.
  hosts.at(allocators[(leader.index + 1) % 3]).frozen = true;
  freeze_servers(true);
  node.submit(now, batch({put("early", "")}), [](Instant, const auto&) {});
  run(20ms);
  node.receive(now, servers[0], ahead);
  run(50ms);
  node.receive(now, servers[0], ahead);
  freeze_servers(false);
  run(1s);
  EXPECT_THAT(node.problems(now), IsEmpty());
  EXPECT_EQ(read(leader.index), absl::OkStatus());
}

TEST_F(OtherHistory, OneServersDiskFromElsewhereStopsNothing) {
  kill({servers[0]});
  wire::WitnessRecord record;
  ASSERT_TRUE(record.ParseFromString(s(0).records.at("witness")));
  record.mutable_stable()->mutable_position()->set_index(1000);
  s(0).records["witness"] = record.SerializeAsString();
  start({servers[0]});
  run(3s);
  set_cap(20);
  expect_enforces(0, 20);
}

}  // namespace
}  // namespace tidegate::test
