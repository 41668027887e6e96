// A batch whose tokens end at different times.
#include <gtest/gtest.h>

#include "node/worker_plane.h"

namespace tidegate::worker_test {
namespace {

// A worker has released two packets, for which pools have paid.
class TwoTokens : public testing::Test {
 protected:
  TwoTokens() {
    for (const GroupId group : {1, 2})
      std::ignore =
          server.gates().grant(server.now, cap_id(group, Direction::kIngress), 0, server.now, false);
    for (int i = 0; i < 10; ++i, server.now += 1ms) server.control();
    for (const GroupId group : {1, 2}) {
      EXPECT_EQ(server.offer(packet_to(group, 1000)), Verdict::kHold);
      server.control();
      std::ignore = server.policer.tokens().ask(server.now, 0, 1ms, 64, [](const Ask&) {});
    }
    server.policer.take(server.now, 0, {.ask = 1, .fit = Fit::kRoom, .until = server.now + 6ms}, kNever);
    server.policer.take(server.now, 0, {.ask = 2, .fit = Fit::kRoom, .until = server.now + 35ms}, kNever);
    server.control();
    EXPECT_EQ(worker.release(server.now, released), 2);
    EXPECT_THAT(released, testing::Each(has(Verdict::kForward)));
  }

  std::vector<Instant> deadlines() {
    std::vector<Instant> times;
    times.reserve(released.size());
    for (const Decision& decision : released)
      times.push_back(worker.send_deadline(no_reminders, worker.leave_by(decision.ticket)));
    return times;
  }

  Server server{1};
  Worker& worker = server.coordinator.worker(0);
  std::array<Decision, 2> released;
};

TEST_F(TwoTokens, EachPacketMustLeaveWithinItsOwn) {
  EXPECT_THAT(deadlines(), testing::UnorderedElementsAre(server.now + 6ms, server.now + 35ms));
  EXPECT_EQ(worker.send_deadline(no_reminders), server.now + 6ms);
}

TEST_F(TwoTokens, AreVoidAfterARevocation) {
  server.gates().set_ladder(server.now, {});
  EXPECT_THAT(deadlines(), testing::Each(kLongAgo));
}

TEST_F(TwoTokens, GetNoReceiptsWhileAStalledWorkerCouldSendOnEither) {
  server.coordinator.land(server.now + 34ms);
  EXPECT_EQ(server.policer.tokens().receipts_since(0), kNever);
  server.coordinator.land(server.now + 36ms);
  EXPECT_NE(server.policer.tokens().receipts_since(0), kNever);
}

}  // namespace
}  // namespace tidegate::worker_test
