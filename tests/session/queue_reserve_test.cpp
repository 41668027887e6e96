// The owner makes room for packets that wait in a server's kernel.
#include "session/session_story.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

// Server 0 has all of a full cap, and a tenth of a second of it is stuck in its kernel.
class Reserves : public SessionStory {
 protected:
  void SetUp() override {
    region.level = kSecondLevel;
    region.replicas = {{allocator_id(0)}, {allocator_id(1)}};
    std::ignore = service.set_region(now, region);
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
  void empty_queue() { queue_ = {}; }

  // Its successor has only what was sent to another replica.
  void lose_server_and_allocator() {
    cut_off(0);
    move_traffic();
    std::destroy_at(&service);
    std::construct_at(&service, allocator_id(0), *this);
    service.set_shards({.count = 1});
    std::ignore = service.set_region(now, region);
    service.set_limits(now, 1, kLimits);
    for (const wire::ReserveNotice& notice : notices_) service.receive(now, notice);
    new_owner();
    watch(kLeaseLength + 10ms);
    prove_lapsed(0);
    prove_silent(0);
  }

  void send(NodeId to, const wire::Envelope& message) override {
    if (message.has_slice()) return SessionStory::send(to, message);
    notices_.push_back(message.lease().reserve_notice());
  }

 private:
  std::vector<wire::ReserveNotice> notices_;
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
  EXPECT_GT(slice(1), 0.98);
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
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(Reserves, NoneIsHandedOnOnceTheQueueHasEmptied) {
  empty_queue();
  watch(2s);
  lose_server_and_allocator();
  EXPECT_GT(watch(1s), 0.98);
}

TEST_F(Reserves, KnownIssueLastAsLongAsTheQueueOfASilentServer) {
  cut_off(0);
  move_traffic();
  watch(kLeaseLength + 10ms);
  prove_silent(0);
  known_issue::fails("backlog-left-behind", [&] { EXPECT_LE(watch(kLongestKernelStall + 3s), 0.9); });
}

}  // namespace
}  // namespace tidegate
