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
