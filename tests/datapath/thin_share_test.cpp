// Even shares of a few packets a second, with no pool behind them.
#include "datapath/policer_story.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

// A tenth of a megabit a second, of which a burst would leave a hole in every later second.
TEST_F(PolicerStory, AThinHeadlessShareOfMixedSizesIsUsedInEverySecond) {
  add_group(1);
  Dice dice(1);
  const Instant start = now;
  for (int ms = 0; ms < 20'000; ++ms, pass(1ms)) {
    if (ms % 50 == 0) gates.set_ladder(now, {.headless_until = now + 790ms, .even = kWholeCap / 96});
    if (ms % 90 == 0) offer({.destination = 1, .length = 1400});
    if (dice.one_in(77)) offer({.destination = 1, .length = 200});
  }
  const double share = 10e6 / 8 / 96;
  EXPECT_LE(worst_second_bits() / 8, share);
  double emptiest = share;
  for (Instant from = start + 2s; from + 1s < now; from += 2ms) {
    double sum = 0;
    for (const Packet& packet : log)
      sum += packet.at >= from && packet.at < from + 1s ? packet.charge.length : 0;
    emptiest = std::min(emptiest, sum);
  }
  EXPECT_GE(emptiest, 0.9 * share - 1400);
}

// One server of 24 through 3,000 s of an outage, with the last owner's advice still in force.
class ThinShare : public PolicerStory {
 protected:
  static constexpr int kServers = 24;
  static constexpr int kSeconds = 3000;

  struct Flow {
    Charge charge;
    double mbps = 0;  // On all servers.
    bool poisson = true;
    Instant next = kLongAgo;
  };

  void play(std::vector<Flow> flows) {
    Dice dice(1);
    for (Flow& flow : flows) flow.next = now;
    for (Instant poll = now; poll < start + 1s * kSeconds; poll += 50ms) {
      gates.set_ladder(now, {.headless_until = now + 390ms, .even = kWholeCap / kServers});
      if (poll == start + 1s) gates.advise(now, {out(2), 1, {.chance = 0.6F, .full = true}});
      for (;;) {
        Flow& flow = *std::ranges::min_element(flows, {}, &Flow::next);
        run_until(std::min(flow.next, poll + 50ms));
        if (now < flow.next) break;
        offer(flow.charge);
        const double luck = flow.poisson ? -std::log((1.0 + dice.below(1'000'000)) / 1e6) : 1;
        flow.next += from_seconds(luck * flow.charge.length * 8 * kServers / flow.mbps / 1e6);
      }
    }
  }

  // In how many seconds some window starts that holds under 90% of group 1's share, less one packet.
  [[nodiscard]] int poor_seconds(Rate cap, double packet) const {
    std::vector<double> sums(kSeconds * 1000 + 2);
    for (const Packet& sent : log)
      sums[(sent.at - start) / 1ms + 1] += sent.charge.destination == 1 ? sent.charge.length : 0;
    std::partial_sum(sums.begin(), sums.end(), sums.begin());
    const double least = 0.9 * bytes_per_second(kWholeCap / kServers, cap) - packet;
    int poor = 0;
    for (int ms = 3000; ms < (kSeconds - 2) * 1000; ++ms) {
      if (sums[ms + 1000] - sums[ms] >= least) continue;
      ++poor;
      ms += 999 - ms % 1000;
    }
    return poor;
  }

  // The known issue must not grow past `at_most`.
  static void expect_none(int poor, int at_most) {
    EXPECT_LE(poor, at_most);
    known_issue::fails("thin-even-shares", [&] { EXPECT_EQ(poor, 0); });
  }

  const Instant start = now;
};

// Two long packets that leave together are missed together a second later.
TEST_F(ThinShare, OfLongAndShortPacketsRarelyHasAPoorSecond) {
  constexpr Rate kCap{2'500'000};
  add_group(1, kCap);
  play({{{kNoGroup, 1, 1400}, 3, false}, {{kNoGroup, 1, 200}, 0.5}});
  EXPECT_LE(poor_seconds(kCap, 1400), 20);
}

// The second checker's trains, each worth 576 ms of the share. The whole outage gets 98%.
TEST_F(ThinShare, InTrainsHasNoPoorStretch) {
  add_group(1);
  for (int tick = 0; tick < 30'000; ++tick, pass(10ms)) {
    gates.set_ladder(now, {.headless_until = now + 390ms, .even = kWholeCap / kServers});
    for (int i = 0; i < (tick % 48 == 0 ? 20 : 0); ++i) offer({kNoGroup, 1, 1500});
  }
  const auto part_of_share = [&](Instant from, Duration span) {
    const auto packets = std::ranges::count_if(
        log, [&](const Packet& sent) { return sent.at >= from && sent.at < from + span; });
    return (static_cast<double>(packets) / to_seconds(span) + 1) * 1500 /
           bytes_per_second(kWholeCap / kServers, kTenMegabits);
  };
  EXPECT_GT(part_of_share(start, now - start), 0.95);
  double least = 1;
  for (Instant from = start + 3s; from + 3s < now; from += 30ms)
    least = std::min(least, part_of_share(from, 2500ms));
  EXPECT_GE(least, 0.9);
}

// On a share of under ten packets a second, the flood's first burst can leave a pause that outlasts a hold.
TEST_F(ThinShare, PassesNeighbourDiscoveryBesideAFlood) {
  GroupId group = 0;
  for (const std::uint64_t mbps : {1, 2, 5, 20}) {
    add_group(++group, Rate{mbps * 1'000'000});
    log.clear();
    for (std::uint64_t ms = 0; ms < 13'000; ++ms, pass(1ms)) {
      gates.set_ladder(now, {.headless_until = now + 390ms, .even = kWholeCap / kServers});
      if (ms < 2000 || ms >= 12'000) continue;
      if (ms % (40 / mbps) == 0) offer({kNoGroup, group, 1200});
      goes_first = true;
      if (ms % 100 == 0) offer({kNoGroup, group, 72});
      goes_first = false;
    }
    std::erase_if(log, [](const Packet& sent) { return sent.charge.length != 72; });
    EXPECT_GE(log.size(), mbps < 5 ? 95 : 100) << mbps;
  }
}

TEST_F(ThinShare, KnownIssueOfJumboAndShortPacketsHasNoPoorSecond) {
  add_group(1);
  play({{{kNoGroup, 1, 9000}, 6, false}, {{kNoGroup, 1, 1500}, 9}, {{kNoGroup, 1, 64}, 0.5}});
  expect_none(poor_seconds(kTenMegabits, 9000), 8);
  const auto jumbos = std::ranges::count(log, 9000, [](const Packet& sent) { return sent.charge.length; });
  EXPECT_GT(9000 * static_cast<double>(jumbos) / bytes, 0.15) << "they must not starve";
}

TEST_F(ThinShare, KnownIssueThatSharesPacketsWithAnotherFullCapHasNoPoorSecond) {
  constexpr Rate kCap{12'000'000};
  add_group(1, kCap);
  add_group(2);
  play({{{2, 1, 1250}, 8.7}, {{2, kNoGroup, 1400}, 7, false}, {{kNoGroup, 1, 1400}, 10}});
  expect_none(poor_seconds(kCap, 1400), 24);
}

}  // namespace
}  // namespace tidegate
