// A flow on a cap with room, whose slice is too small for it, while the pool's answers are sometimes late.
#include <deque>

#include "datapath/policer_story.h"

namespace tidegate {
namespace {

constexpr Duration kRoundTrip = 3ms;
constexpr double kPacketsASecond = 900;  // A quarter of the cap.

class SmallSlice : public PolicerStory {
 protected:
  SmallSlice() {
    gates.set_pool_far(0, false);
    policer.set_answer_time(0, kRoundTrip);
    add_group(1);
  }

  // The pool grants all that it is asked for, but answers nothing for the first `stall` of the time.
  void offer_mixed_sizes(Duration span, Duration stall) {
    constexpr std::array<std::uint32_t, 12> kSizes = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};
    const Instant start = now;
    for (; now < start + span; pass(from_seconds(1 / kPacketsASecond))) {
      offer({.destination = 1, .length = kSizes.at(dice_.below(kSizes.size()))});
      asked_at_.insert(asked_at_.end(), take_asks().size(), now);
      for (; now >= start + stall && !asked_at_.empty() && now >= asked_at_.front() + kRoundTrip;
           asked_at_.pop_front())
        lend(++answered_, tuning::kTokenLife);
    }
  }

  [[nodiscard]] std::size_t lost() const { return offered - log.size() - held.size(); }

 private:
  Dice dice_{1};
  std::deque<Instant> asked_at_;
  AskId answered_ = 0;
};

// The default slice of 96 servers, which takes 230 ms to pay for one full packet.
TEST_F(SmallSlice, DoesNotHoldUpAFlowThatThePoolServes) {
  grant(in(1), 0.0052);
  pass(1s);
  for (int i = 0; i < 200; ++i) offer_mixed_sizes(500ms, 15ms + i % 8 * 5ms);
  EXPECT_EQ(lost(), 0);
  EXPECT_LT(longest_hold, 100ms);
}

// Other groups' packets are in the same batch, and would be dropped with it.
TEST_F(SmallSlice, LeavesItsBatchTimeToBeSent) {
  grant(in(1), 0.15);  // Above the even share, so it ends with the lease.
  pass(1s);
  for (Duration left = 12ms; left < 100ms; left += 700us) {
    lease_until(now + left);
    for (int i = 0; i < 9; ++i) {
      const Decision decision = admit({.destination = 1, .length = 1500});
      if (decision.verdict == Verdict::kHold) held.emplace(decision.ticket, Packet{.at = now});
    }
    ASSERT_GE(policer.send_deadline(), now + 5ms);
    policer.sent(now);
    lease_until(now + 24h);
    pass(2s);
  }
}

TEST_F(SmallSlice, StaysBusyWhileThePoolDoesNotAnswer) {
  grant(in(1), 0.15);
  pass(1s);
  offer_mixed_sizes(1s, 0s);
  const double before = bytes;
  offer_mixed_sizes(200ms, 200ms);
  EXPECT_GT(bytes - before, 0.85 * 0.2 * bytes_per_second(to_share(0.15), kTenMegabits));
  offer_mixed_sizes(1s, 0s);
  EXPECT_EQ(lost(), 0);
}

}  // namespace
}  // namespace tidegate
