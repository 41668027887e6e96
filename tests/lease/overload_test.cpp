// Trouble must not multiply the messages of a large fleet, since the trouble may be that it has too many.
#include <gtest/gtest.h>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

using enum Role;
using enum wire::LeaseMessage::BodyCase;

constexpr std::uint16_t kServers = 400;

class Overload : public testing::Test {
 protected:
  explicit Overload(std::uint16_t servers = kServers) : fleet({.servers = servers}) {
    fleet.run(2s);
    fleet.on_send = [this](NodeId from, const wire::LeaseMessage& message) {
      ++counts[{from.role, message.body_case()}];
    };
  }

  void count_for(Duration span) {
    counts.clear();
    fleet.run(span);
  }

  int sent(Role by, wire::LeaseMessage::BodyCase kind) { return counts[{by, kind}]; }

  void pause_replicas(Duration span) {
    for (const std::uint16_t replica : {0, 1, 2}) fleet.pause(allocator_id(replica), span);
  }

  Fleet fleet;
  std::map<std::pair<Role, wire::LeaseMessage::BodyCase>, int> counts;
};

class OverloadOfFour : public Overload {
 protected:
  OverloadOfFour() : Overload(4) {}
};

TEST_F(Overload, ServersWithoutALeaseSendNoMoreHeartbeatsThanHealthyOnes) {
  count_for(500ms);
  const int healthy = sent(kServer, kHeartbeat);
  pause_replicas(10s);
  fleet.run(kLeaseLength);
  count_for(500ms);
  EXPECT_LT(sent(kServer, kHeartbeat), 1.01 * healthy);
}

TEST_F(OverloadOfFour, SlowAnswersBringNoMoreHeartbeats) {
  count_for(2s);
  const int healthy = sent(kServer, kHeartbeat);
  fleet.network.delay = 60ms;
  fleet.run(1s);
  count_for(2s);
  EXPECT_LT(sent(kServer, kHeartbeat), 1.1 * healthy);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(OverloadOfFour, AReplicaDoesNotAnswerItsWholeBacklog) {
  pause_replicas(2s);
  count_for(2100ms);
  EXPECT_LT(sent(kAllocator, kAnswer), sent(kServer, kHeartbeat) / 3);
}

TEST_F(Overload, ALateTurnOfTheReplicasCostsFewRemindersAmongPeers) {
  pause_replicas(120ms);
  count_for(200ms);
  EXPECT_LT(sent(kServer, kReminder), 4 * kServers);
}

TEST_F(Overload, ServersThatKeepStallingAreNotFloodedWithReminders) {
  for (std::uint16_t server = 0; server < kServers / 2; ++server) {
    fleet.pause(server_id(server), 250ms);
    fleet.run(10ms);
  }
  EXPECT_LT(sent(kServer, kReminder), 1.5 * sent(kServer, kHeartbeat));
}

TEST_F(Overload, AServerDoesNotReplyToRelayedReminders) {
  fleet.pause(server_id(7), 300ms);
  count_for(500ms);
  EXPECT_GE(sent(kServer, kReminder), kServers - 1);
  EXPECT_LT(sent(kServer, kRollCallReply), 10);
}

TEST_F(Overload, OneCollectorWithoutALeaseDoesNotKeepTheFleetPolled) {
  for (const std::uint16_t replica : {0, 1, 2}) fleet.cut(server_id(0), allocator_id(replica));
  count_for(kLeaseLength + kGraceLength + kPledgeLength);
  EXPECT_GT(sent(kServer, kPledgeRequest), kServers);
  EXPECT_LT(sent(kServer, kPledgeRequest), 5 * kServers);
}

// Every twelfth server is on one host, whose link would fill if they sent many times what they usually do.
class OverloadOfAHost : public Overload {
 protected:
  static bool is_on_host(NodeId node) { return node.role == kServer && node.index % 12 == 0; }

  int sent_by_host_in(Duration span) {
    int count = 0;
    fleet.on_send = [&](NodeId from, const wire::LeaseMessage&) { count += is_on_host(from) ? 1 : 0; };
    fleet.run(span);
    fleet.on_send = nullptr;
    return count;
  }

  void SetUp() override {
    Region region = fleet.region();
    region.tolerated_dead = default_tolerated_dead(kServers);
    ++region.roster_version;
    fleet.set_region(region);
    fleet.run(1s);
  }
};

TEST_F(OverloadOfAHost, ServersThatAreBehindSendNoMoreThanHealthyOnes) {
  const int healthy = sent_by_host_in(1s);
  for (const std::uint16_t replica : {0, 1, 2}) fleet.set_version(allocator_id(replica), 2);
  for (const RosterEntry& server : fleet.region().servers)
    fleet.set_version(server.id, is_on_host(server.id) ? 1 : 2);
  fleet.run(2s);
  ASSERT_EQ(fleet.lease_state(0), LeaseState::kAlone);
  EXPECT_LT(sent_by_host_in(1s), 1.1 * healthy);
}

TEST_F(OverloadOfAHost, ServersWhoseHeartbeatsComeLateAreNotReminded) {
  for (std::uint16_t server = 0; server < kServers; server += 12)
    fleet.set_delay_of(server_id(server), 200ms);
  fleet.run(2s);
  count_for(1s);
  EXPECT_EQ(sent(kAllocator, kReminder), 0);
  EXPECT_EQ(sent(kServer, kProofRequest), 0);
  fleet.pause_machine(server_id(0), 1s);
  count_for(200ms + kLately + kRoundsPerLateReminder * kReminderGap);
  EXPECT_GE(sent(kAllocator, kReminder), 3);
}

TEST_F(OverloadOfAHost, ADelayThatKeepsChangingBringsNoRemindersToTheWholeRoster) {
  const int healthy = sent_by_host_in(1s);
  int count = 0;
  for (int second = 0; second < 3; ++second) {
    count = 0;
    for (const Duration delay : {0ms, 100ms}) {
      for (std::uint16_t server = 0; server < kServers; server += 12)
        fleet.set_delay_of(server_id(server), delay);
      count += sent_by_host_in(500ms);
    }
  }
  EXPECT_LT(count, 3 * healthy);
}

TEST_F(OverloadOfAHost, CollectorsThatFindNoProofKeepToTheirBudget) {
  for (std::uint16_t server = 0; server < kServers; server += 12) {
    for (const std::uint16_t replica : {0, 1, 2}) fleet.cut(server_id(server), allocator_id(replica));
    fleet.run(170ms);  // So that they go round the candidates out of step.
  }
  fleet.run(6s);
  count_for(2s);
  EXPECT_LT(sent(kServer, kPledgeRequest), 2 * sent(kServer, kProofRequest));

  pause_replicas(10s);
  EXPECT_LT(fleet.run_until([&] { return fleet.lease_state(1) == LeaseState::kHeadless; }),
            kLeaseLength + kGraceLength - 2 * kHeartbeatGap);
}

TEST_F(Overload, EachReplicaAnnouncesANewOwnerOnce) {
  pause_replicas(500ms);
  count_for(1500ms);
  EXPECT_EQ(sent(kAllocator, kTakeover), 3 * kServers);
}

TEST_F(Overload, ASilentFleetIsRemindedInTurns) {
  count_for(kLeaseLength);
  const int answers = sent(kAllocator, kAnswer);
  for (std::uint16_t server = 0; server < kServers; ++server) fleet.kill(server_id(server));
  count_for(kLeaseLength);
  EXPECT_LT(sent(kAllocator, kReminder), 2 * answers);
}

}  // namespace
}  // namespace tidegate::lease
