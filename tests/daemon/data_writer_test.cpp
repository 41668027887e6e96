#include "daemon/relay/data_writer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "net/clock.h"
#include "net/datagram_batch.h"
#include "net/socket.h"
#include "packet/octets.h"

namespace tidegate {
namespace {

TEST(DataWriter, KeepsAnInnerFlowInOrderThroughAnyOutlets) {
  constexpr std::uint32_t kCount = 64;
  constexpr std::size_t kNumberAt = vxlan_payload_offset(Family::kIpv4);
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  std::vector<NextHop> hops;
  hops.push_back(NextHop::open(Endpoint::loopback(0), Endpoint::of_socket(sink.get()), 1 << 20).value());
  DataWriter writer(hops);
  DatagramBatch arrivals(kCount, 100);
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    std::vector<std::array<std::byte, kNumberAt + 4>> bytes(kCount);
    std::vector<Datagram> batch;
    for (std::uint32_t number = 0; number < kCount; ++number) {
      build_vxlan({Address::ipv4(1), Address::ipv4(2 + number % 5), 32}, bytes[number]);
      octets::write32(bytes[number], kNumberAt, number);
      batch.push_back({bytes[number], {.outlet = static_cast<std::uint8_t>(random() % (2 + round))}});
    }
    ASSERT_EQ(writer.send(batch, local_now() + 1h), kCount);
    std::map<std::uint32_t, std::uint32_t> seen;
    for (std::uint32_t left = kCount; left > 0;) {
      for (const std::string_view arrival : arrivals.read(sink)) {
        const std::uint32_t number = octets::read32(std::as_bytes(std::span(arrival)), kNumberAt);
        ASSERT_EQ(number / 5, seen[number % 5]++) << "in round " << round;
        --left;
      }
    }
  }
}

TEST(DataWriter, HeedsADeadGatewayAsSoonAsTheServerIsNotReady) {
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  std::vector<NextHop> hops;
  hops.push_back(NextHop::open(Endpoint::loopback(0), Endpoint::of_socket(sink.get()), 1 << 20).value());
  DataWriter writer(hops);
  for (const bool unanswered : {false, true, false}) {
    hops[0].signs().unanswered = unanswered;
    writer.follow_mtu();
    EXPECT_EQ(writer.has_route(0), !unanswered);
  }
}

TEST(DataWriter, SendsOfALateBatchOnlyWhatHasTimeOfItsOwn) {
  constexpr std::size_t kNumberAt = vxlan_payload_offset(Family::kIpv4);
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  std::vector<NextHop> hops;
  hops.push_back(NextHop::open(Endpoint::loopback(0), Endpoint::of_socket(sink.get()), 1 << 20).value());
  DataWriter writer(hops);
  std::vector<std::array<std::byte, kNumberAt + 4>> bytes(9);
  std::vector<Datagram> batch;
  for (std::uint32_t number = 0; number < bytes.size(); ++number) {
    build_vxlan({Address::ipv4(1), Address::ipv4(2), 32}, bytes[number]);
    octets::write32(bytes[number], kNumberAt, number);
    batch.push_back({bytes[number], {.traffic_class = static_cast<std::uint8_t>(number / 5 * 4)}});
  }
  const auto own_deadline = [&](const Datagram& late) {
    return std::array{kLongAgo, local_now() + 1h, local_now()}.at(octets::read32(late.bytes, kNumberAt) % 3);
  };
  EXPECT_EQ(writer.send(batch, local_now()), 0);
  ASSERT_EQ(writer.send(batch, local_now(), own_deadline), 3);
  std::vector<std::uint32_t> unsent;
  for (const Datagram& datagram : writer.unsent())
    unsent.push_back(octets::read32(datagram.bytes, kNumberAt));
  EXPECT_EQ(unsent, (std::vector<std::uint32_t>{0, 2, 3, 5, 6, 8}));
  DatagramBatch arrivals(bytes.size(), 100);
  std::vector<std::uint32_t> numbers;
  while (numbers.size() < 3) {
    for (const std::string_view arrival : arrivals.read(sink))
      numbers.push_back(octets::read32(std::as_bytes(std::span(arrival)), kNumberAt));
  }
  EXPECT_EQ(numbers, (std::vector<std::uint32_t>{1, 4, 7}));
  EXPECT_EQ(writer.send(batch, local_now() + 1h, own_deadline), bytes.size());
}

TEST(DataWriter, NamesTheDatagramThatTheKernelRefused) {
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  std::vector<NextHop> hops;
  hops.push_back(NextHop::open(Endpoint::loopback(0), Endpoint::of_socket(sink.get()), 1 << 20).value());
  DataWriter writer(hops);
  std::vector<std::byte> small(100);
  std::vector<std::byte> too_long(70'000);
  EXPECT_EQ(writer.send(std::vector<Datagram>{{small}, {too_long}, {small}}, local_now() + 1h), 2);
  ASSERT_EQ(writer.unsent().size(), 1);
  EXPECT_EQ(writer.unsent()[0].bytes.size(), too_long.size());
}

// A stamp that finds the socket's buffer full is lost, and its datagram would not be billed.
TEST(DataWriter, ConfirmsAWholeBatchThoughItsBuffersAreSmall) {
  constexpr int kCommonLimit = 212'992;  // Of net.core.rmem_max.
  const Fd sink = bind_udp(Endpoint::loopback(0)).value();
  std::vector<NextHop> hops;
  hops.push_back(NextHop::open(Endpoint::loopback(0), Endpoint::of_socket(sink.get()), kCommonLimit).value());
  for (const std::size_t size : {100, 1400, 9000, 60'000}) {
    DataWriter writer(hops);
    std::vector<std::byte> bytes(size);
    EXPECT_EQ(writer.send(std::vector(250, Datagram{bytes}), local_now() + 1h), 250);
    EXPECT_EQ(writer.unconfirmed().size(), 0) << size << " bytes each";
  }
}

}  // namespace
}  // namespace tidegate
