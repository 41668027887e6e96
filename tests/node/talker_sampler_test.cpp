#include "node/talker_sampler.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace tidegate {
namespace {

constexpr Address kFirst = Address::ipv4(1);
constexpr Address kSecond = Address::ipv6(2, 3);

struct Stream {
  GroupId group = kNoGroup;
  Address address;
  std::uint32_t length = 0;
  int packets = 0;  // In each millisecond.
  Verdict verdict = Verdict::kForward;
};

class TalkerSamplerTest : public testing::Test {
 protected:
  void run(Duration span, const std::vector<Stream>& streams) {
    std::vector<PacketHeader> packets;
    std::vector<Charge> charges;
    std::vector<Decision> decisions;
    for (const Stream& stream : streams) {
      packets.insert(packets.end(), stream.packets, {.destination = stream.address, .length = stream.length});
      charges.insert(charges.end(), stream.packets, {.destination = stream.group, .length = stream.length});
      decisions.insert(decisions.end(), stream.packets, {stream.verdict});
    }
    for (const Instant end = now + span; now < end; now += 1ms) {
      sampler->admit(now, packets, charges, decisions);
      if (now.time_since_epoch() % 1s == 0s) sampler->drain(talks);
    }
    sampler->drain(talks);
  }

  [[nodiscard]] double bytes(GroupId group, const Address& address, bool passed = true) const {
    double sum = 0;
    for (const Talk& talk : talks) {
      if (talk.cap == cap_id(group, Direction::kIngress) && talk.address == address && talk.passed == passed)
        sum += talk.bytes;
    }
    return sum;
  }

  Instant now;
  std::unique_ptr<TalkerSampler> sampler = std::make_unique<TalkerSampler>(now, 1);
  std::vector<Talk> talks;
};

TEST_F(TalkerSamplerTest, Measures10MbpsBeside400GbpsWithFewSamples) {
  run(3s, {{1, kFirst, 9000, 5000},
           {1, kSecond, 5000, 1000, Verdict::kDrop},
           {2, kFirst, 1000, 1},
           {2, kSecond, 50, 5}});
  EXPECT_NEAR(bytes(1, kFirst) / 135e9, 1, 0.05);
  EXPECT_NEAR(bytes(1, kSecond, false) / 15e9, 1, 0.15);
  EXPECT_NEAR(bytes(2, kFirst) / 3e6, 1, 0.05);
  EXPECT_NEAR(bytes(2, kSecond) / 750e3, 1, 0.1);
  EXPECT_LT(talks.size(), 4 * TalkerSampler::kSamplesPerSecond);
}

TEST_F(TalkerSamplerTest, SharesItsSamplesAmongManyCaps) {
  std::vector<Stream> streams;
  for (GroupId group = 1; group <= 3000; ++group) streams.push_back({group, kFirst, 1000, 1});
  run(2s, streams);
  talks.clear();
  run(2s, streams);
  EXPECT_LT(talks.size(), 3 * TalkerSampler::kSamplesPerSecond);
  double sum = 0;
  for (const Talk& talk : talks) sum += talk.bytes;
  EXPECT_NEAR(sum / 6e9, 1, 0.03);
}

TEST_F(TalkerSamplerTest, SeesATrickleAgainSoonAfterAFlood) {
  run(1s, {{1, kFirst, 9000, 5000}});
  run(2s, {{1, kSecond, 1250, 1}});
  talks.clear();
  run(1s, {{1, kSecond, 1250, 1}, {kNoGroup, kFirst, 1250, 1}});
  EXPECT_NEAR(bytes(1, kSecond) / 1.25e6, 1, 0.1);
  EXPECT_EQ(bytes(kNoGroup, kFirst), 0);
}

TEST_F(TalkerSamplerTest, AHeldPacketCountsOnceAtBothEndsWithItsFinalVerdict) {
  const std::vector<PacketHeader> packets(2, {kFirst, kSecond, 1000});
  const std::vector<Charge> charges(2, {1, 2, 1000});
  sampler->admit(now, packets, charges,
                 std::vector<Decision>{{Verdict::kHold, 0}, {Verdict::kHold, kMaxHeldPackets - 1}});
  sampler->drain(talks);
  EXPECT_TRUE(talks.empty());
  sampler->release(
      std::vector<Decision>{{Verdict::kMark, kMaxHeldPackets - 1}, {Verdict::kDrop, 0}, {Verdict::kDrop, 0}});
  sampler->drain(talks);
  ASSERT_EQ(talks.size(), 4);
  EXPECT_EQ(talks[1].cap, cap_id(1, Direction::kEgress));
  EXPECT_EQ(talks[1].address, kFirst);
  EXPECT_EQ(bytes(2, kSecond, true), 1000);
  EXPECT_EQ(bytes(2, kSecond, false), 1000);
}

TEST_F(TalkerSamplerTest, AnotherThreadDrainsIt) {
  std::atomic<bool> done = false;
  const std::jthread worker([&] {
    const PacketHeader packet{kFirst, kSecond, 1000};
    const Charge charge{kNoGroup, 1, 1000};
    const Decision decision{Verdict::kForward};
    for (int sent = 0; sent < 1000; ++sent) sampler->admit(now, {&packet, 1}, {&charge, 1}, {&decision, 1});
    done = true;
  });
  while (!done) sampler->drain(talks);
  sampler->drain(talks);
  EXPECT_EQ(bytes(1, kSecond), 1'000'000);
}

}  // namespace
}  // namespace tidegate
