// Fences that have reached some replicas and no witness.
#include "consensus/fixture.h"

namespace tidegate::consensus {
namespace {

using enum World::DiskFault;

class RepeatedFence : public WorldTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  void kill_replicas() {
    for (int i = 0; i < subject->options().replicas; ++i) subject->kill(a(i));
    subject->run_for(100ms);
  }

  void kill_servers() {
    for (int i = 0; i < subject->options().servers; ++i) subject->kill(s(i));
  }

  void start_servers() {
    for (int i = 0; i < subject->options().servers; ++i) subject->start(s(i));
  }

  // The replica restarts, and hears the witnesses before they go. Its fence then reaches only replicas.
  void fence_without_witnesses(int replica) {
    restart_on(replica, subject->disk(replica));
    subject->run_for(50ms);
    kill_servers();
    subject->run_for(1s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedFence, testing::Range<std::uint64_t>(1, 21));

TEST_P(RepeatedFence, NeverGivesTwoLeadersOneTerm) {
  World& world = begin({.seed = GetParam()});
  ASSERT_TRUE(writes(leader));
  world.kill(a(second));
  fence_without_witnesses(first);

  // The third answers, which passes the gate, and cannot save the fence.
  world.set_disk_fault(second, kFull);
  world.start(a(second));
  world.run_for(1s);
  world.submit(leader, "#never acknowledged");
  world.run_for(1s);

  // One disk is lost, and one replica is late to return.
  kill_replicas();
  world.set_disk_fault(second, kNone);
  world.disk(first) = {};
  start_servers();
  world.start(a(second));
  world.start(a(first));
  world.run_for(2s);
  ASSERT_TRUE(writes(second));

  world.start(a(leader));
  world.run_for(2s);
  EXPECT_EQ(world.machine(leader).commands(), world.machine(second).commands());
}

// Only crashes, and two empty disks.
TEST_P(RepeatedFence, NorAmongFive) {
  World& world = begin({.seed = GetParam(), .replicas = 5});
  const std::array<int, 2> wiped = {(leader + 3) % 5, (leader + 4) % 5};
  world.kill(a(first));
  fence_without_witnesses(second);
  world.submit(leader, "#never acknowledged");
  world.run_for(1s);

  kill_replicas();
  start_servers();
  world.start(a(first));
  for (const int replica : wiped) restart_on(replica, {});
  world.run_for(2s);
  ASSERT_TRUE(writes(first));

  world.start(a(leader));
  world.start(a(second));
  world.run_for(2s);
  EXPECT_EQ(world.machine(leader).commands(), world.machine(first).commands());
}

// Else its holder would win the next election, and those that have the change would exit.
TEST_P(RepeatedFence, NoLeaderComesFromAHigherOneThatIsUnseen) {
  World& world = begin({.seed = GetParam()});
  world.run_for(1s);
  kill_replicas();
  world.start(a(1));
  world.run_for(200ms);
  world.pause(a(1), 210ms);
  world.start(a(0));
  world.run_for(200ms);
  kill_servers();
  world.run_for(1s);
  world.set_disk_fault(2, kFull);
  world.start(a(2));
  world.run_for(1s);
  const int holder = world.leader().value_or(0);

  kill_replicas();
  world.set_disk_fault(2, kNone);
  start_servers();
  world.start(a(2));
  restart_on(1 - holder, {});
  world.run_for(2s);
  ASSERT_TRUE(writes(2));

  const int lost = world.leader().value_or(2);
  world.kill(a(lost));
  world.start(a(holder));
  world.run_for(2s);
  EXPECT_TRUE(writes(holder));
}

TEST_P(RepeatedFence, TheOthersFinishOneWhoseGateHasDied) {
  for (const bool by_witnesses : {true, false}) {
    World& world = begin({.seed = GetParam(), .replicas = 5});
    world.kill(a(first));
    fence_without_witnesses(second);
    world.kill(a(second));
    if (by_witnesses) {
      start_servers();
    } else {
      world.start(a(first));
      world.start(a(second));
    }
    world.run_for(1s);
    EXPECT_TRUE(writes(leader));
  }
}

}  // namespace
}  // namespace tidegate::consensus
