// A small full cap is decided where its packets are read, as far as that is worth it.
#include <gtest/gtest.h>

#include <random>

#include "node/worker_plane.h"

namespace tidegate::worker_test {
namespace {

constexpr double kSliceBytes = 1.4e6;  // A second.
constexpr std::uint32_t kBusy = 1;     // These are hosts.
constexpr std::uint32_t kQuiet = 2;

class SmallFullCap : public testing::Test {
 protected:
  SmallFullCap() {
    const Rate cap{static_cast<std::uint64_t>(8 * kSliceBytes / to_fraction(kEven))};
    server_.gates().set_limits(server_.now, 1, {.caps = {cap, cap}, .serial = 1});
  }

  void make_full(double load) {
    load_ = load;
    server_.make_full({.chance = static_cast<float>(tuning::kFairPart / load),
                       .fair_rate = static_cast<float>(0.95 * kSliceBytes),
                       .full = true});
  }

  // Enough packets of another group that the control thread has a backlog.
  void press() {
    server_.gates().set_limits(server_.now, 4, {.caps = {Rate{1'000'000}, kCap}, .serial = 4});
    Plane(server_.coordinator.worker(1))
        .batch([&] { return server_.now; }, std::vector(5000, packet_to(4, 64)));
  }

  // The busy host gets mixed lengths at random times, and the quiet one a packet every 20 ms.
  void play(Duration span, std::uint32_t quiet_length = 1000) {
    constexpr std::array<std::uint32_t, 12> kLengths = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};
    constexpr Duration kStep = 200us;
    std::poisson_distribution<std::size_t> count(load_ * kSliceBytes * to_seconds(kStep) / 354.3);
    plane_.holds = plane_.offered = 0;
    plane_.passed_bytes = {};
    for (Duration time{}; time < span; time += kStep, server_.now += kStep) {
      std::vector<PacketHeader> packets(count(random_));
      for (PacketHeader& packet : packets)
        packet = packet_to(1, kLengths[random_() % kLengths.size()], kBusy);
      if (time % 20ms == 0s) packets.emplace_back(packet_to(1, quiet_length, kQuiet)).tcp_flow = quiet_flow_;
      plane_.batch([&] { return server_.now; }, packets);
      server_.control();
    }
    use_ = static_cast<double>(plane_.passed_bytes[kBusy] + plane_.passed_bytes[kQuiet]) /
           (kSliceBytes * to_seconds(span));
  }

  [[nodiscard]] double held_part() const {
    return static_cast<double>(plane_.holds) / static_cast<double>(plane_.offered);
  }

  Server server_{2};
  Plane plane_{server_.coordinator.worker(0)};
  std::mt19937_64 random_{1};
  TcpFlow quiet_flow_ = kNotTcp;
  double load_ = 0;
  double use_ = 0;  // Of the slice.
};

TEST_F(SmallFullCap, KeepsItsQueueOnAServerThatIsNotStrained) {
  make_full(1.25);
  play(2s);
  play(1s);
  EXPECT_EQ(held_part(), 1);
  EXPECT_GT(use_, 0.99);
}

TEST_F(SmallFullCap, HoldsNoPacketWhileTheServerIsStrainedAndSparesAQuietAddress) {
  make_full(1.25);
  play(2s);
  press();
  play(500ms);
  play(1s);
  EXPECT_EQ(plane_.holds, 0);
  EXPECT_GT(use_, 0.97);
  EXPECT_EQ(plane_.passed_bytes[kQuiet], 50'000);
  play(1s);
  play(1s);
  EXPECT_EQ(held_part(), 1) << "the strain has ended";
}

TEST_F(SmallFullCap, KeepsItsQueueOnAStrainedServerWhileItHasAnyTcp) {
  make_full(3);
  quiet_flow_ = kSomeTcpFlow;
  play(2s);
  for (int i = 0; i < 7; ++i) {
    press();
    play(1s, 1500);
    EXPECT_GT(held_part(), 0.5) << "second " << i;
  }
}

TEST_F(SmallFullCap, GetsItsQueueBackForPacketsThatItsLaneIsTooShallowFor) {
  make_full(3);
  play(2s);
  press();
  play(500ms);
  play(200ms, 9000);
  play(1s, 9000);
  EXPECT_GE(plane_.passed_bytes[kQuiet], 0.9 * 50 * 9000);
}

TEST_F(SmallFullCap, HoldsLittleOfAFloodAndStillKnowsItsSize) {
  server_.gates().set_limits(server_.now, 1, {.caps = {Rate{8'000'000}, kCap}, .serial = 1});
  constexpr double kThinSlice = 250'000;
  load_ = 200 * kThinSlice / kSliceBytes;
  server_.make_full({.chance = 0.0035F, .fair_rate = 200'000, .full = true});
  play(2s);
  std::ignore = server_.usage_of(kIn);
  play(1s, 200);
  EXPECT_LT(held_part(), 0.1);
  EXPECT_GT(use_ * kSliceBytes, 0.97 * kThinSlice);
  EXPECT_EQ(plane_.passed_bytes[kQuiet], 50 * 200);
  EXPECT_NEAR(server_.gates().find(kIn)->demand.rate() / kThinSlice, 200, 20);
  EXPECT_NEAR(static_cast<double>(server_.usage_of(kIn).offered_bytes) / kThinSlice, 200, 4);
}

TEST(FullLane, DoesNotIdleForTheBacklogOfTheSlowLaneBeforeIt) {
  Server server(1);
  server.gates().set_limits(server.now, 1, {.caps = {Rate{1'600'000'000}, kCap}, .serial = 1});
  std::ignore = server.gates().grant(server.now, kIn, kWholeCap / 800, server.now, false);
  Plane plane(server.coordinator.worker(0));
  const auto play = [&](Duration span, const std::vector<PacketHeader>& packets) {
    for (const Instant end = server.now + span; server.now < end; server.now += 100us) {
      plane.batch([&] { return server.now; }, packets);
      server.control();
    }
  };
  play(100us, {packet_to(1, 64)});
  play(2s, {});
  ASSERT_TRUE(server.gates().find(kIn)->allowance.is_lent_slowly());
  play(100us, std::vector(90, packet_to(1, 500)));
  server.make_full({.chance = 0.6F, .full = true});
  play(300ms, std::vector(15, packet_to(1, 500)));
  EXPECT_GT(static_cast<double>(plane.passed_bytes[1]), 0.95 * 0.3 * 50e6);
  EXPECT_TRUE(server.gates().find(kIn)->allowance.is_lent());
}

}  // namespace
}  // namespace tidegate::worker_test
