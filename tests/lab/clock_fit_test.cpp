#include "lab/clock_fit.h"

#include <gtest/gtest.h>

#include <functional>

#include "scenario/random.h"

namespace tidegate::lab {
namespace {

using LabTime = std::function<Duration(Duration)>;

// From 1 s before a run of 20 s until 1 s after. Each way takes its least time, and up to 5 ms more.
std::vector<ClockExchange> exchanges_with(const LabTime& lab, Duration there, Duration back) {
  scenario::Random random(1);
  std::vector<ClockExchange> exchanges;
  for (Duration asked = -1s; asked < 21s; asked += 20ms) {
    const Duration read = asked + there + micros(random.below(5000));
    exchanges.push_back({asked, lab(read), read + back + micros(random.below(5000))});
  }
  return exchanges;
}

Duration true_error(const ClockFit& fit, const LabTime& lab) {
  Duration worst{};
  for (Duration at{}; at <= 20s; at += 10ms)
    worst = std::max(worst, std::chrono::abs(fit.on_lab_clock(at) - lab(at)));
  return worst;
}

TEST(ClockFit, BoundsItsErrorOnLopsidedPathsAndADriftingClock) {
  const LabTime lab = [](Duration at) { return at + 30ms + at / 5000; };
  for (const Duration there : {Duration{0ms}, Duration{1ms}, Duration{2ms}}) {
    const ClockFit fit = fit_clock(exchanges_with(lab, there, 2ms - there), 0s, 20s).value();
    EXPECT_NEAR(fit.drift, 200e-6, 30e-6);
    EXPECT_LE(true_error(fit, lab), fit.error);
    EXPECT_LT(fit.error, 1500us);
  }
}

TEST(ClockFit, OwnsUpToAClockThatJumps) {
  const LabTime lab = [](Duration at) { return at < 10'300ms ? at : at + 40ms; };
  const ClockFit fit = fit_clock(exchanges_with(lab, 1ms, 1ms), 0s, 20s).value();
  EXPECT_GT(fit.error, 15ms);
}

TEST(ClockFit, BridgesAPartitionButNeedsBothEndsOfTheRun) {
  const LabTime lab = [](Duration at) { return at - 7ms - at / 10'000; };
  std::vector<ClockExchange> exchanges = exchanges_with(lab, 1ms, 1ms);
  std::erase_if(exchanges,
                [](const ClockExchange& exchange) { return exchange.asked > 5s && exchange.asked < 15s; });
  const ClockFit fit = fit_clock(exchanges, 0s, 20s).value();
  EXPECT_LE(true_error(fit, lab), fit.error);
  EXPECT_FALSE(fit_clock(exchanges, -2s, 20s));
  EXPECT_FALSE(fit_clock(exchanges, 0s, 22s));
  EXPECT_FALSE(fit_clock({}, 0s, 20s));
}

TEST(ClockFit, MovesTheTimesOfRecordsAndKeepsTheirFates) {
  using audit::PacketRecord;
  std::vector<PacketRecord> packets = {
      {100, 1100}, {2000, PacketRecord::kNotReceived}, {3000, PacketRecord::kLostByHarness}};
  ClockFit{.offset = -500us}.correct(packets);
  EXPECT_TRUE(packets ==
              (std::vector<PacketRecord>{
                  {0, 600}, {1500, PacketRecord::kNotReceived}, {2500, PacketRecord::kLostByHarness}}));
}

}  // namespace
}  // namespace tidegate::lab
