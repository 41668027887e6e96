#include "consensus/routing/detours.h"

#include "consensus/fixture.h"

namespace tidegate::consensus {
namespace {

using DetourTest = WorldTest;

// Of five replicas, only `middle` joins the two others that run.
class ChainTest : public WorldTest {
 protected:
  ChainTest() {
    begin({.replicas = 5});
    middle = (leader + 3) % 5;
  }

  void form_chain() {
    subject->kill(a(second));
    subject->kill(a((leader + 4) % 5));
    subject->cut(a(leader), a(first));
    subject->cut(a(first), a(leader));
  }

  int middle = 0;
};

TEST_F(ChainTest, AnEndPassesItsGateAndTheMiddleLeads) {
  form_chain();
  restart_on(first, {});
  EXPECT_TRUE(becomes_current(first, 1s));
  subject->run_for(500ms);
  EXPECT_EQ(subject->leader(), middle);
  EXPECT_TRUE(writes(first));
}

TEST_F(ChainTest, AMiddleThatIsBehindCatchesUpAndLeads) {
  subject->isolate(a(middle));
  ASSERT_TRUE(writes(leader, 5));
  subject->heal();
  subject->kill(a(leader));
  subject->start(a(leader));
  form_chain();
  EXPECT_TRUE(subject->run_until([&] { return subject->leader() == middle; }, 1s)) << subject->describe();
  EXPECT_TRUE(writes(first));
}

TEST_F(DetourTest, ServesAFollowerOnlyWhileItIsCutFromTheLeader) {
  World& world = begin();
  world.cut(a(leader), a(first));
  world.run_for(1s);
  EXPECT_TRUE(writes(first));
  EXPECT_EQ(world.leader(), leader);

  world.heal();
  world.run_for(500ms);
  int detours = 0;
  world.filter = [&](NodeId, NodeId, const Message& message) {
    detours += message.has_detour() ? 1 : 0;
    return true;
  };
  EXPECT_TRUE(writes(first, 10));
  EXPECT_EQ(detours, 0);
}

TEST_F(DetourTest, AFollowerThatTheLeaderCannotHearKeepsUp) {
  World& world = begin();
  world.cut(a(first), a(leader));
  world.run_for(500ms);
  ASSERT_TRUE(writes(leader, 3));
  world.run_for(500ms);
  EXPECT_TRUE(writes(first));
  EXPECT_EQ(world.leader(), leader);
}

TEST(Detours, ARelayThatHasAnotherAddressForTheReceiverPassesNothingOn) {
  struct Counter : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& /*message*/) override { ++sent; }
    int sent = 0;
  } outbox;
  Detours relay(Instant{}, 1, [](NodeIndex) { return "old:1"; }, outbox);
  Message message;
  message.mutable_detour()->set_to(2);
  for (const char* address : {"new:1", "old:1"}) {
    EXPECT_EQ(outbox.sent, 0);
    message.mutable_detour()->set_address(address);
    EXPECT_FALSE(relay.receive(0, message));
  }
  EXPECT_EQ(outbox.sent, 1);
}

}  // namespace
}  // namespace tidegate::consensus
