// The frames of many shards share datagrams.
#include <gtest/gtest.h>

#include <deque>
#include <limits>

#include "session/link_end.h"
#include "session/session_story.h"

namespace tidegate {
namespace {

class ManyStreams : public testing::Test {
 protected:
  ManyStreams() {
    for (ShardId shard = 1; shard <= 8; ++shard) streams.emplace_back(end.link, shard, ~std::uint64_t{0});
  }

  Instant now{100s};
  LinkEnd end{1ms};
  std::deque<OrderedStream> streams;
};

TEST_F(ManyStreams, WhatIsNotDueYetRidesWithWhatIs) {
  for (OrderedStream& stream : streams) stream.batch(0, now + 3ms);
  EXPECT_TRUE(end.flush(now).empty());
  streams[5].batch(0, now);
  EXPECT_EQ(end.flush(now).at(0).messages_size(), 8);
  EXPECT_TRUE(end.flush(now + 3ms).empty());
}

TEST(FrameGap, FollowsTheRoundTripUpToTheRegionsLongest) {
  EXPECT_EQ(LinkEnd(200us, 35ms).link.frame_gap(), 4ms);
  EXPECT_EQ(LinkEnd(3ms, 35ms).link.frame_gap(), 12ms);
  EXPECT_EQ(LinkEnd(20ms, 35ms).link.frame_gap(), 35ms);
  EXPECT_EQ(LinkEnd(20ms, 1ms).link.frame_gap(), 1ms);
}

TEST(FrameGap, DoublesAtALateAnswerOrALossAndShrinksSlowly) {
  const Instant start{100s};
  FrameGap gap;
  gap.set_longest(35ms);
  gap.start_from(20ms);
  gap.note_answer(start, 2ms);
  EXPECT_EQ(gap.get(), 8ms);
  gap.note_answer(start, 30ms);
  EXPECT_EQ(gap.get(), 16ms);
  gap.note_loss(start);
  EXPECT_EQ(gap.get(), 32ms);
  gap.note_answer(start + 32ms, 2ms);
  EXPECT_EQ(gap.get(), 30ms);
  gap.note_answer(start + 1s, 2ms);
  EXPECT_EQ(gap.get(), 8ms);
}

TEST(LossyLink, SendsNoCopiesWhileItIsOneOfManyWithMuchToSay) {
  Instant now{100s};
  LinkEnd server(1ms, 3ms);
  LinkEnd owner(1ms, 3ms);
  server.link.path().set_clear_round_trip(10ms);  // On so long a path, one loss brings copies.
  server.link.path().note_loss(now);
  const auto copies_of = [&](int bytes) {
    now += 10ms;
    server.stream.batch(bytes).mutable_asks()->Resize(bytes, 1);
    const std::vector<wire::SliceBundle> sent = server.flush(now);
    owner.receive(now, sent);
    owner.stream.acknowledge_by(now);
    server.receive(now, owner.flush(now));
    return sent.size();
  };
  copies_of(10);
  EXPECT_GT(copies_of(10), 1);
  EXPECT_EQ(copies_of(500), 1);
  EXPECT_EQ(copies_of(10), 1);
  now += 100ms;
  EXPECT_GT(copies_of(10), 1);
}

TEST_F(ManyStreams, FullBatchesStillFitADatagram) {
  for (OrderedStream& stream : streams) {
    stream.name_session(std::numeric_limits<std::int64_t>::max());
    for (std::size_t i = 0; i < 100 * stream.link().busy_streams() + 1; ++i) stream.batch(5).add_asks(~0U);
  }
  int words = 0;
  for (const wire::SliceBundle& bundle : end.flush(now)) {
    EXPECT_LE(bundle.ByteSizeLong(), 1390);
    for (const wire::SliceMessage& message : bundle.messages()) words += message.frame().batch().asks_size();
  }
  EXPECT_GT(words, 3000);
}

TEST_F(ManyStreams, ASilentNodeGetsNoMoreRepeatsThanForOne) {
  const auto repeats = [&](std::size_t count) {
    for (std::size_t i = 0; i < count; ++i, now += 1ms) {
      streams[i].batch(0);
      end.flush(now);
    }
    for (const Instant until = now + 100ms; now < until; now += 100us) end.flush(now);
    int frames = 0;
    for (const Instant until = now + 1s; now < until; now += 100us) {
      for (const wire::SliceBundle& bundle : end.flush(now)) frames += bundle.messages_size();
    }
    return frames;
  };
  const int for_one = repeats(1);
  EXPECT_LE(repeats(8), for_one + 2);
}

TEST_F(ManyStreams, AStreamThatEndsLeavesNoDeadline) {
  streams[0].batch(0);
  end.flush(now);
  streams.clear();
  EXPECT_EQ(end.links.next_deadline(), kNever);
}

TEST_F(ManyStreams, AStreamTakesWhatIsUnacknowledgedToAnotherThread) {
  LinkEnd other_thread{1ms};
  OrderedStream stream(end.link, 9);
  stream.batch(0).set_short_lease(7);
  end.flush(now);
  stream.move_to(other_thread.links);
  EXPECT_TRUE(end.flush(now + 50ms).empty());
  const std::vector<wire::SliceBundle> repeats = other_thread.flush(now + 50ms);
  EXPECT_EQ(repeats.at(0).messages(0).frame().batch().short_lease(), 7);
}

class AllShards : public SessionStory {
 protected:
  AllShards() : SessionStory({.count = 24}) {}
};

TEST_F(AllShards, ATakeoverTakesAFewDatagramsForEachServer) {
  pass(1s);
  datagrams = 0;
  new_owner();
  pass(100ms);
  ASSERT_TRUE(service.allocating());
  EXPECT_LE(datagrams, 10 * servers.size());
}

TEST_F(AllShards, ASilentOwnerIsAskedForOneShardAtATimeAndThenForAll) {
  int knocks = 0;
  on_message = [&](wire::SliceMessage& message) {
    knocks += passing.server() == 0 && message.has_knock() ? 1 : 0;
    message.clear_body();
  };
  pass(100ms);
  EXPECT_LE(knocks, 24 + 10);
  on_message = nullptr;
  pass(30ms);
  EXPECT_TRUE(servers[0].agent.ready(now));
}

TEST_F(AllShards, IdleSessionsSendNothingAndHaveNoDeadline) {
  pass(1s);
  datagrams = 0;
  pass(1s);
  EXPECT_EQ(datagrams, 0);
  EXPECT_TRUE(servers[0].agent.greeted());
  EXPECT_EQ(servers[0].agent.next_deadline(), kNever);
}

}  // namespace
}  // namespace tidegate
