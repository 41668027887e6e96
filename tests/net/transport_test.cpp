#include "net/transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "net/clock.h"
#include "net/peer.h"
#include "net/two_transports.h"

namespace tidegate {
namespace {

TEST_F(TransportTest, APeerWithAnotherKeyIsNamedUntilThatIsMended) {
  right->set_address(kLeft, left->address());
  left->set_keys(key_of('x'));
  left->send(kRight, lease_message());
  ASSERT_TRUE(refuse(1));
  EXPECT_THAT(right->problems(local_now()), testing::ElementsAre(testing::EndsWith("do not match: s0")));
  left->set_keys(key_of('k'));
  left->send(kRight, lease_message());
  ASSERT_TRUE(receive(1));
  EXPECT_THAT(right->problems(local_now()), testing::IsEmpty());
}

TEST_F(TransportTest, CompressesLongDeltasWithTheirStamp) {
  wire::Envelope message;
  message.mutable_feed()->mutable_deltas()->add_deltas(std::string(20'000, 'x'));
  for (const std::uint32_t region : {7, 7, 8}) {
    arrivals.clear();
    left->set_stamper([region](wire::Envelope& stamp) { stamp.set_region(region); });
    left->send(kRight, message);
    ASSERT_TRUE(receive(1));
    EXPECT_EQ(arrivals[0].message.feed().SerializeAsString(), message.feed().SerializeAsString());
    EXPECT_EQ(arrivals[0].message.region(), region);
  }
  EXPECT_LT(left->counters().bytes_sent, 2'000);
}

TEST_F(TransportTest, CarriesMessagesOfEverySizeWhole) {
  std::vector<std::size_t> sizes{0, 70'000, 9'000'000};
  for (std::size_t size = 1385; size < 1410; ++size) sizes.push_back(size);  // Where datagrams end.
  for (const std::size_t size : sizes) {
    arrivals.clear();
    left->send(kRight, lease_message(size));
    ASSERT_TRUE(receive(1)) << size;
    EXPECT_EQ(arrivals[0].from, kLeft);
    EXPECT_TRUE(arrivals[0].message.SerializeAsString() == lease_message(size).SerializeAsString()) << size;
  }
  EXPECT_EQ(right->counters().messages_refused, 0);
}

TEST_F(TransportTest, KeepsAServersRemindersApartFromItsOtherMessages) {
  wire::Envelope reminder;
  reminder.mutable_lease()->mutable_reminder()->set_echo(UINT64_MAX);
  reminder.mutable_lease()->mutable_reminder()->set_held_us(UINT32_MAX);
  wire::Envelope answer;
  answer.mutable_lease()->mutable_answer()->set_echo(1);
  right->set_address(kLeft, left->address());
  for (const wire::Envelope& other : {answer, lease_message(), lease_message(200), slice_message()})
    right->send(kLeft, other);
  right->flush();
  EXPECT_FALSE(left->has_reminders());

  right->send(kLeft, reminder);
  right->flush();
  for (const Instant end = local_now() + 20s; !left->has_reminders();) ASSERT_LT(local_now(), end);
  left->read_reminders();
  ASSERT_EQ(arrivals.size(), 1);
  EXPECT_TRUE(arrivals[0].message.lease().has_reminder());
  EXPECT_FALSE(left->has_reminders());

  right->send(kLeft, reminder);
  right->flush();
  EXPECT_TRUE(receive(5)) << "the loop reads both sockets";
}

// A server that wakes must not answer a peer by what it knew before its clock stood still.
TEST_F(TransportTest, DeliversAServersRemindersBeforeMessagesThatCameEarlier) {
  wire::Envelope reminder;
  reminder.mutable_lease()->mutable_reminder()->set_echo(1);
  right->set_address(kLeft, left->address());
  right->send(kLeft, lease_message());
  right->send(kLeft, reminder);
  right->flush();
  for (const Instant end = local_now() + 20s; !left->has_reminders();) ASSERT_LT(local_now(), end);
  ASSERT_TRUE(receive(2));
  EXPECT_TRUE(arrivals[0].message.lease().has_reminder());
}

TEST_F(TransportTest, DeliversAReplicasDatagramsBeforeThoseThatServersSentEarlier) {
  const std::unique_ptr<Transport> replica = open(allocator_id(1));
  replica->set_address(kRight, right->address());
  for (int i = 0; i < 100; ++i) left->send(kRight, lease_message());
  left->flush();
  replica->send(kRight, lease_message());
  replica->flush();
  for (const Instant end = local_now() + 2s; !right->has_reminders() && local_now() < end;) continue;
  ASSERT_TRUE(receive(101));
  EXPECT_EQ(arrivals[0].from, allocator_id(1));
}

TEST_F(TransportTest, ASliceMessageComesToTheFirstBranch) {
  std::vector<std::unique_ptr<Transport>> branches(3);
  std::optional<unsigned> reached;
  for (unsigned branch = 0; branch < 3; ++branch) {
    branches[branch] = right->open_branch(loop, [&, branch](auto&&...) { reached = branch; }).value();
  }
  for (const std::size_t bytes : {0, 100, 130, 1300}) {
    wire::Envelope message;
    pad(*message.mutable_slice(), bytes);
    reached.reset();
    left->send(kRight, message);
    ASSERT_TRUE(run_until([&] {
      for (const auto& branch : branches) branch->deliver_waiting();
      return reached.has_value();
    }));
    EXPECT_EQ(reached, 0) << bytes;
  }
  left->send(kRight, lease_message());
  ASSERT_TRUE(receive(1));
  EXPECT_TRUE(arrivals[0].message.has_lease());
}

TEST_F(TransportTest, ABranchHasItsTrunkSendWhatFitsNoDatagram) {
  right->set_address(kLeft, left->address());
  const std::unique_ptr<Transport> branch = right->open_branch(loop, {}).value();
  wire::Envelope message;
  pad(*message.mutable_slice(), 5000);
  branch->send(kLeft, message);
  EXPECT_TRUE(run_until([&] {
    right->flush();
    left->deliver_waiting();
    return !arrivals.empty();
  }));
}

TEST_F(TransportTest, ReadsAReplicasConnectionInEveryRoundHoweverManyServersWait) {
  constexpr std::size_t kServers = 20;
  std::vector<std::unique_ptr<Transport>> senders;
  for (std::size_t i = 1; i <= kServers; ++i) senders.push_back(open(server_id(i)));
  senders.push_back(open(allocator_id(1)));
  for (const auto& sender : senders) sender->set_address(kRight, right->address());
  const auto hear_from_all = [&] {
    arrivals.clear();
    for (const auto& sender : senders) {
      sender->send(kRight, feed_message());
      sender->flush();
    }
    return receive(senders.size());
  };
  ASSERT_TRUE(hear_from_all());  // This opens the connections.
  handling_time = kTurnLength;
  ASSERT_TRUE(hear_from_all());
  EXPECT_LT(std::ranges::find(arrivals, allocator_id(1), &Arrival::from) - arrivals.begin(), kServers / 2);
}

TEST_F(TransportTest, CountsADatagramWithItsHeaders) {
  left->send(kRight, lease_message(10));
  EXPECT_EQ(left->counters().bytes_sent, 28 + kFrameOverhead + lease_message(10).ByteSizeLong());
}

TEST_F(TransportTest, ReachesAPeerOfTheOtherFamily) {
  const Endpoint ipv6 = Endpoint::parse("[::1]:0").value();
  if (!bind_udp(ipv6).ok()) GTEST_SKIP() << "this machine has no IPv6";
  right = open(kRight, ipv6);
  left->set_address(kRight, right->address());
  right->set_address(kLeft, left->address());
  left->send(kRight, lease_message());
  right->send(kLeft, lease_message());
  right->flush();
  EXPECT_TRUE(receive(2));
}

TEST_F(TransportTest, ReconnectsToARestartedPeer) {
  left->send(kRight, feed_message());
  ASSERT_TRUE(receive(1));
  const Endpoint address = right->address();
  right.reset();
  right = open(kRight, address);
  EXPECT_TRUE(run_until([&] {
    left->send(kRight, feed_message());
    return arrivals.size() > 1;
  }));
}

TEST_F(TransportTest, ClosesAnIdleConnectionBetweenServers) {
  const auto open_files = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  right = open(server_id(1));
  left->set_address(server_id(1), right->address());
  const auto before = open_files();
  left->send(server_id(1), feed_message());
  ASSERT_GT(open_files(), before);
  ASSERT_TRUE(receive(1));
  EXPECT_TRUE(run_until([&] { return open_files() == before; }));
  left->send(server_id(1), feed_message());
  EXPECT_TRUE(receive(2));
}

TEST_F(TransportTest, ShedsWhatAStuckPeerCannotTake) {
  const wire::Envelope message = feed_message(1 << 20);
  for (int i = 0; i < 64; ++i) left->send(kRight, message);
  EXPECT_EQ(left->counters().messages_sent, 16);
  EXPECT_EQ(left->counters().messages_shed, 48);
}

TEST_F(TransportTest, ALeaseMessageOvertakesABacklog) {
  handling_time = 1ms;
  for (int i = 0; i < 100; ++i) left->send(kRight, slice_message());
  left->send(kRight, lease_message());
  ASSERT_TRUE(receive(101));
  EXPECT_TRUE(arrivals[0].message.has_lease() || arrivals[1].message.has_lease());
}

TEST_F(TransportTest, LeasesAndElectionsAreServedBeforeAnySliceMessage) {
  wire::Envelope vote;
  vote.mutable_consensus();
  for (int i = 0; i < 100; ++i) left->send(kRight, slice_message());
  left->send(kRight, vote);
  left->send(kRight, lease_message());
  ASSERT_TRUE(receive(3));
  EXPECT_TRUE(arrivals[0].message.has_consensus());
  EXPECT_TRUE(arrivals[1].message.has_lease());
}

TEST_F(TransportTest, ALongDeliveryBreaksOffForALeaseMessage) {
  handling_time = kTurnLength;
  for (int i = 0; i < 10; ++i) left->send(kRight, slice_message());
  left->flush();
  loop.run_once(local_now() + 20s);
  left->send(kRight, lease_message());
  left->flush();
  right->deliver_waiting(1h);
  ASSERT_EQ(arrivals.size() + right->counters().messages_shed, 11);
  EXPECT_TRUE(arrivals[0].message.has_lease() || arrivals[1].message.has_lease());
}

TEST_F(TransportTest, DropsSliceMessagesThatHaveGoneStale) {
  handling_time = 100ms;
  for (int i = 0; i < 100; ++i) left->send(kRight, slice_message());
  ASSERT_TRUE(run_until([&] { return arrivals.size() + right->counters().messages_shed == 100; }));
  EXPECT_LE(arrivals.size(), 3);
}

TEST_F(TransportTest, KeepsABoundedBacklogAndStillServesLeases) {
  for (int i = 0; i < 20'000; ++i) {
    left->send(kRight, slice_message());
    if (i % 64 == 63) loop.run_once(kLongAgo);
  }
  left->send(kRight, lease_message());
  left->flush();
  // A busy kernel may deliver the last datagrams after their sender has returned.
  const Instant end = local_now() + 20s;
  while (arrivals.size() + right->counters().messages_shed < 1 + 20'000 - 16'384 && local_now() < end)
    loop.run_once(end);
  EXPECT_EQ(right->counters().messages_shed, 20'000 - 16'384);
  ASSERT_EQ(arrivals.size(), 1);
  EXPECT_TRUE(arrivals[0].message.has_lease());
}

TEST_F(TransportTest, RefusesAnotherKeyUntilItIsLoaded) {
  left->set_keys(key_of('z'));
  left->send(kRight, lease_message());
  left->send(kRight, feed_message());
  ASSERT_TRUE(refuse(2));
  EXPECT_TRUE(arrivals.empty());
  right->set_keys(key_of('z'));
  left->send(kRight, lease_message());
  EXPECT_TRUE(receive(1));
}

TEST_F(TransportTest, RefusesBrokenFramingAndGoesOn) {
  const std::string greeting = with_length(seal_frame(key_of('k'), server_id(9), kRight, {}));
  send_datagram(right->address(), "");
  send_datagram(right->address(), std::string(5000, 'x'));
  send_stream(right->address(), "GET / HTTP/1.1\r\n\r\n");
  send_stream(right->address(), greeting.substr(0, 10));
  send_stream(right->address(), greeting + "\xff\xff\xff\xff");
  ASSERT_TRUE(refuse(5));
  left->send(kRight, feed_message());
  ASSERT_TRUE(receive(1));
  EXPECT_EQ(arrivals[0].from, kLeft);
}

TEST_F(TransportTest, SilentConnectionsCannotCrowdOutAPeer) {
  raise_descriptor_limit();
  std::vector<Fd> silent;
  for (int i = 0; i < 300; ++i) {
    silent.push_back(send_stream(right->address(), ""));
    loop.run_once(kLongAgo);
  }
  left->send(kRight, feed_message());
  ASSERT_TRUE(receive(1));
  char ignored = 0;
  EXPECT_EQ(recv(silent.front().get(), &ignored, 1, 0), 0) << "the oldest is closed";
}

TEST_F(TransportTest, ACutLosesOneDirectionUntilTheHeal) {
  right->set_address(kLeft, left->address());
  faults->cut(kLeft, kRight);
  left->send(kRight, lease_message());
  left->send(kRight, feed_message());
  right->send(kLeft, lease_message());
  right->flush();
  ASSERT_TRUE(receive(1));
  faults->heal();
  left->send(kRight, feed_message(7));
  ASSERT_TRUE(receive(2));
  EXPECT_EQ(arrivals[0].from, kRight);
  EXPECT_EQ(arrivals[1].message.ByteSizeLong(), feed_message(7).ByteSizeLong());
}

TEST_F(TransportTest, DelaysAtBothEndsAddUp) {
  faults->degrade(kLeft, 20ms, 0ms, 0);
  faults->degrade(kRight, 30ms, 5ms, 0);
  const Instant sent = local_now();
  left->send(kRight, lease_message());
  ASSERT_TRUE(receive(1));
  EXPECT_GE(arrivals[0].time - sent, 50ms);
}

// It would have crossed a slow path while the server was paused, and be waiting at the wake.
TEST_F(TransportTest, AReminderIsDelayedBeforeItComesToItsSocket) {
  faults->degrade(kRight, 30ms, 0ms, 0);
  wire::Envelope reminder;
  reminder.mutable_lease()->mutable_reminder()->set_echo(1);
  right->set_address(kLeft, left->address());
  const Instant sent = local_now();
  right->send(kLeft, reminder);
  while (!left->has_reminders()) {
    ASSERT_LT(local_now(), sent + 20s);
    right->deliver_waiting();
    right->flush();
  }
  EXPECT_GE(local_now() - sent, 30ms);
  left->read_reminders();
  EXPECT_EQ(arrivals.size(), 1);
}

TEST(LinkFaults, LossesStack) {
  const auto faults = std::make_unique<LinkFaults>();
  faults->degrade(kLeft, 0ms, 0ms, 0.5);
  faults->degrade(kLeft, 0ms, 0ms, 0.5);
  std::mt19937_64 random(1);
  int crossed = 0;
  for (int i = 0; i < 10'000; ++i) crossed += faults->cross(kRight, kLeft, random).has_value();
  EXPECT_NEAR(crossed, 2500, 200);
  EXPECT_EQ(faults->cross(kRight, server_id(1), random), 0ms);
}

TEST_F(TransportTest, ABranchFollowsAChangeOfTheRegionsLevel) {
  EventLoop other_loop;
  const auto branch = right->open_branch(other_loop, [](Instant, NodeId, const wire::Envelope&) {}).value();
  right->set_stamper([](wire::Envelope& stamp) { stamp.set_level(2); });
  right->flush();
  branch->flush();
  EXPECT_EQ(branch->stamp().level(), 2);
}

}  // namespace
}  // namespace tidegate
