#include "daemon/relay/socket_backlog.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "daemon/relay/data_reader.h"
#include "policy/derived.h"

namespace tidegate {
namespace {

constexpr std::size_t kPacketBytes = 2304;
constexpr std::size_t kCapacity = std::size_t{8} << 20;

// A socket, and a thread that reads ten packets a millisecond.
class SocketBacklogTest : public testing::Test {
 protected:
  void offer(std::size_t packets) {
    for (; packets > 0 && queue_.size() * kPacketBytes < std::min(kCapacity, backlog_.limit()); --packets)
      queue_.push_back(now_);
  }

  void play(Duration span, std::size_t packets_each_ms) {
    read_ = shed_ = 0;
    oldest_ = 0s;
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      offer(packets_each_ms);
      Duration age{};
      for (int i = 0; i < 10 && !queue_.empty(); ++i, ++read_, queue_.pop_front())
        age = now_ - queue_.front();
      queue_.empty() ? backlog_.note_empty()
                     : backlog_.note_read(now_, age, queue_.size() * kPacketBytes, kCapacity);
      oldest_ = std::max(oldest_, age);
      shed_ += backlog_.sheds(age) ? 1 : 0;
    }
  }

  SocketBacklog backlog_;
  std::deque<Instant> queue_;
  Instant now_;
  int read_ = 0;
  int shed_ = 0;
  Duration oldest_{};
};

TEST_F(SocketBacklogTest, LeavesPacketsTimeForATokenAtTwiceTheThreadsSpeed) {
  play(1s, 20);
  EXPECT_LT(oldest_, tuning::kLongestHold);
  play(5s, 20);
  EXPECT_LE(oldest_, SocketBacklog::kLongestAge);
  EXPECT_EQ(read_, 50'000);
  EXPECT_GT(shed_, 0);
}

TEST_F(SocketBacklogTest, EndsWithTheLoad) {
  play(2s, 20);
  play(500ms, 5);
  EXPECT_EQ(backlog_.limit(), SIZE_MAX);
  play(1s, 5);
  EXPECT_EQ(shed_, 0);
}

TEST_F(SocketBacklogTest, LosesNothingToAStallThatItSoonMakesUpFor) {
  offer(500);
  now_ += 250ms;
  play(90ms, 2);
  EXPECT_EQ(shed_, 0);
  EXPECT_EQ(read_, 680);
}

TEST(SocketBacklog, ShedsYoungPacketsIfTheSocketIsAboutToOverflow) {
  SocketBacklog backlog;
  for (const Duration time : {0ms, 100ms}) backlog.note_read(Instant{time}, 1ms, kCapacity / 4, kCapacity);
  EXPECT_FALSE(backlog.sheds(1ms));
  backlog.note_read(Instant{101ms}, 3ms, kCapacity * 3 / 4, kCapacity);
  EXPECT_TRUE(backlog.sheds(3ms));
}

// A real socket with a backlog from many senders, which has lain there for 20 ms.
class LateReader : public testing::Test {
 protected:
  LateReader() {
    std::array<std::uint8_t, 70> packet{};
    packet[0] = packet[20] = 0x08;  // VXLAN, and IPv4 inside.
    packet[22] = 0x45;
    packet[25] = packet.size() - 22;
    const Endpoint to = Endpoint::of_socket(inlet_.get());
    std::this_thread::sleep_for(100ms);  // The kernel begins to date datagrams a moment after it is asked to.
    for (int i = 0; i < 200; ++i)
      sendto(open_socket(AF_INET, SOCK_DGRAM).get(), packet.data(), packet.size(), 0, to.data(), to.size());
    std::this_thread::sleep_for(20ms);
  }

  const std::vector<DataSocket> sockets_ =
      open_data_sockets({.data = "127.0.0.1:0", .next_hop = "127.0.0.1:9"}, PortUse::kExclusive).value();
  const Fd& inlet_ = sockets_[0].inlet;
  DataReader reader_{sockets_[0]};
};

TEST_F(LateReader, ReadsOneChunkAtATime) { EXPECT_EQ(reader_.read(1500), 64); }

TEST_F(LateReader, ShrinksItsSocketAndGivesItBackItsRoom) {
  const std::size_t capacity = receive_buffer_of(inlet_).capacity;
  reader_.read(1500);
  std::this_thread::sleep_for(SocketBacklog::kLongestAge);
  reader_.read(1500);
  EXPECT_LT(receive_buffer_of(inlet_).capacity, capacity / 2);
  while (reader_.was_full()) reader_.read(1500);
  EXPECT_EQ(receive_buffer_of(inlet_).capacity, capacity);
}

}  // namespace
}  // namespace tidegate
