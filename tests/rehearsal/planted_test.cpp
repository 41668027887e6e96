// The generator, the counter and the audit together, on policers with planted faults and a clock of their
// own.
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "audit/audit.h"
#include "rehearsal/loads.h"
#include "rehearsal/player.h"
#include "scenario/script.h"

namespace tidegate::rehearsal {
namespace {

using audit::Promise;
using scenario::mbps;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kStart = 1s;
constexpr double kCapBytes = 1.25e8;

struct Plant {
  std::function<double(Duration)> share = [](Duration) { return 0.5; };  // Of the first cap, on each server.
  Duration hold{};
  Duration cost{};  // For each packet.
  bool sends = true;
};

class PlantedPolicer final : public DataPlane {
 public:
  explicit PlantedPolicer(const Plant& plant) : plant_(plant) {}

  Duration now() override { return now_; }
  void sleep(Duration longest) override { now_ += std::min<Duration>(longest, 100us); }
  bool may_send() override { return plant_.sends; }
  void sent() override {}

  std::span<const tidegate_decision> release() override {
    released_.clear();
    for (; !held_.empty() && held_.front().first <= now_; held_.pop_front())
      released_.push_back({TIDEGATE_FORWARD, held_.front().second});
    return released_;
  }

  void admit(std::span<const tidegate_packet> packets, std::span<tidegate_decision> decisions) override {
    now_ += plant_.cost * packets.size();
    const double rate = kCapBytes * plant_.share(now_ - kStart);
    tokens_ = std::min(0.002 * rate, tokens_ + rate * to_seconds(now_ - std::exchange(filled_, now_)));
    for (std::size_t i = 0; i < packets.size(); ++i) {
      decisions[i] = {tokens_ < packets[i].length ? TIDEGATE_DROP
                      : plant_.hold > 0s          ? TIDEGATE_HOLD
                                                  : TIDEGATE_FORWARD};
      if (decisions[i].verdict != TIDEGATE_DROP) tokens_ -= packets[i].length;
      if (decisions[i].verdict != TIDEGATE_HOLD) continue;
      decisions[i].ticket = tickets_++ % TIDEGATE_MAX_TICKETS;
      held_.emplace_back(now_ + plant_.hold, decisions[i].ticket);
    }
  }

 private:
  const Plant& plant_;
  Duration now_ = kStart;
  Duration filled_{};
  double tokens_ = 0;
  std::uint32_t tickets_ = 0;
  std::deque<std::pair<Duration, std::uint32_t>> held_;
  std::vector<tidegate_decision> released_;
};

// A cap of 1 Gbps that is offered 2 on two of four servers.
class Planted : public testing::Test {
 protected:
  Planted() {
    script_.offer(script_.add_group("acme", mbps(1000)), {.end = 6s,
                                                          .rate = mbps(2000),
                                                          .bytes = 1250,
                                                          .pacing = scenario::Pacing::kPoisson,
                                                          .servers = {0, 1}});
  }

  std::set<Promise> broken(const Plant& plant) {
    std::vector<audit::PacketCount> counts;
    skipped_ = 0;
    const std::vector<ServerLoad> loads = share_out(scenario_).value();
    for (const ServerLoad& load : loads) {
      const Board board = Board::create(load).value();
      board.notes().start = kStart.count();
      PlantedPolicer policer(plant);
      play(load, board, policer);
      EXPECT_FALSE(board.notes().overflowed);
      std::ranges::copy(board.counts(), std::back_inserter(counts));
      skipped_ += static_cast<double>(board.notes().skipped_packets);
    }
    report_ = audit_counts(scenario_, history_, counts);
    std::set<Promise> promises;
    for (const audit::Breach& breach : report_.breaches) promises.insert(breach.promise);
    return promises;
  }

  static Plant stepping(Duration at, double share) {
    return {[=](Duration now) { return now < at ? 0.5 : share; }};
  }

  scenario::Scenario scenario_{.servers = 4, .allocators = 3, .duration = 6s, .seed = 1};
  scenario::Script script_{scenario_, "test"};
  audit::History history_;
  audit::Report report_;
  double skipped_ = 0;
};

TEST_F(Planted, AnHonestPolicerHoldsEveryPromise) {
  EXPECT_THAT(broken({}), IsEmpty());
  EXPECT_NEAR(static_cast<double>(report_.totals.sent), 1.2e6, 5e3);
  EXPECT_EQ(report_.totals.sent_bytes, report_.totals.sent * 1250);
  EXPECT_NEAR(report_.worst_strict_window.value, 1, 0.003);
  EXPECT_NEAR(report_.floor.value_or(audit::Finding{}).value, 1, 0.003);
  EXPECT_EQ(report_.delays.by_class[audit::kAllPackets].count, report_.totals.received);
  EXPECT_EQ(report_.delays.by_class[audit::kAllPackets].max, 0s);
  EXPECT_EQ(skipped_, 0);
}

TEST_F(Planted, ALeakOfTwentyMillisecondsBreaksTheStrictCap) {
  EXPECT_THAT(broken({[](Duration now) { return now > 2345ms && now < 2365ms ? 1 : 0.5; }}),
              ElementsAre(Promise::kStrictCap));
  EXPECT_NEAR(report_.worst_strict_window.value, 1.02, 0.003);
}

TEST_F(Planted, AnExcessThatLastsBreaksTheLooseCap) {
  scenario_.groups[0].limits.mode = Mode::kLoose;
  EXPECT_THAT(broken(stepping(4s, 0.6)), IsEmpty());
  EXPECT_THAT(broken(stepping(1s, 0.6)), ElementsAre(Promise::kLooseExcess));
}

TEST_F(Planted, TooLittleBreaksTheFloor) {
  EXPECT_THAT(broken(stepping(3s, 0.44)), ElementsAre(Promise::kFloor));
}

TEST_F(Planted, ACutOffServerMayKeepOnlyItsEvenShare) {
  script_.fault(2s, "partition", "s0-1", "a0-2");
  history_.faults = {{2s,
                      2s,
                      {scenario::FaultAction::kPartition,
                       {server_id(0), server_id(1)},
                       {allocator_id(0), allocator_id(1), allocator_id(2)}}}};
  EXPECT_THAT(broken(stepping(2300ms, 0.248)), IsEmpty());
  ASSERT_EQ(report_.unleased.size(), 2);
  EXPECT_NEAR(report_.unleased[0].mean_share, 0.99, 0.005);
  EXPECT_THAT(broken(stepping(2300ms, 0.252)), ElementsAre(Promise::kSafeShare));
}

TEST_F(Planted, AnIgnoredChangeIsFound) {
  script_.change(1s, {.caps = {mbps(500), std::nullopt}});
  history_.changes = {{0, 1s, 1010ms}};
  EXPECT_THAT(broken(stepping(1100ms, 0.25)), IsEmpty());
  EXPECT_THAT(broken({}), testing::Contains(Promise::kChanges));
}

// The ideal policer takes a part of a count, or its own error would be larger than what is looked for. It
// starts with 10 ms in its bucket, and the planted ones with 2.
TEST_F(Planted, AShortfallOfAThousandthIsMeasured) {
  EXPECT_THAT(broken(stepping(0s, 0.4995)), IsEmpty());
  EXPECT_NEAR(report_.shortfall.by_second.at(3).shortfall(), 0.001, 0.0001);
}

TEST_F(Planted, DropsUnderALightCapAreMeasuredInItsLongerSteps) {
  for (const std::uint64_t cap : {10'000, 100'000}) {
    script_.set_cap(0, mbps(cap));
    EXPECT_THAT(broken({}), ElementsAre(Promise::kFloor));
    EXPECT_NEAR(report_.shortfall.total.shortfall(), 0.5, 0.005);
    EXPECT_NEAR(report_.under_cap.shortfall(), 0.5, 0.005);
  }
}

TEST_F(Planted, HoldingIsMeasured) {
  EXPECT_THAT(broken({.hold = 7500us}), IsEmpty());
  const audit::Quantiles& delay = report_.delays.by_class[audit::kAllPackets];
  EXPECT_GE(delay.p50, 7500us);
  EXPECT_LE(delay.max, 7700us);
  EXPECT_NEAR(static_cast<double>(delay.count), 6e5, 2e3);
}

TEST_F(Planted, WhatMissesItsDeadlineOrIsNeverReleasedIsNotForwarded) {
  EXPECT_THAT(broken({.sends = false}), ElementsAre(Promise::kFloor));
  scenario_.rows[0].end = 100ms;
  EXPECT_THAT(broken({.hold = 1h}), IsEmpty());
  EXPECT_NEAR(static_cast<double>(report_.totals.sent), 2e4, 500);
  EXPECT_EQ(report_.totals.received, 0);
}

TEST_F(Planted, WhatASlowServerCannotOfferIsSkippedAndNotJudged) {
  EXPECT_THAT(broken({.cost = 25us}), IsEmpty());
  EXPECT_NEAR(static_cast<double>(report_.totals.sent), 5e5, 5e3);
  EXPECT_NEAR(skipped_, 7e5, 1e4);
}

}  // namespace
}  // namespace tidegate::rehearsal
