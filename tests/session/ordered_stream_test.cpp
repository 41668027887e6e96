#include "session/ordered_stream.h"

#include <gtest/gtest.h>

#include <numeric>

#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};

std::vector<wire::SliceFrame> flush(OrderedStream& stream, Instant now) {
  std::vector<wire::SliceFrame> frames;
  stream.flush(now, [&](wire::SliceFrame& frame) { frames.push_back(frame); });
  return frames;
}

int receive(OrderedStream& stream, Instant now, const std::vector<wire::SliceFrame>& frames) {
  int batches = 0;
  for (const wire::SliceFrame& frame : frames)
    stream.receive(now, frame, [&](const auto&, Instant) { ++batches; });
  return batches;
}

TEST(OrderedStream, DatesAStampNoEarlierThanItWasMadeAndNoLaterForARepeat) {
  for (const Duration stop : {0ms, 150ms}) {
    OrderedStream server(1ms);
    OrderedStream owner(1ms);
    server.batch(0);
    std::ignore = flush(server, kStart);
    const Instant arrival = kStart + 1h + 100ms + stop;
    ASSERT_EQ(receive(owner, arrival, flush(server, kStart + 100ms)), 1);
    EXPECT_GE(owner.passed_by(stamp_of(kStart)), kStart + 1h + stop);
    EXPECT_LE(owner.passed_by(stamp_of(kStart)), kStart + 1h + stop + 1ms);
    EXPECT_LE(owner.passed_by(stamp_of(kStart + 1s)), arrival);
  }
}

TEST(OrderedStream, DeliversEverythingOnceAndInOrderOverABadPath) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Dice dice(seed);
    std::array<OrderedStream, 2> ends{OrderedStream{1ms}, OrderedStream{1ms}};
    std::multimap<Instant, std::pair<int, wire::SliceFrame>> path;
    std::vector<std::uint32_t> received;
    std::uint32_t written = 0;
    for (Instant now = kStart; now < kStart + 30s; now += 1ms) {
      for (std::uint32_t n = dice.one_in(50) ? 400 : dice.below(2); n > 0 && now < kStart + 2s; --n)
        ends[0].batch(48).add_grants()->set_cap(written++);
      for (const int end : {0, 1}) {
        for (const wire::SliceFrame& frame : flush(ends[end], now)) {
          ASSERT_LE(frame.ByteSizeLong(), 1340);
          for (std::uint32_t copies = dice.one_in(4) ? 0 : 1 + dice.below(2); copies > 0; --copies)
            path.emplace(now + dice.between(0s, 30ms), std::pair{1 - end, frame});
        }
      }
      for (; !path.empty() && path.begin()->first <= now; path.erase(path.begin())) {
        const auto& [end, frame] = path.begin()->second;
        ends[end].receive(now, frame, [&](const wire::SliceBatch& batch, Instant) {
          for (const wire::SliceGrant& grant : batch.grants()) received.push_back(grant.cap());
        });
      }
    }
    std::vector<std::uint32_t> expected(written);
    std::iota(expected.begin(), expected.end(), 0);
    ASSERT_TRUE(received == expected) << "seed " << seed;
    EXPECT_TRUE(ends[0].drained());
    EXPECT_EQ(ends[0].next_deadline(), kNever);
  }
}

// The server's news rides on any frame, and the owner answers it at once and has urgent news of its own.
TEST(OrderedStream, InALargeRegionAcknowledgementsAndUrgentNewsKeepToTheFrameGap) {
  constexpr Duration kGap = 35ms;
  OrderedStream server(1ms, kGap);
  OrderedStream owner(1ms, kGap);
  Instant news_due = kStart;
  std::size_t frames = 0;
  for (Instant now = kStart; now < kStart + 100 * kGap; now += 1ms) {
    if (now >= std::min(news_due, server.next_departure())) server.batch(0);
    const std::vector<wire::SliceFrame> asks = flush(server, now);
    if (!asks.empty()) news_due = now + kGap;
    if (receive(owner, now, asks) > 0) owner.acknowledge_by(now);
    owner.batch(0);
    const std::vector<wire::SliceFrame> answers = flush(owner, now);
    receive(server, now, answers);
    frames += asks.size() + answers.size();
    ASSERT_LT(now, owner.overdue_at());
  }
  EXPECT_GE(frames, 200);
  EXPECT_LE(frames, 310);
}

// Nothing is lost, but the other end reads each frame 60 ms late.
TEST(OrderedStream, RepeatsLittleToAnEndThatHasFallenBehind) {
  OrderedStream server(1ms);
  OrderedStream owner(1ms);
  std::multimap<Instant, wire::SliceFrame> unread;
  int repeats = 0;
  for (Instant now = kStart; now < kStart + 300ms; now += 1ms) {
    if (!server.congested() && (now - kStart) % 3ms == 0s) server.batch(0);
    for (const wire::SliceFrame& frame : flush(server, now)) {
      repeats += frame.repeated() ? 1 : 0;
      unread.emplace(now + (now < kStart + 100ms ? 0ms : 60ms), frame);
    }
    for (; !unread.empty() && unread.begin()->first <= now; unread.erase(unread.begin())) {
      receive(owner, now, {unread.begin()->second});
      owner.acknowledge_by(now);
    }
    receive(server, now, flush(owner, now));
  }
  EXPECT_LE(repeats, 8);
}

TEST(OrderedStream, WithoutAnswersItBecomesOverdueAndCongested) {
  OrderedStream stream(1ms);
  EXPECT_EQ(stream.overdue_at(), kNever);
  for (int frame = 0; frame < 1000 && !stream.congested(); ++frame) {
    stream.batch(0);
    flush(stream, kStart + frame * 1ms);
  }
  EXPECT_TRUE(stream.congested());
  EXPECT_LT(stream.overdue_at(), kStart + 100ms);
}

TEST(OrderedStream, LearnsTheRoundTripWithoutTheTimeThatAnAnswerWaited) {
  OrderedStream near(1ms);
  OrderedStream far(1ms);
  Instant now = kStart;
  for (int i = 0; i < 100; ++i) {
    near.batch(0);
    const auto frames = flush(near, now);
    receive(far, (now += 2ms) + 1h, frames);
    far.acknowledge_by(now);
    const auto answers = flush(far, (now += 5ms) + 1h);
    receive(near, now += 2ms, answers);
  }
  EXPECT_NEAR(to_seconds(near.round_trip()), 0.004, 0.0003);
}

// A token's end is given on the server's clock, which may be slow, and whose low bits wrap.
TEST(OrderedStream, NeverOverstatesTheOtherClock) {
  const Instant sent = instant_at_micros((std::int64_t{1} << 32) - 1000);
  OrderedStream server(1ms);
  OrderedStream owner(1ms);
  server.batch(0);
  receive(owner, kStart, flush(server, sent));
  const Instant reading = instant_of(owner.other_clock(kStart + 1s), sent);
  EXPECT_LE(reading, sent + 999ms);
  EXPECT_GT(reading, sent + 998ms);
}

TEST(OrderedStream, KeepsNothingOfAFrameFromFarAhead) {
  OrderedStream stream(1ms);
  std::vector<wire::SliceFrame> frames(1);
  frames[0].set_sequence(~std::uint64_t{0});
  frames[0].set_acknowledged(~std::uint64_t{0});
  EXPECT_EQ(receive(stream, kStart, frames), 0);
  EXPECT_FALSE(flush(stream, kStart).at(0).gap());
}

// One frame every 5 ms each way, over a path of 20 ms.
class OrderedStreamOnALossyPath : public testing::Test {
 protected:
  // Of every `period` datagrams towards `far`, the first `lost` are lost.
  void run(Duration length, int lost, int period) {
    for (const Instant end = now + length; now < end; now += 5ms) {
      far.set_path(path_round_trip);
      near.batch(0);
      far.batch(0);
      const std::vector<wire::SliceFrame> frames = flush(near, now);
      copies = std::ranges::count(frames, near.last_sequence(), &wire::SliceFrame::sequence);
      for (const wire::SliceFrame& frame : frames) {
        if (sent++ % period >= lost) path.emplace(now + 20ms, std::pair{&far, frame});
      }
      for (const wire::SliceFrame& frame : flush(far, now)) path.emplace(now + 20ms, std::pair{&near, frame});
      for (; !path.empty() && path.begin()->first <= now; path.erase(path.begin())) {
        const auto& [stream, frame] = path.begin()->second;
        stream->receive(now, frame, [&](const auto&, Instant due) { stalls += due < now - 20ms ? 1 : 0; });
      }
    }
  }

  Duration path_round_trip = 40ms;
  OrderedStream near{40ms};
  OrderedStream far{40ms};
  Instant now = kStart;
  std::multimap<Instant, std::pair<OrderedStream*, wire::SliceFrame>> path;
  int sent = 0;
  int stalls = 0;
  std::ptrdiff_t copies = 0;
};

TEST_F(OrderedStreamOnALossyPath, SendsCopiesForAsLongAsThePathLosesAny) {
  run(1s, 0, 1);
  EXPECT_EQ(copies, 1);
  run(2s, 1, 25);
  EXPECT_GT(std::exchange(stalls, 0), 0);
  run(20s, 1, 25);
  EXPECT_EQ(stalls, 0);
  EXPECT_FALSE(near.is_failing());
  run(10s, 0, 1);
  EXPECT_EQ(copies, 1);
}

TEST_F(OrderedStreamOnALossyPath, SendsNoCopiesIntoABacklog) {
  run(2s, 1, 25);
  EXPECT_GT(copies, 1);
  path_round_trip = 1ms;
  run(100ms, 1, 25);
  EXPECT_EQ(copies, 1);
}

TEST_F(OrderedStreamOnALossyPath, FailsAtBothEndsOnHeavyLossButNotOnOneOutage) {
  run(1s, 0, 1);
  run(300ms, 1, 1);
  for (int i = 0; i < 100; ++i) {
    run(10ms, 0, 1);
    ASSERT_FALSE(near.is_failing() || far.is_failing());
  }
  run(2s, 1, 7);
  EXPECT_TRUE(near.is_failing());
  EXPECT_TRUE(far.is_failing());
  run(3s, 0, 1);
  EXPECT_FALSE(near.is_failing() || far.is_failing());
}

TEST(LossGauge, TakesNeitherReorderingNorTheWrapOfNumbersForLoss) {
  LossGauge gauge;
  for (std::uint32_t i = 0; i < 2 * LossGauge::kNumbers; ++i)
    ASSERT_FALSE(gauge.count(((i ^ 31U) + 1) % LossGauge::kNumbers)) << i;
  EXPECT_EQ(gauge.loss(), 0);
}

}  // namespace
}  // namespace tidegate
