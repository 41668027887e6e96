#include "net/datagram_sender.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "net/datagram_batch.h"
#include "net/socket.h"
#include "support/own_network.h"

namespace tidegate {
namespace {

class DatagramSenderTest : public testing::Test {
 protected:
  std::vector<std::string> receive(std::size_t count) {
    std::vector<std::string> received;
    DatagramBatch batch(64, 100);
    pollfd readable{.fd = sink_.get(), .events = POLLIN};
    while (received.size() < count && poll(&readable, 1, 5000) == 1) {
      for (const std::string_view datagram : batch.read(sink_)) received.emplace_back(datagram);
    }
    return received;
  }

  Fd source_ = *bind_udp(*Endpoint::parse("127.0.0.1:0"));
  Fd sink_ = *bind_udp(*Endpoint::parse("127.0.0.1:0"));
  Endpoint to_ = Endpoint::of_socket(sink_.get());
};

TEST_F(DatagramSenderTest, ASmallBatchDoesNotOvertakeALargeOne) {
  DatagramSender sender(source_);
  for (int round = 0; round < 50; ++round) {
    std::vector<std::string> sent;
    for (const int batch : {70, 1, 25, 2}) {
      for (int i = 0; i < batch; ++i) sender.add(to_, sent.emplace_back(std::to_string(sent.size())));
      sender.flush();
    }
    ASSERT_EQ(receive(sent.size()), sent);
  }
  EXPECT_EQ(sender.take_lost(), 0);
}

TEST_F(DatagramSenderTest, CountsWhatTheKernelRefusesAndSendsTheRest) {
  DatagramSender sender(source_);
  sender.add(to_, std::string(70'000, 'x'));
  for (int i = 0; i < 30; ++i) sender.add(to_, "fits");
  sender.flush();
  EXPECT_EQ(receive(30).size(), 30);
  EXPECT_EQ(sender.take_lost(), 1);
}

TEST_F(DatagramSenderTest, DeadNeighboursCostALivePeerNothing) {
  const OwnNetwork network;
  if (!network) GTEST_SKIP() << OwnNetwork::kNeeds;
  for (const char* step : {"link set lo up", "link add near type veth peer name far", "link set near up",
                           "link set far up", "address add 192.0.2.1/24 dev near"}) {
    ASSERT_TRUE(network.ip(step));
  }
  source_ = *bind_udp(*Endpoint::parse("192.0.2.1:0"));
  sink_ = *bind_udp(*Endpoint::parse("192.0.2.1:0"));
  set_option(source_, SOL_SOCKET, SO_SNDBUF, 212'992);  // What the kernel's default limit grants.
  DatagramSender sender(source_);
  for (int round = 0; round < 100; ++round) {
    for (int dead = 100; dead < 164; ++dead)
      sender.add(*Endpoint::parse("192.0.2." + std::to_string(dead) + ":7400"), std::string(1000, 'x'));
    sender.add(Endpoint::of_socket(sink_.get()), "alive");
    sender.flush();
    ASSERT_EQ(receive(1).size(), 1) << "round " << round;
  }
}

}  // namespace
}  // namespace tidegate
