// Restarted replicas that fetch what they lack while nobody leads.
#include "consensus/fixture.h"

namespace tidegate::consensus {
namespace {

using Message = wire::ConsensusMessage;

class CatchUpTest : public WorldTest {
 protected:
  void prevent_elections() {
    subject->filter = [](NodeId, NodeId, const Message& message) { return !message.has_vote(); };
  }

  bool has_everything(int replica) {
    return subject->run_until([&] { return subject->machine(replica).commands() == subject->history(); },
                              500ms);
  }
};

TEST_F(CatchUpTest, AnOldOrEmptyDiskGetsEntriesOrASnapshotFromAFollower) {
  for (const std::size_t snapshot_after_bytes : {4'000, 100'000'000}) {
    for (const bool empty : {false, true}) {
      World& world = begin({.snapshot_after_bytes = snapshot_after_bytes});
      const DiskContents old = world.disk(first);
      ASSERT_TRUE(writes(leader, 200));
      if (snapshot_after_bytes > 4'000) {
        ASSERT_TRUE(writes(leader, 5, std::string(600'000, '#')));
      }
      world.run_for(100ms);
      prevent_elections();
      world.kill(a(leader));
      restart_on(first, empty ? DiskContents{} : old);
      EXPECT_TRUE(has_everything(first)) << world.describe();
      EXPECT_FALSE(world.replica(first).is_current());

      world.filter = nullptr;
      EXPECT_TRUE(writes(first));
    }
  }
}

TEST_F(CatchUpTest, WaitsForNoDiskAndDropsWhatWasNeverCommitted) {
  World& world = begin();
  world.isolate(a(leader));
  world.submit(leader, "#never committed");
  world.run_for(500ms);
  world.kill(a(leader));
  world.heal();
  ASSERT_TRUE(writes(first, 5));
  world.run_for(100ms);

  prevent_elections();
  world.kill(a(world.leader().value_or(first)));
  world.set_disk_fault(leader, World::DiskFault::kStuck);
  world.start(a(leader));
  EXPECT_TRUE(has_everything(leader)) << world.describe();
}

// It cannot save the leader's term, so it may not tell the leader where its log ends.
TEST_F(CatchUpTest, AReplicaThatCannotWriteCatchesUpUnderALeader) {
  for (const std::size_t snapshot_after_bytes : {4'000, 100'000'000}) {
    for (const auto fault : {World::DiskFault::kFull, World::DiskFault::kStuck}) {
      World& world = begin({.snapshot_after_bytes = snapshot_after_bytes});
      world.kill(a(leader));
      ASSERT_TRUE(writes(first, 200));
      // The next leader's appends begin beyond the end of its log.
      restart_on(*world.leader(), world.disk(*world.leader()));
      ASSERT_GE(world.settle(), 0);
      world.set_disk_fault(leader, fault);
      world.start(a(leader));
      EXPECT_TRUE(has_everything(leader)) << world.describe();
      EXPECT_TRUE(becomes_current(leader, 500ms));

      // It has acknowledged none of that, and stores it all once it can.
      world.kill(a(world.leader() == first ? second : first));
      EXPECT_FALSE(writes(*world.leader()));
      world.set_disk_fault(leader, World::DiskFault::kNone);
      world.run_for(3s);
      EXPECT_TRUE(writes(leader));
      restart_on(leader, world.disk(leader));
      EXPECT_TRUE(has_everything(leader)) << world.describe();
    }
  }
}

TEST_F(CatchUpTest, ASnapshotThatIsNeverSavedDoesNotKeepTheNextOut) {
  World& world = begin({.snapshot_after_bytes = 4'000});
  world.kill(a(first));
  ASSERT_TRUE(writes(leader, 200));
  // It is left with the snapshot alone, and soon needs another.
  world.filter = [&](NodeId, NodeId to, const Message& message) {
    return to != a(first) ||
           !(message.has_append() || message.catch_up_answer().has_append() || message.has_read_answer());
  };
  world.set_disk_fault(first, World::DiskFault::kStuck);
  world.start(a(first));
  ASSERT_TRUE(world.run_until([&] { return world.replica(first).applied_index() > 100; }, 1s));
  ASSERT_TRUE(writes(leader, 300));
  world.filter = nullptr;
  EXPECT_TRUE(has_everything(first)) << world.describe();

  world.set_disk_fault(first, World::DiskFault::kNone);
  world.run_for(1s);
  world.isolate(a(first));
  restart_on(first, world.disk(first));
  EXPECT_TRUE(has_everything(first)) << world.describe();
}

TEST_F(CatchUpTest, ADiskThatIsStuckOnAFetchedSnapshotIsNamed) {
  World& world = begin({.snapshot_after_bytes = 4'000});
  world.kill(a(first));
  ASSERT_TRUE(writes(leader, 200));
  world.filter = [&](NodeId, NodeId to, const Message& message) {
    return to != a(first) || !message.has_snapshot_chunk();
  };
  world.start(a(first));
  world.run_for(500ms);
  world.set_disk_fault(first, World::DiskFault::kStuck);
  world.filter = nullptr;
  world.run_for(2s);
  EXPECT_THAT(world.replica(first).status().problem, testing::HasSubstr("has not finished a write"));
}

// A log that began after the snapshot on its disk could not be opened.
TEST_F(CatchUpTest, TheLogOnDiskWaitsForAFetchedSnapshot) {
  World& world = begin({.snapshot_after_bytes = 4'000});
  world.kill(a(first));
  ASSERT_TRUE(writes(leader, 200));
  for (int i = 0; i < 10; ++i) {
    restart_on(first, {});
    const DiskContents& disk = world.disk(first);
    const auto has_gap = [&] { return !disk.snapshot && !disk.entries.empty() && disk.first_index > 1; };
    EXPECT_FALSE(world.run_until(has_gap, 1s));
    EXPECT_TRUE(disk.snapshot);
  }
}

TEST_F(CatchUpTest, ASnapshotThatIsDamagedOrGoneIsWrittenAnewFromMemory) {
  for (const Blob& damaged : {make_blob("damaged"), Blob{}}) {
    World& world = begin({.snapshot_after_bytes = 4'000});
    ASSERT_TRUE(writes(leader, 200));
    world.run_for(1s);
    world.disk(leader).snapshot = world.disk(second).snapshot = damaged;
    restart_on(first, {});
    EXPECT_TRUE(becomes_current(first, 1s));
    EXPECT_EQ(world.replica(leader).status().problem, "");
  }
}

TEST_F(CatchUpTest, DamageThatNoPeerMeetsIsMendedBeforeTheNextStart) {
  for (const Blob& damaged : {make_blob("damaged"), Blob{}}) {
    World& world = begin({.snapshot_after_bytes = 4'000, .snapshot_check_gap = 10s});
    ASSERT_TRUE(writes(leader, 200));
    world.run_for(1s);
    world.disk(first).snapshot = damaged;
    world.run_for(11s);
    ASSERT_NE(world.disk(first).snapshot, damaged);
    restart_on(first, DiskContents(world.disk(first)));
    EXPECT_TRUE(becomes_current(first, 1s));
  }
}

TEST_F(CatchUpTest, ANewLeaderBlamesTheDisksAndNotTheServers) {
  World& world = begin();
  world.set_disk_fault(first, World::DiskFault::kFull);
  world.replica(leader).retire(world.now());
  ASSERT_TRUE(world.run_until([&] { return world.replica(second).is_leader(); }, 1s));
  world.kill(a(leader));
  world.run_for(2s);
  EXPECT_THAT(world.replica(second).status().problem,
              testing::HasSubstr("no majority of replicas has saved"));
}

TEST_F(CatchUpTest, JoinsNoEntriesToThoseThatARecoveryGaveUp) {
  World& world = begin({.snapshot_after_bytes = 20'000});
  const DiskContents old = world.disk(first);
  world.kill(a(second));
  ASSERT_TRUE(writes(leader, 10));
  world.run_for(300ms);
  const std::vector<std::string> given_up = world.machine(leader).commands();
  world.kill(a(leader));
  world.kill(a(first));
  for (int i = 0; i < 5; ++i) world.kill(s(i));
  world.disk(first) = old;
  world.start(a(first), true);
  world.start(a(second), true);
  // Until a snapshot covers the place where the logs part, while its entries are still kept.
  ASSERT_TRUE(writes(first, 200));
  ASSERT_GT(world.replica(first).status().snapshot_index, 20);
  ASSERT_EQ(world.disk(first).first_index, 1);

  prevent_elections();
  world.kill(a(world.leader().value_or(first)));
  world.start(a(leader));
  world.run_for(1s);
  EXPECT_EQ(world.machine(leader).commands(), given_up);
  subject.reset();  // Its checks would report the loss.
}

TEST_F(CatchUpTest, TakesNothingThatIsNotStable) {
  World& world = begin({.servers = 0});
  world.kill(a(second));
  world.submit(leader);
  world.run_for(100ms);
  prevent_elections();
  world.kill(a(leader));
  restart_on(second, {});
  world.run_for(1s);
  EXPECT_EQ(world.machine(second).commands().size(), 1);
  EXPECT_EQ(world.history().size(), 1);
}

}  // namespace
}  // namespace tidegate::consensus
