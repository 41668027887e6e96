#include "net/datagram_batch.h"

#include <gtest/gtest.h>

#include "net/socket.h"

namespace tidegate {
namespace {

// Only new kernels give a UDP socket such datagrams.
TEST(DatagramBatch, ReadsDatagramsOfOver64KilobytesWhole) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd source(ends[0]);
  const Fd sink(ends[1]);
  enlarge_buffers(source, 1 << 20);
  std::vector<std::string> sent;
  for (const int size : {70'000, 10, 80'000, 80'001}) {
    std::string& datagram = sent.emplace_back(size, '\0');
    for (int i = 0; i < size; ++i) datagram[i] = static_cast<char>((size + i) % 251);
    ASSERT_EQ(send(source.get(), datagram.data(), size, 0), size);
  }
  sent.back().clear();
  DatagramBatch batch(8, 80'000);
  EXPECT_TRUE(std::ranges::equal(batch.read(sink), sent));
}

}  // namespace
}  // namespace tidegate
