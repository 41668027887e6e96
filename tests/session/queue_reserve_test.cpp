// The owner makes room for packets that wait in a server's kernel.
#include "session/peer_reserves.h"
#include "session/session_story.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

// Server 0 has all of a full cap, and a tenth of a second of it is stuck in its kernel.
class Reserves : public SessionStory {
 protected:
  void SetUp() override {
    region.replicas = {{allocator_id(0)}, {allocator_id(1)}};
    std::ignore = service.set_region(now, region);
    for (Server& server : servers) server.agent.set_region(now, region);
    servers[0].packet = 10'000;
    pass(2s);
    queue_ = {.oldest = now, .seconds = 0.3, .bytes = 1e6};
    watch(200ms);
  }

  // Returns the most that server 1 has held meanwhile.
  double watch(Duration span) {
    double most = 0;
    for (const Instant end = now + span; now < end; pass(kStep)) {
      servers[0].policer.gates().follow_kernel_queue(now, queue_.oldest != kNever,
                                                     [&](CapId) { return queue_; });
      service.share_reserves(now);
      most = std::max(most, slice(1));
    }
    return most;
  }

  void move_traffic() { servers[1].packet = std::exchange(servers[0].packet, 0); }
  void stop_repaying() { queue_.repaid = 0; }
  void queue_a_little() { queue_ = {.oldest = now, .seconds = 0.01, .bytes = 1e4}; }
  void queue_seven_percent() {
    queue_.bytes = 7e5;
    watch(1500ms);
  }
  void empty_queue() { queue_ = {}; }

  // Long after the loss of server 0, the rest have the floor, and the whole cap once it is removed.
  void expect_the_floor_and_then_all() {
    EXPECT_GT(slice(1), 0.91);
    region.servers.erase(region.servers.begin());
    ++region.roster_version;
    ASSERT_TRUE(service.set_region(now, region));
    for (Server& server : servers) server.agent.set_region(now, region);
    watch(4s);
    EXPECT_GT(slice(1), 0.98);
  }

  // Its successor has only what was sent to another replica.
  void lose_server_and_allocator(const GroupLimits& limits = kLimits) {
    cut_off(0);
    move_traffic();
    std::destroy_at(&service);
    std::construct_at(&service, allocator_id(0), *this);
    service.set_shards({.count = 1});
    std::ignore = service.set_region(now, region);
    service.set_limits(now, 1, limits);
    for (const wire::ReserveNotice& notice : notices_) service.receive(now, notice);
    new_owner();
    watch(kLeaseLength + 10ms);
    prove_lapsed(0);
    prove_silent(0);
  }

  void send(NodeId to, const wire::Envelope& message) override {
    if (message.has_slice()) return SessionStory::send(to, message);
    notices_.push_back(message.lease().reserve_notice());
    if (to == server_id(1)) peers_notices_.push_back(notices_.back());
  }

  void lose_lease() {
    cut_off(0);
    move_traffic();
    watch(kLeaseLength + 10ms);
    prove_silent(0);
    watch(2s);
  }

  void restart_server() {
    Server& server = servers[0];
    std::destroy_at(&server);
    std::construct_at(&server, 0, ShardMap{.count = 1}, *this);
    server.policer.gates().set_limits(now, 1, kLimits);
    server.agent.set_region(now, region);
    empty_queue();  // As far as the new process can see.
  }

  std::vector<wire::ReserveNotice> notices_;
  std::vector<wire::ReserveNotice> peers_notices_;  // Those of them for server 1.

 private:
  KernelQueue queue_;
};

TEST_F(Reserves, CostNothingWhileTheTrafficStays) {
  watch(3s);
  EXPECT_GT(slice(0), 0.98);
}

TEST_F(Reserves, LastFromAMoveUntilASecondAfterTheQueueHasEmptied) {
  move_traffic();
  EXPECT_LE(watch(15s), 0.9);
  EXPECT_GT(slice(1), 0.85);
  empty_queue();
  EXPECT_LE(watch(1s), 0.9);
  watch(700ms);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, CoverAMoveJustAfterTheQueueHasEmptied) {
  empty_queue();
  watch(100ms);
  move_traffic();
  EXPECT_LE(watch(900ms), 0.9);
}

TEST_F(Reserves, AreKeptThoughTheTrafficStaysIfThePacketPathRepaysNothing) {
  stop_repaying();
  watch(100ms);
  EXPECT_LE(slice(0), 0.9);
  watch(3s);
  EXPECT_GT(slice(0), 0.85);
}

TEST_F(Reserves, OutlastTheOwner) {
  move_traffic();
  watch(3s);
  new_owner();
  EXPECT_LE(watch(3s), 0.9);
  EXPECT_GT(slice(1), 0.85);
}

TEST_F(Reserves, OutlastTheServersLeaseButNotForEver) {
  cut_off(0);
  move_traffic();
  watch(kLeaseLength + 10ms);
  prove_silent(0);
  EXPECT_LE(watch(kLongestKernelStall - 100ms), 0.9);
  EXPECT_GT(slice(1), 0.8);
  watch(2500ms);
  expect_the_floor_and_then_all();
}

TEST_F(Reserves, ANewOwnerKnowsOfASilentServersQueue) {
  cut_off(0);
  move_traffic();
  new_owner();
  watch(kLeaseLength + 10ms);
  prove_lapsed(0);
  prove_silent(0);
  EXPECT_LE(watch(3s), 0.9);
}

TEST_F(Reserves, SoDoesOneOnAnotherAllocatorButNotForEver) {
  lose_server_and_allocator();
  EXPECT_LE(watch(kLongestKernelStall - 100ms), 0.9);
  EXPECT_GT(slice(1), 0.8);
  watch(2500ms);
  expect_the_floor_and_then_all();
}

TEST_F(Reserves, NoneIsHandedOnOnceTheQueueHasEmptied) {
  empty_queue();
  watch(2s);
  lose_server_and_allocator();
  EXPECT_GT(watch(1s), 0.98);
}

TEST_F(Reserves, OutlastTheServersProcessButNotForEver) {
  lose_lease();
  restart_server();
  EXPECT_LE(watch(7s), 0.9);
  EXPECT_TRUE(servers[0].agent.ready(now));
  watch(6s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, AndItsPlaceInTheRoster) {
  lose_lease();
  region.servers.erase(region.servers.begin());
  ++region.roster_version;
  ASSERT_TRUE(service.set_region(now, region));
  for (Server& server : servers) server.agent.set_region(now, region);
  EXPECT_LE(watch(3s), 0.9);
  new_owner();
  EXPECT_LE(watch(4s), 0.9);
  watch(4s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, EndWithTheQueueOfAServerThatOnlyLostItsLease) {
  lose_lease();
  servers[0].renews = servers[0].connected = true;
  empty_queue();
  watch(2s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, EndWhenAProcessReturnsWhoseQueueHasEmptiedMeanwhile) {
  lose_lease();
  empty_queue();
  watch(2s);
  servers[0].renews = servers[0].connected = true;
  watch(2s);
  EXPECT_GT(slice(1), 0.98);
  new_owner();
  watch(2s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, AreNotProlongedByChangesOfOwner) {
  lose_lease();
  restart_server();
  for (int i = 0; i < 3; ++i) {
    watch(3s);
    new_owner();
  }
  watch(3s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, AreNotEndedByTheNextProcessWithABacklogOfItsOwn) {
  lose_lease();
  restart_server();
  servers[0].packet = 1000;
  queue_a_little();
  watch(1s);
  servers[0].packet = 0;
  new_owner();
  EXPECT_LE(watch(4s), 0.9);
}

TEST_F(Reserves, AreKeptByThePeersOfAServerWhileNoneHasALease) {
  PeerReserves stalled(server_id(0), servers[0].policer.gates(), *this);
  PeerReserves peer(server_id(1), servers[1].policer.gates(), *this);
  const auto part_shared = [&](bool is_leased) {
    notices_.clear();
    stalled.follow(now, region, is_leased);
    for (const wire::ReserveNotice& notice : notices_) peer.receive(now, notice);
    peer.follow(now, region, is_leased);
    return static_cast<double>(servers[1].policer.gates().find(kCap)->allowance.cap().bits_per_second) / 80e6;
  };
  move_traffic();
  watch(1s);
  EXPECT_NEAR(part_shared(false), 0.85, 0.02);
  EXPECT_EQ(part_shared(true), 1);
  EXPECT_NEAR(part_shared(false), 0.85, 0.02);
  empty_queue();
  watch(1500ms);
  EXPECT_EQ(part_shared(false), 1);
}

TEST_F(Reserves, OutlastAnOutageInWhichTheServerIsLost) {
  PeerReserves stalled(server_id(0), servers[0].policer.gates(), *this);
  PeerReserves peer(server_id(1), servers[1].policer.gates(), *this);
  move_traffic();
  watch(1s);
  notices_.clear();
  stalled.follow(now, region, false);
  for (const wire::ReserveNotice& notice : std::exchange(notices_, {})) peer.receive(now, notice);
  peer.follow(now, region, false);
  peer.follow(now, region, true);
  servers[0].packet = servers[1].packet;  // For the next step to move.
  lose_server_and_allocator();
  EXPECT_LE(watch(8s), 0.9);
  watch(4s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, ReachARestartedAllocatorFromOneThatWasNotTheOwner) {
  ReserveNotes survivor(allocator_id(1), *this);
  for (const wire::ReserveNotice& notice : std::exchange(notices_, {})) survivor.receive(now, notice);
  survivor.share(now, region, {});
  lose_server_and_allocator();
  EXPECT_LE(watch(8s), 0.9);
  watch(4s);
  expect_the_floor_and_then_all();
}

TEST_F(Reserves, HearsayOfAQueueThatHasEmptiedCostsNothingOnceItsServerHasGreeted) {
  ReserveNotes deaf(allocator_id(1), *this);
  for (const wire::ReserveNotice& notice : notices_) deaf.receive(now, notice);
  empty_queue();
  watch(2s);
  notices_.clear();
  deaf.share(now, region, {});
  ASSERT_EQ(notices_.size(), 1);
  service.receive(now, notices_[0]);
  new_owner();
  watch(2s);
  EXPECT_GT(slice(0), 0.98);
}

TEST_F(Reserves, AreNotKeptAliveByEchoesOnASlowPath) {
  std::array<ReserveNotes, 2> replicas{{{allocator_id(0), *this}, {allocator_id(1), *this}}};
  const std::vector<wire::ReserveNotice> told = std::exchange(notices_, {});
  for (ReserveNotes& replica : replicas) {
    for (const wire::ReserveNotice& notice : told) replica.receive(now, notice);
  }
  for (const Instant end = now + kLongestKernelStall + 1s; now < end;) {
    for (ReserveNotes& replica : replicas) {
      now += 400ms;
      for (const wire::ReserveNotice& notice : std::exchange(notices_, {})) replica.receive(now, notice);
      replica.share(now, region, {});
    }
  }
  for (const ReserveNotes& replica : replicas) EXPECT_TRUE(replica.of(now, Shard{{.count = 1}}).empty());
}

TEST_F(Reserves, FollowACutThatTheirLastOwnerNeverSaw) {
  GroupLimits halved = kLimits;
  halved.caps.fill(Rate{40'000'000});
  servers[1].policer.gates().set_limits(now, 1, halved);
  lose_server_and_allocator(halved);
  EXPECT_LE(watch(3s), 0.8);
}

TEST_F(Reserves, AreKeptThroughAnOutageThatFollowsTheLossOfTheirServer) {
  lose_lease();
  PeerReserves peer(server_id(1), servers[1].policer.gates(), *this);
  for (const wire::ReserveNotice& notice : peers_notices_) peer.receive(now, notice);
  const auto shared_after = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 100ms) peer.follow(now, region, false);
    return servers[1].policer.gates().find(kCap)->allowance.cap().bits_per_second;
  };
  EXPECT_LE(shared_after(1s), 72'000'000);
  EXPECT_NEAR(shared_after(1min), 0.92 * 80e6, 1e4);
}

TEST_F(Reserves, OutlastTheirServerAndEveryAllocator) {
  lose_lease();
  PeerReserves peer(server_id(1), servers[1].policer.gates(), *this);
  for (const wire::ReserveNotice& notice : peers_notices_) peer.receive(now, notice);
  notices_.clear();
  peer.follow(now, region, false);
  servers[0].packet = servers[1].packet;  // For the next step to move.
  lose_server_and_allocator();
  EXPECT_LE(watch(3s), 0.9);
}

TEST_F(Reserves, OfUpTo8PercentLastUntilTheirServerIsHeard) {
  queue_seven_percent();
  lose_lease();
  for (int owner = 0; owner < 2; ++owner) {
    EXPECT_LE(watch(20s), 0.93);
    EXPECT_GT(slice(1), 0.91);
    new_owner();
    watch(kLeaseLength + 10ms);
    prove_lapsed(0);
    prove_silent(0);
  }
  restart_server();
  watch(4s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, OfALostServerEndWithItsGroup) {
  lose_lease();
  GroupLimits next_group = kLimits;
  ++next_group.serial;
  service.set_limits(now, 1, next_group);
  watch(13s);
  EXPECT_GT(slice(1), 0.98);
}

// The server may be dead, and then the others are owed 90%.
TEST_F(Reserves, KnownIssueOfOver9PercentLastAsLongAsTheQueueOfASilentServer) {
  lose_lease();
  watch(kLongestKernelStall);
  const double most = watch(4s);
  EXPECT_LE(most, 0.925);
  known_issue::fails("backlog-left-behind", [&] { EXPECT_LE(most, 0.91); });
}

}  // namespace
}  // namespace tidegate
