// A relay drops no packets for its backlog while their cap has room for it.
#include "session/session_story.h"

namespace tidegate {
namespace {

// Server 0 carries half of a cap, behind a queue that holds 4% of a second of that cap.
class BacklogRoom : public SessionStory {
 protected:
  void SetUp() override {
    servers[0].packet = 2500;
    pass(2s);
    queue_ = {.oldest = now, .seconds = 0.3, .bytes = 4e5, .drops = true};
    watch(200ms);
  }

  void watch(Duration span) {
    for (const Instant end = now + span; now < end; pass(kStep))
      gates().follow_kernel_queue(now, queue_.oldest != kNever, [&](CapId) { return queue_; });
  }

  [[nodiscard]] GateTable& gates() { return servers[0].policer.gates(); }
  [[nodiscard]] bool has_room() { return gates().queued().has_room(gates(), *gates().find(kCap)); }

  KernelQueue queue_;
};

TEST_F(BacklogRoom, LastsAsLongAsTheDebt) {
  EXPECT_TRUE(has_room());
  queue_ = {};
  watch(1s);
  EXPECT_TRUE(has_room());
}

TEST_F(BacklogRoom, IsKeptUnusedIfTheCapFillsAsTheQueueEmpties) {
  queue_ = {};
  servers[1].packet = 10'000;
  for (int i = 0; i < 10; ++i) {
    watch(100ms);
    EXPECT_LE(slice(0) + slice(1), 0.96);
  }
}

TEST_F(BacklogRoom, CostsAFullCapNothingAfterASecond) {
  servers[0].packet = 10'000;
  watch(100ms);
  EXPECT_FALSE(has_room());
  watch(1500ms);
  EXPECT_GT(slice(0), 0.98);
}

TEST_F(BacklogRoom, IsKeptForASecondAfterPacketsHaveWaitedForAnotherCap) {
  queue_ = {};
  servers[0].packet = 10'000;
  watch(3s);
  gates().queued().note_delayed(gates(), kCap, /*bytes=*/5e5);
  for (int i = 0; i < 10; ++i) {
    watch(100ms);
    EXPECT_LE(slice(0) + slice(1), 0.95);
  }
  watch(500ms);
  EXPECT_GT(slice(0), 0.98);
}

TEST_F(BacklogRoom, EndsIfTheBacklogOutgrowsIt) {
  servers[0].packet = 4500;
  queue_.bytes = 2e6;
  watch(200ms);
  EXPECT_FALSE(has_room());
}

TEST_F(BacklogRoom, EndsWithTheLease) {
  cut_off(0);
  watch(kLeaseLength + 1ms);
  EXPECT_FALSE(has_room());
}

}  // namespace
}  // namespace tidegate
