// The frames of several threads share datagrams.
#include "session/joint_sender.h"

#include <gtest/gtest.h>

#include <deque>

#include "session/ordered_stream.h"

namespace tidegate {
namespace {

class JointDatagrams : public testing::Test, private Outbox {
 protected:
  static constexpr Duration kGap = 3ms;

  // It has one stream, with server 0.
  struct Thread {
    Thread(std::uint32_t id, std::span<JointDatagram> datagrams, Outbox& outbox)
        : sender(allocator_id(0), id, datagrams, outbox), links(allocator_id(0), outbox) {
      links.share_paths(sender, Links::Sending::kJointly);
      stream = std::make_unique<OrderedStream>(links.open(server_id(0), 100us, kGap), id);
    }

    JointSender sender;
    Links links;
    std::unique_ptr<OrderedStream> stream;
  };

  JointDatagrams() {
    for (std::uint32_t id = 0; id < 3; ++id) threads.emplace_back(id, datagrams, static_cast<Outbox&>(*this));
    // A stream's first frame is sent twice.
    for (Thread& thread : threads) thread.stream->batch(0);
    pass(3 * kGap);
    for (std::uint32_t id = 0; id < 3; ++id) read(id);
    pass(kGap);
    sent.clear();
  }

  // A datagram of the server comes, with frames for these threads.
  void arrive(std::initializer_list<std::uint32_t> ids) {
    arrival.set_stamp(stamp_of(now));
    arrival.set_number(arrival.number() + 1);
    for (const std::uint32_t id : ids) threads[0].sender.expect(0, id);
  }

  void read(std::uint32_t id) {
    wire::SliceFrame frame;
    frame.set_acknowledged(threads[id].stream->last_sequence());
    threads[id].stream->receive(now, arrival, frame, [](const auto&, Instant) {});
    threads[id].sender.finish(0);
  }

  void answer(std::uint32_t id) {
    read(id);
    say(id, now);
  }

  void say(std::uint32_t id, Instant due) {
    threads[id].stream->batch(0, due);
    pass(100us);
  }

  void pass(Duration span) {
    for (const Instant end = now + span; now < end; now += 100us) {
      for (Thread& thread : threads) {
        if (std::min(thread.links.next_deadline(), thread.sender.next_deadline()) > now) continue;
        thread.links.flush(now);
        thread.sender.flush(now);
      }
    }
  }

  Instant now{100s};
  std::vector<JointDatagram> datagrams{1};
  std::deque<Thread> threads;
  wire::SliceBundle arrival;
  std::vector<wire::SliceBundle> sent;

 private:
  void send(NodeId /*to*/, const wire::Envelope& message) override { sent.push_back(message.slice()); }
};

TEST_F(JointDatagrams, AllAnswersLeaveAsSoonAsTheLastThreadHasRead) {
  arrive({0, 1, 2});
  answer(0);
  answer(2);
  EXPECT_TRUE(sent.empty());
  read(1);
  pass(100us);
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].messages_size(), 2);
}

TEST_F(JointDatagrams, ALateThreadHoldsUpTheOthersForOneGapAtMost) {
  arrive({0, 1});
  answer(0);
  pass(kGap);
  EXPECT_EQ(sent.size(), 1);
}

TEST_F(JointDatagrams, WhatIsNotDueYetRidesWithAnotherThreadsAnswer) {
  say(1, now + kGap);
  arrive({0});
  answer(0);
  EXPECT_EQ(sent.at(0).messages_size(), 2);
  pass(2 * kGap);
  EXPECT_EQ(sent.size(), 1);
}

TEST_F(JointDatagrams, UrgentNewsLeavesAtOnceAndThenOnceAGap) {
  say(0, now);
  EXPECT_EQ(sent.size(), 1);
  say(1, now);
  say(2, now);
  pass(kGap);
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[1].messages_size(), 2);
}

TEST_F(JointDatagrams, FullOnesWaitForNobody) {
  arrive({0, 1, 2});
  for (std::uint32_t i = 0; i < 24; ++i) {
    threads[i % 2].stream->batch(200).mutable_answers()->Resize(200, 1);
    pass(100us);
  }
  ASSERT_EQ(sent.size(), 3);
  for (const wire::SliceBundle& bundle : sent) {
    EXPECT_GE(bundle.ByteSizeLong(), 1200);
    EXPECT_LE(bundle.ByteSizeLong(), 1390);
  }
}

TEST_F(JointDatagrams, TheEchoShowsTheBacklogOfTheSlowestThread) {
  arrive({0, 1});
  answer(0);
  pass(2ms);
  answer(1);
  EXPECT_LE(instant_of(sent.at(0).echo(), now), instant_of(arrival.stamp(), now));
}

TEST_F(JointDatagrams, ThoseOfOtherThreadsCountAsLostAtNeitherEnd) {
  for (std::uint32_t i = 0; i < 90; ++i) {
    arrive({i % 3});
    answer(i % 3);
  }
  ASSERT_EQ(sent.size(), 90);
  EXPECT_EQ(sent.back().number() - sent.front().number(), 89);
  EXPECT_EQ(sent.back().lost(), 0);
}

}  // namespace
}  // namespace tidegate
