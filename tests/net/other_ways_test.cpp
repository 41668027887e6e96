// Transports whose peer has moved, or takes no connection.
#include "net/two_transports.h"

namespace tidegate {
namespace {

using testing::ElementsAre;

// The roster has `left` at an address that it has moved from.
class MovedNode : public TransportTest {
 protected:
  MovedNode() {
    right->set_address(kLeft, Endpoint::of_socket(old_place.get()));
    right->check_addresses();
  }

  void check_addresses() {
    const std::uint64_t before = right->counters().messages_received;
    right->check_addresses();
    right->flush();
    EXPECT_TRUE(run_until([&] { return right->counters().messages_received > before; }));
  }

  bool reaches(Transport& from, NodeId to, const Transport& place) {
    const std::uint64_t before = place.counters().messages_received;
    from.send(to, lease_message());
    from.flush();
    return run_until([&] { return place.counters().messages_received > before; });
  }

  Fd old_place = bind_udp(Endpoint::loopback(0)).value();
};

TEST_F(MovedNode, IsNotLostToADatagramThatIsRepeatedFromItsOldAddress) {
  right->suggest_address(kLeft, left->address());
  ASSERT_TRUE(reaches(*left, kRight, *right));
  const std::string old = seal_frame(key_of('k'), kLeft, kRight, lease_message());
  sendto(old_place.get(), old.data(), old.size(), 0, right->address().data(), right->address().size());
  ASSERT_TRUE(receive(2));
  EXPECT_TRUE(reaches(*right, kLeft, *left));
}

TEST_F(MovedNode, GivesWayToAProcessThatAnswersAtTheRostersAddress) {
  const std::unique_ptr<Transport> successor = open(kLeft);
  successor->set_address(kRight, right->address());
  right->set_address(kLeft, successor->address());
  right->suggest_address(kLeft, left->address());
  ASSERT_TRUE(reaches(*left, kRight, *right));
  ASSERT_TRUE(reaches(*successor, kRight, *right));
  check_addresses();
  EXPECT_TRUE(reaches(*right, kLeft, *successor));
}

TEST_F(MovedNode, IsFollowedToTheOtherFamily) {
  const Endpoint ipv6 = Endpoint::parse("[::1]:1").value().with_port(0);
  if (!bind_udp(ipv6).ok()) GTEST_SKIP() << "this machine has no IPv6";
  left = open(kLeft, ipv6);
  left->set_address(kRight, right->address());
  right->suggest_address(kLeft, left->address());
  check_addresses();
  EXPECT_THAT(right->take_moves(), ElementsAre(std::pair(kLeft, left->address())));
}

TEST_F(MovedNode, IsFoundByAnAllocatorWhoseFileLacksItIfAnotherHasFoundIt) {
  const std::unique_ptr<Transport> newcomer = open(allocator_id(1));
  newcomer->set_address(kLeft, Endpoint::of_socket(old_place.get()));
  newcomer->set_address(kRight, right->address());
  for (Transport* const other : {left.get(), right.get()})
    other->set_address(allocator_id(1), newcomer->address());
  const std::unique_ptr<Transport> next_place = open(kLeft);
  newcomer->suggest_address(kLeft, next_place->address());
  const auto speak_and_ask = [&] {
    for (int turn = 0; turn < 10; ++turn) {
      ASSERT_TRUE(reaches(*left, allocator_id(1), *newcomer));
      newcomer->check_addresses({kRight});
      ASSERT_TRUE(reaches(*newcomer, kRight, *right));
      ASSERT_TRUE(reaches(*right, allocator_id(1), *newcomer));
    }
    ASSERT_TRUE(reaches(*left, allocator_id(1), *newcomer));
  };
  speak_and_ask();
  EXPECT_THAT(newcomer->take_moves(), ElementsAre()) << "it may be a process that was replaced";
  right->suggest_address(kLeft, left->address());
  ASSERT_TRUE(reaches(*left, kRight, *right));
  speak_and_ask();
  EXPECT_THAT(newcomer->take_moves(), ElementsAre(std::pair(kLeft, left->address())));

  next_place->set_address(allocator_id(1), newcomer->address());
  ASSERT_TRUE(reaches(*next_place, allocator_id(1), *newcomer));
  EXPECT_THAT(newcomer->take_moves(), ElementsAre(std::pair(kLeft, next_place->address())));
}

TEST_F(TransportTest, AStreamThatHasStalledIsStillFailingOnceItsConnectionIsGone) {
  EventLoop own_loop;
  Sessions sessions(kLeft, key_of('k'));
  StreamSender sender(own_loop, sessions);
  const auto turn = [&] {
    sender.flush();
    own_loop.run_once(local_now() + 1ms);
  };
  ASSERT_TRUE(run_until([&] {
    sender.queue(kRight, right->address(), feed_message().SerializeAsString());
    turn();
    return !arrivals.empty();
  }));
  sender.queue(kRight, right->address(), std::string(std::size_t{15} << 20U, 'x'));  // Nobody reads it.
  for (const Instant end = local_now() + 3s; local_now() < end;) turn();
  for (const Instant end = local_now() + 10s; local_now() < end && !sender.is_failing(kRight);) turn();
  EXPECT_TRUE(sender.is_failing(kRight));
}

// Neither end listens for connections.
class WithoutTcp : public TransportTest {
 protected:
  WithoutTcp() {
    left = open_for_datagrams(kLeft);
    right = open_for_datagrams(kRight);
    right->set_address(kLeft, left->address());
  }

  std::unique_ptr<Transport> open_for_datagrams(NodeId self) {
    const auto receiver = [this](Instant now, NodeId from, const wire::Envelope& message) {
      if (from == kLeft) return right->send(kLeft, answer);
      if (message.has_feed()) arrivals.push_back({now, from, message});
    };
    while (true) {
      const Fd& held = closed_ports.emplace_back(open_socket(AF_INET, SOCK_STREAM));
      const Endpoint any = Endpoint::loopback(0);
      EXPECT_EQ(bind(held.get(), any.data(), any.size()), 0);
      const Endpoint place = Endpoint::of_socket(held.get());
      if (absl::StatusOr<Fd> socket = bind_udp(place); socket.ok()) {
        return std::make_unique<Transport>(
            loop, TransportOptions{self, place, key_of('k')}, receiver,
            Transport::Sockets{ControlSockets{.datagrams = *std::move(socket)}});
      }
    }
  }

  bool fetch(Duration patience = 20s) {
    wire::Envelope request;
    request.mutable_feed()->mutable_chunk_request();
    const Instant end = local_now() + patience;
    run_until([&] {
      left->send(kRight, request);
      right->send(kLeft, lease_message());
      right->flush();
      return !arrivals.empty() || local_now() > end;
    });
    return !arrivals.empty() && arrivals[0].message.feed().ByteSizeLong() == answer.feed().ByteSizeLong();
  }

  std::vector<Fd> closed_ports;
  wire::Envelope answer = feed_message(300'000);
};

TEST_F(WithoutTcp, TheFeedGoesByDatagram) {
  left->set_address(kRight, right->address());
  EXPECT_TRUE(fetch());
}

TEST_F(WithoutTcp, AnAllocatorThatTheTableLacksIsAskedWhereItSpeaksFrom) {
  answer = feed_message(100);
  EXPECT_TRUE(fetch());
}

TEST_F(WithoutTcp, SoIsOneThatHasAnothersName) {
  const std::unique_ptr<Transport> other = open_for_datagrams(allocator_id(7));
  left->set_address(kRight, other->address());
  answer = feed_message(100);
  EXPECT_TRUE(fetch());
}

TEST(RecalledNode, IsAlsoAskedAtTheRostersAddress) {
  const Endpoint home = Endpoint::loopback(1);
  const Endpoint away = Endpoint::parse("[::1]:1").value();
  Routes routes;
  routes.list(kLeft, home);
  routes.recall(kLeft, away);
  routes.hear(Instant{}, kLeft, away);
  EXPECT_THAT(routes.doubts(Instant{}), ElementsAre(std::pair(kLeft, home)));
  routes.hear(Instant{}, kLeft, home);
  EXPECT_TRUE(routes.doubts(Instant{}).empty());
}

}  // namespace
}  // namespace tidegate
