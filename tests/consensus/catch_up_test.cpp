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
