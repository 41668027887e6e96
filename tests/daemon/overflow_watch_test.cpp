#include "daemon/relay/overflow_watch.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>

#include "net/datagram_batch.h"

namespace tidegate {
namespace {

class OverflowWatchTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    auto opened =
        open_data_sockets({.data = GetParam() + ":0", .next_hop = GetParam() + ":9"}, PortUse::kExclusive);
    if (!opened.ok()) GTEST_SKIP() << opened.status();
    sockets = *std::move(opened);
    address = Endpoint::of_socket(sockets[0].inlet.get());
    watch = OverflowWatch(sockets);
    watch.hand_in(counters);
  }

  std::size_t read_all() {
    DatagramBatch batch(64, 2000);
    std::size_t count = 0;
    while (const std::size_t more = batch.read(sockets[0].inlet).size()) count += more;
    return count;
  }

  std::vector<DataSocket> sockets;
  Endpoint address;
  OverflowWatch watch{sockets};
  PacketCounters counters;
};

TEST_P(OverflowWatchTest, CountsWhatDidNotFitBeforeAnythingIsRead) {
  constexpr std::size_t kSent = 10'000;
  const Fd sender = open_socket(address.family(), SOCK_DGRAM);
  const std::string payload(1400, 'x');
  for (std::size_t i = 0; i < kSent; ++i)
    sendto(sender.get(), payload.data(), payload.size(), 0, address.data(), address.size());
  watch.hand_in(counters);
  EXPECT_GT(counters.overflowed.get(), 0);
  EXPECT_EQ(counters.overflowed.get() + read_all(), kSent);
  EXPECT_EQ(counters.malformed.get(), 0);
}

// Other sockets of the namespace may overflow at any time, so only some drops are sure to be told apart.
TEST_P(OverflowWatchTest, TakesAWrongChecksumForMalformed) {
  const Fd sender(socket(address.family(), SOCK_RAW | SOCK_CLOEXEC, IPPROTO_UDP));
  if (sender.get() < 0) GTEST_SKIP() << "a raw socket needs CAP_NET_RAW";
  struct {
    udphdr header{};
    std::array<char, 1000> payload{};
  } datagram;
  datagram.header.dest = htons(address.port());
  datagram.header.len = htons(sizeof datagram);
  datagram.header.check = 1;
  const Endpoint host = Endpoint::parse(GetParam() + ":0").value();
  constexpr std::size_t kSent = 200;
  for (std::size_t i = 0; i < kSent; ++i) {
    ASSERT_GT(sendto(sender.get(), &datagram, sizeof datagram, 0, host.data(), host.size()), 0);
    ASSERT_EQ(read_all(), 0);
    watch.hand_in(counters);
  }
  EXPECT_GT(counters.malformed.get(), 0);
  EXPECT_EQ(counters.malformed.get() + counters.overflowed.get(), kSent);
}

INSTANTIATE_TEST_SUITE_P(Families, OverflowWatchTest, testing::Values("127.0.0.1", "[::1]"));

}  // namespace
}  // namespace tidegate
