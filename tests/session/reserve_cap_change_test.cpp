// A reserve stands for bytes in a kernel's queue, whatever becomes of their cap.
#include "session/session_story.h"

namespace tidegate {
namespace {

// Server 0 has had all of a full cap, and a tenth of a second of it is in its kernel.
class ReservesAndNewCaps : public SessionStory {
 protected:
  void SetUp() override {
    servers[0].packet = 10'000;
    pass(2s);
    queue_ = {.oldest = now, .seconds = 0.1, .bytes = 1e6};
    watch(200ms);
  }

  void watch(Duration span) {
    for (const Instant end = now + span; now < end; pass(kStep)) {
      if (queue_moves_) queue_.oldest = now - 100ms;
      servers[0].policer.gates().follow_kernel_queue(now, queue_.oldest != kNever,
                                                     [&](CapId) { return queue_; });
    }
  }

  void move_traffic() {
    servers[1].packet = std::exchange(servers[0].packet, 0);
    watch(1s);
  }

  void lose_server() {
    cut_off(0);
    move_traffic();
    prove_silent(0);
    watch(1s);
  }

  void set_cap(Rate cap) {
    GroupLimits limits = kLimits;
    limits.caps.fill(cap);
    service.set_limits(now, 1, limits);
    for (Server& server : servers) {
      if (server.connected) server.policer.gates().set_limits(now, 1, limits);
    }
    watch(300ms);
  }

  void expect_reserve_to_follow_the_cap() {
    set_cap(Rate{20'000'000});
    EXPECT_LE(slice(1), 0.6);
    EXPECT_GT(slice(1), 0.25);
    servers[1].packet = 40'000;
    set_cap(Rate{320'000'000});
    watch(1500ms);
    EXPECT_LE(slice(1), 0.98);
    EXPECT_GT(slice(1), 0.94);
  }

  KernelQueue queue_;
  bool queue_moves_ = false;
};

TEST_F(ReservesAndNewCaps, OfAServerThatIsInTouch) {
  move_traffic();
  expect_reserve_to_follow_the_cap();
}

TEST_F(ReservesAndNewCaps, OfAServerThatIsLost) {
  lose_server();
  expect_reserve_to_follow_the_cap();
}

TEST_F(ReservesAndNewCaps, ACutStopsNoTrafficAfterAServerWhoseQueueMovedIsLost) {
  queue_moves_ = true;
  watch(200ms);
  lose_server();
  servers[1].packet = 1500;
  set_cap(Rate{8'000'000});
  const Gate& gate = *servers[1].policer.gates().find(kCap);
  const std::uint64_t before = gate.forwarded_bytes;
  watch(2s);
  EXPECT_GT(gate.forwarded_bytes - before, 0.8 * 2e6);
}

TEST_F(ReservesAndNewCaps, AfterATimeWithoutACap) {
  move_traffic();
  set_cap(kUnlimited);
  watch(2s);
  set_cap(kLimits.caps[0]);
  watch(2s);
  EXPECT_LE(slice(1), 0.9);
}

TEST_F(ReservesAndNewCaps, OfAQueueThatStalledWhileThereWasNoCap) {
  queue_ = {};
  set_cap(kUnlimited);
  move_traffic();
  watch(1s);
  queue_ = {.oldest = now, .own_bytes = 1e6};
  watch(1s);
  set_cap(kLimits.caps[0]);
  watch(2s);
  EXPECT_LE(slice(1), 0.9);
  EXPECT_GT(slice(1), 0.85);
  queue_ = {};
  watch(3s);
  EXPECT_GT(slice(1), 0.98);
}

TEST_F(ReservesAndNewCaps, AfterABlock) {
  move_traffic();
  set_cap(kBlocked);
  watch(2s);
  expect_reserve_to_follow_the_cap();
}

TEST_F(ReservesAndNewCaps, ACutBehindAQueueThatMovesStopsNoTraffic) {
  queue_moves_ = true;
  servers[0].packet = 1500;
  set_cap(Rate{8'000'000});
  EXPECT_GT(slice(0), 0.9);
}

}  // namespace
}  // namespace tidegate
