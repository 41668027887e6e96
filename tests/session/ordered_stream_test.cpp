#include "session/ordered_stream.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "session/link_end.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Instant kStart{100s};

TEST(OrderedStream, DatesAStampNoEarlierThanItWasMadeAndNoLaterForARepeat) {
  for (const Duration stop : {0ms, 150ms}) {
    LinkEnd server(1ms);
    LinkEnd owner(1ms);
    server.stream.batch(0);
    std::ignore = server.flush(kStart);
    const Instant arrival = kStart + 1h + 100ms + stop;
    ASSERT_EQ(owner.receive(arrival, server.flush(kStart + 100ms)), 1);
    EXPECT_GE(owner.stream.passed_by(stamp_of(kStart)), kStart + 1h + stop);
    EXPECT_LE(owner.stream.passed_by(stamp_of(kStart)), kStart + 1h + stop + 1ms);
    EXPECT_LE(owner.stream.passed_by(stamp_of(kStart + 1s)), arrival);
  }
}

TEST(OrderedStream, DeliversEverythingOnceAndInOrderOverABadPath) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Dice dice(seed);
    std::array<LinkEnd, 2> ends{LinkEnd{1ms}, LinkEnd{1ms}};
    std::multimap<Instant, std::pair<int, wire::SliceBundle>> path;
    std::vector<std::uint32_t> received;
    std::uint32_t written = 0;
    for (Instant now = kStart; now < kStart + 30s; now += 1ms) {
      for (std::uint32_t n = dice.one_in(50) ? 400 : dice.below(2); n > 0 && now < kStart + 2s; --n)
        ends[0].stream.batch(48).add_grants()->set_cap(written++);
      for (const int end : {0, 1}) {
        for (const wire::SliceBundle& bundle : ends[end].flush(now)) {
          ASSERT_LE(bundle.ByteSizeLong(), 1390);
          for (std::uint32_t copies = dice.one_in(4) ? 0 : 1 + dice.below(2); copies > 0; --copies)
            path.emplace(now + dice.between(0s, 30ms), std::pair{1 - end, bundle});
        }
      }
      for (; !path.empty() && path.begin()->first <= now; path.erase(path.begin())) {
        const auto& [end, bundle] = path.begin()->second;
        ends[end].receive(now, bundle, [&](const wire::SliceBatch& batch, Instant) {
          for (const wire::SliceGrant& grant : batch.grants()) received.push_back(grant.cap());
        });
      }
    }
    std::vector<std::uint32_t> expected(written);
    std::iota(expected.begin(), expected.end(), 0);
    ASSERT_TRUE(received == expected) << "seed " << seed;
    EXPECT_TRUE(ends[0].stream.drained());
    EXPECT_EQ(ends[0].links.next_deadline(), kNever);
  }
}

// The server's news rides on any frame, and the owner answers it at once and has urgent news of its own.
// Each end reads a frame 5 ms late, as one that is short of CPU does.
TEST(OrderedStream, InALargeBusyRegionAcknowledgementsAndUrgentNewsKeepToTheFrameGap) {
  constexpr Duration kGap = 35ms;
  constexpr Duration kLate = 5ms;
  LinkEnd server(2 * kLate, kGap);
  LinkEnd owner(2 * kLate, kGap);
  std::map<Instant, std::vector<wire::SliceBundle>> asks;
  std::map<Instant, std::vector<wire::SliceBundle>> answers;
  Instant news_due = kStart;
  std::size_t frames = 0;
  for (Instant now = kStart; now < kStart + 100 * kGap; now += 1ms) {
    if (now >= std::min(news_due, server.link.next_departure())) server.stream.batch(0);
    asks[now] = server.flush(now);
    if (!asks[now].empty()) news_due = now + kGap;
    if (owner.receive(now, asks[now - kLate]) > 0) owner.stream.acknowledge_by(now);
    owner.stream.batch(0);
    answers[now] = owner.flush(now);
    server.receive(now, answers[now - kLate]);
    frames += asks[now].size() + answers[now].size();
    ASSERT_LT(now, owner.stream.overdue_at());
  }
  EXPECT_GE(frames, 200);
  EXPECT_LE(frames, 310);
}

// Otherwise a network that drops because it is full would stay full.
TEST(OrderedStream, InALargeRegionLossBringsNoMoreDatagrams) {
  constexpr Duration kGap = 35ms;
  constexpr Duration kLate = 5ms;
  LinkEnd server(2 * kLate, kGap);
  LinkEnd owner(2 * kLate, kGap);
  std::map<Instant, std::vector<wire::SliceBundle>> asks;
  std::map<Instant, std::vector<wire::SliceBundle>> answers;
  Dice dice(1);
  std::size_t datagrams = 0;
  int delivered = 0;
  const auto carry = [&](std::vector<wire::SliceBundle> sent) {
    datagrams += sent.size();
    std::erase_if(sent, [&](const auto&) { return dice.one_in(5); });
    return sent;
  };
  for (Instant now = kStart; now < kStart + 100 * kGap; now += 1ms) {
    if ((now - kStart) % kGap == 0s) server.stream.batch(0);
    asks[now] = carry(server.flush(now));
    if (owner.receive(now, asks[now - kLate]) > 0) {
      owner.stream.batch(0);
      owner.stream.acknowledge_by(now);
    }
    answers[now] = carry(owner.flush(now));
    delivered += server.receive(now, answers[now - kLate]);
  }
  EXPECT_GE(delivered, 25);
  EXPECT_GE(server.stream.acknowledged(), 90);
  EXPECT_LE(datagrams, 210);
}

// Nothing is lost, but the other end reads each frame 60 ms late.
TEST(OrderedStream, RepeatsLittleToAnEndThatHasFallenBehind) {
  LinkEnd server(1ms);
  LinkEnd owner(1ms);
  std::multimap<Instant, wire::SliceBundle> unread;
  std::ptrdiff_t repeats = 0;
  for (Instant now = kStart; now < kStart + 300ms; now += 1ms) {
    if (!server.stream.congested() && (now - kStart) % 3ms == 0s) server.stream.batch(0);
    for (const wire::SliceBundle& bundle : server.flush(now)) {
      repeats +=
          std::ranges::count_if(bundle.messages(), [](const auto& one) { return one.frame().repeated(); });
      unread.emplace(now + (now < kStart + 100ms ? 0ms : 60ms), bundle);
    }
    for (; !unread.empty() && unread.begin()->first <= now; unread.erase(unread.begin())) {
      owner.receive(now, {unread.begin()->second});
      owner.stream.acknowledge_by(now);
    }
    server.receive(now, owner.flush(now));
  }
  EXPECT_LE(repeats, 8);
}

TEST(OrderedStream, WithoutAnswersItBecomesOverdueAndCongested) {
  LinkEnd end(1ms);
  EXPECT_EQ(end.stream.overdue_at(), kNever);
  for (int frame = 0; frame < 1000 && !end.stream.congested(); ++frame) {
    end.stream.batch(0);
    end.flush(kStart + frame * 1ms);
  }
  EXPECT_TRUE(end.stream.congested());
  EXPECT_LT(end.stream.overdue_at(), kStart + 100ms);
}

TEST(OrderedStream, LearnsTheRoundTripWithoutTheTimeThatAnAnswerWaited) {
  LinkEnd near(1ms);
  LinkEnd far(1ms);
  Instant now = kStart;
  for (int i = 0; i < 100; ++i) {
    near.stream.batch(0);
    const auto frames = near.flush(now);
    far.receive((now += 2ms) + 1h, frames);
    far.stream.acknowledge_by(now);
    const auto answers = far.flush((now += 5ms) + 1h);
    near.receive(now += 2ms, answers);
  }
  EXPECT_NEAR(to_seconds(near.stream.round_trip()), 0.004, 0.0003);
}

// A token's end is given on the server's clock, which may be slow, and whose low bits wrap.
TEST(OrderedStream, NeverOverstatesTheOtherClock) {
  const Instant sent = instant_at_micros((std::int64_t{1} << 32) - 1000);
  LinkEnd server(1ms);
  LinkEnd owner(1ms);
  server.stream.batch(0);
  owner.receive(kStart, server.flush(sent));
  const Instant reading = instant_of(owner.stream.other_clock(kStart + 1s), sent);
  EXPECT_LE(reading, sent + 999ms);
  EXPECT_GT(reading, sent + 998ms);
}

TEST(OrderedStream, KeepsNothingOfAFrameFromFarAhead) {
  LinkEnd end(1ms);
  std::vector<wire::SliceBundle> frames(1);
  wire::SliceFrame& far_ahead = *frames[0].add_messages()->mutable_frame();
  far_ahead.set_sequence(~std::uint64_t{0});
  far_ahead.set_acknowledged(~std::uint64_t{0});
  EXPECT_EQ(end.receive(kStart, frames), 0);
  EXPECT_FALSE(end.flush(kStart).at(0).messages(0).frame().gap());
}

// One frame every 5 ms each way, over a path of 20 ms.
class OrderedStreamOnALossyPath : public testing::Test {
 protected:
  // Of every `period` datagrams towards `far`, the first `lost` are lost.
  void run(Duration length, int lost, int period) {
    for (const Instant end = now + length; now < end; now += 5ms) {
      far.link.path().set_clear_round_trip(path_round_trip);
      near.stream.batch(0);
      far.stream.batch(0);
      const std::vector<wire::SliceBundle> frames = near.flush(now);
      copies = std::ranges::count(frames, near.stream.last_sequence(), [](const auto& bundle) {
        return bundle.messages().rbegin()->frame().sequence();
      });
      for (const wire::SliceBundle& bundle : frames) {
        if (sent++ % period >= lost) path.emplace(now + 20ms, std::pair{&far, bundle});
      }
      for (const wire::SliceBundle& bundle : far.flush(now))
        path.emplace(now + 20ms, std::pair{&near, bundle});
      for (; !path.empty() && path.begin()->first <= now; path.erase(path.begin())) {
        const auto& [to, bundle] = path.begin()->second;
        to->receive(now, bundle, [&](const auto&, Instant due) { stalls += due < now - 20ms ? 1 : 0; });
      }
    }
  }

  Duration path_round_trip = 40ms;
  LinkEnd near{40ms};
  LinkEnd far{40ms};
  Instant now = kStart;
  std::multimap<Instant, std::pair<LinkEnd*, wire::SliceBundle>> path;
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
  EXPECT_FALSE(near.link.path().is_failing());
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
    ASSERT_FALSE(near.link.path().is_failing() || far.link.path().is_failing());
  }
  run(2s, 1, 7);
  EXPECT_TRUE(near.link.path().is_failing());
  EXPECT_TRUE(far.link.path().is_failing());
  run(3s, 0, 1);
  EXPECT_FALSE(near.link.path().is_failing() || far.link.path().is_failing());
}

TEST(LossGauge, TakesNeitherReorderingNorTheWrapOfNumbersForLoss) {
  LossGauge gauge;
  for (std::uint32_t i = 0; i < 2 * LossGauge::kNumbers; ++i)
    ASSERT_FALSE(gauge.count(((i ^ 31U) + 1) % LossGauge::kNumbers)) << i;
  EXPECT_EQ(gauge.loss(), 0);
}

}  // namespace
}  // namespace tidegate
