// What a Policer does with its slices.
#include "datapath/policer_story.h"

namespace tidegate {
namespace {

TEST_F(PolicerStory, EnforcesTrueCapsCloselyAlsoAfterAnIdleMonth) {
  keeps_log = false;
  for (const double cap : {10e9, 400e9}) {
    add_group(1, Rate{static_cast<std::uint64_t>(cap)});
    grant(in(1), 1.001);
    for (const Duration idle : {Duration{0s}, Duration{30 * 24h}}) {
      now += idle;
      const Charge charge{.destination = 1, .length = cap > 100e9 ? 65000U : 9000U};
      offer_evenly(charge, 1.3 * cap, 1s);
      EXPECT_NEAR(offer_evenly(charge, 1.1 * cap, 2s) / cap, 1, 0.002)
          << cap << " after " << to_seconds(idle);
    }
  }
}

TEST_F(PolicerStory, EnforcesASliceThatEarnsLessThanAByteBetweenPackets) {
  add_group(1);
  grant(in(1), 0.0512);
  offer_evenly({.destination = 1, .length = 64}, 51.2e6, 1s);
  EXPECT_NEAR(offer_evenly({.destination = 1, .length = 64}, 51.2e6, 5s) / 512e3, 0.998, 0.002);
}

TEST_F(PolicerStory, TellsWhenInAWholeSecondAFullCapsBytesCame) {
  add_group(1, Rate{10'000'000'000});
  grant(in(1), 1);
  const auto profile_of_burst = [&](Duration until_collection) {
    std::vector<Usage> usage;
    gates.collect_usage(now, usage);
    const Instant start = now;
    pass(2 * Profile::kPart);
    offer_evenly({.destination = 1, .length = 1250}, 80e6, 3 * Profile::kPart / 2);
    run_until(start + until_collection);
    usage.clear();
    gates.collect_usage(now, usage);
    return usage.at(0).profile;
  };
  EXPECT_EQ(profile_of_burst(1s), 0);
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  EXPECT_EQ(profile_of_burst(1s), 0x8f00);
  EXPECT_EQ(profile_of_burst(2s), 0);
}

TEST_F(PolicerStory, APacketThatIsHeldAsASecondEndsIsInTheProfileOfTheNext) {
  add_group(1);
  grant(in(1), 1);
  std::vector<Usage> usage;
  gates.collect_usage(now, usage);
  pass(999ms);
  for (int i = 0; i < 100; ++i) offer({.destination = 1, .length = 1250});
  ASSERT_FALSE(held.empty());
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  gates.collect_usage(now, usage);
  pass(1s);
  gates.collect_usage(now, usage);
  EXPECT_EQ(usage.back().profile, 0xf);
}

TEST_F(PolicerStory, DropsAFloodWithHardlyAQueueAndCountsEveryByte) {
  add_group(1, Rate{1'000'000'000});
  grant(in(1), 1);
  EXPECT_GT(offer_evenly({.destination = 1, .length = 1000}, 2.5e9, 3s), 0.99e9);
  EXPECT_NEAR(gates.report(now, in(1)).demand.rate * 8, 2.5e9, 0.025e9);
  pass(1s);
  EXPECT_LE(longest_hold, 6ms);
  EXPECT_LE(worst_second_bits(), 1e9);
  EXPECT_EQ(usage_of(in(1)).forwarded_bytes, bytes);
  EXPECT_EQ(dropped_by(in(1)), offered * 1000.0 - bytes);
}

TEST_F(PolicerStory, KeepsEachFlowInOrderAndHoldsNothingTooLong) {
  Dice dice(7);
  for (GroupId group = 1; group <= 3; ++group) add_group(group);
  for (int i = 0; i < 20'000; ++i) {
    if (i % 100 == 0) grant(in(1) + dice.below(6), dice.pick({0.0, 0.02, 0.1, 0.3}));
    offer({dice.below(4), dice.below(4), dice.one_in(2) ? 64U : 1500U});
    pass(dice.between(0s, 1500us));
  }
  pass(300ms);
  std::map<std::pair<GroupId, GroupId>, int> last;
  for (const Packet& packet : log) {
    int& previous = last.try_emplace({packet.charge.source, packet.charge.destination}, -1).first->second;
    ASSERT_GT(packet.number, std::exchange(previous, packet.number));
  }
  EXPECT_EQ(last.size(), 16);
  EXPECT_GT(longest_hold, 0s);
  EXPECT_LE(longest_hold, 300ms);
  EXPECT_TRUE(held.empty());
}

TEST_F(PolicerStory, APacketThatOneCapRefusesCostsTheOtherNothing) {
  add_group(1);
  add_group(2);
  grant(out(1), 1);
  grant(in(2), 0.01);
  pass(1s);
  for (int i = 0; i < 3000; ++i, pass(1ms)) {
    offer({.source = 1, .destination = 2, .length = 1200});
    offer({.source = 1, .length = 1200});
  }
  EXPECT_GE(passed_to(kNoGroup), 2990);
  EXPECT_EQ(dropped_by(out(1)), 0);
  EXPECT_GT(dropped_by(in(2)), 0);
}

TEST_F(PolicerStory, ALateBatchIsChargedFromWhenItLeft) {
  add_group(1);
  grant(in(1), 1);
  pass(2s);
  ASSERT_EQ(admit({.destination = 1, .length = 1000}).verdict, Verdict::kForward);
  policer.sent(now += 50ms);
  EXPECT_GT(grant(in(1), 0), now);
}

// ---- The ladder

TEST_F(PolicerStory, ForwardsNothingWithoutALease) {
  gates.set_ladder(now, {});
  add_group(1);
  grant(in(1), 1);
  EXPECT_EQ(offer_evenly({.destination = 1, .length = 100}, 1e6, 2s), 0);
  EXPECT_GT(usage_of(in(1)).dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)], 0);
}

TEST_F(PolicerStory, GoesDownTheLadderOnThePacketPathAlone) {
  const Instant lease_end = now + 2s;
  lease_until(lease_end);
  add_group(1);
  grant(in(1), 1);
  offer_evenly({.destination = 1, .length = 500}, 20e6, 5s);
  EXPECT_NEAR(worst_second_bits(), 9.97e6, 0.03e6);
  EXPECT_LE(worst_second_bits(lease_end), 1e6 * 0.4);
  EXPECT_GT(worst_second_bits(lease_end), 1e6 * 0.35);
  EXPECT_EQ(worst_second_bits(lease_end + 400ms), 0);
}

// Others may have been on even shares during the lapse, and used this slice.
TEST_F(PolicerStory, ALapseThatNoPacketSawStillLeavesNoSavings) {
  lease_until(now + 1s);
  for (const GroupId group : {1, 2, 3}) add_group(group);
  gates.set_default_slice(now, 0, to_share(0.5), kLongAgo);
  grant(in(1), 1);
  now += 3s;
  lease_until(now + 1h);
  gates.grant(now, in(2), kWholeCap, now - 1s, false);
  for (const GroupId group : {1, 2, 3}) EXPECT_NE(offer({kNoGroup, group, 1500}), Verdict::kForward) << group;
}

TEST_F(PolicerStory, AStallComesOffTheHoldOfThePacketsThatWaitedForIt) {
  add_group(1);
  gates.set_ladder(now, {.headless_until = now + 1h, .even = kWholeCap / 24});
  offer_evenly({.destination = 1, .length = 1400}, 1e6, 3s);
  ASSERT_GT(longest_hold, 260ms);
  pass(500ms);
  while (offer({.destination = 1, .length = 1400}) != Verdict::kHold) continue;
  const Instant stalled = policer.next_deadline();
  now = stalled + 40ms;
  const int first = offered;
  for (int i = 0; i < 200; ++i) offer({.destination = 1, .length = 200});
  pass(1s);
  for (const Packet& packet : log) EXPECT_LE(packet.number < first ? 0s : packet.at - stalled, 290ms);
}

// ---- Kinds of caps

TEST_F(PolicerStory, ACeilingBindsItsOwnPacketsAndTheGroupBindsAll) {
  add_group(1);
  add_group(2, Rate{2'000'000}, {.parent = 1});
  grant(in(1), 1);
  pass(1s);
  grant(in(2), 1);
  EXPECT_NEAR(offer_evenly({.destination = 2, .length = 500}, 20e6, 3s), 2e6, 0.05e6);
  EXPECT_EQ(dropped_by(in(1)), 0);
  EXPECT_EQ(usage_of(in(1)).forwarded_bytes, bytes);
  for (int i = 0; i < 15'000; ++i, pass(200us)) offer({kNoGroup, i % 2 + 1U, 500});
  EXPECT_NEAR(worst_second_bits(), 9.9e6, 0.1e6);
}

TEST_F(PolicerStory, APacketBetweenTwoCeilingsNeedsAllFourCaps) {
  for (const GroupId group : {1, 3}) {
    add_group(group);
    add_group(group + 1, kTenMegabits, {.parent = group});
  }
  const std::array caps{out(1), out(2), in(3), in(4)};
  for (const CapId missing : {out(1), out(2), in(3), in(4), CapId{0}}) {
    for (const CapId cap : caps) grant(cap, cap == missing ? 0 : 1);
    pass(1s);
    EXPECT_EQ(offer({2, 4, 1000}), missing == 0 ? Verdict::kForward : Verdict::kDrop) << missing;
  }
  for (const CapId cap : caps) EXPECT_EQ(usage_of(cap).forwarded_bytes, 1000);
}

TEST_F(PolicerStory, AnUnlimitedDirectionNeedsNoSliceButItsCeilingsDo) {
  gates.set_limits(now, 1, {.caps = {kUnlimited, kTenMegabits}, .serial = 1});
  add_group(2, kTenMegabits, {.parent = 1});
  EXPECT_EQ(offer({.destination = 1, .length = 1000}), Verdict::kForward);
  EXPECT_EQ(offer({.source = 1, .length = 1000}), Verdict::kDrop);
  EXPECT_EQ(offer({.destination = 2, .length = 1000}), Verdict::kDrop);
}

TEST_F(PolicerStory, AShadowGroupForwardsAllUnmarkedAndCountsWhatEnforcingWouldDrop) {
  add_group(1, kTenMegabits, {.shadow = true});
  grant(in(1), 1);
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  markable = true;
  offer_evenly({.destination = 1, .length = 1000}, 25e6, 4s);
  EXPECT_EQ(log.size(), offered);
  EXPECT_EQ(longest_hold, 0s);
  EXPECT_EQ(std::ranges::count(log, true, &Packet::marked), 0);
  EXPECT_NEAR(dropped_by(in(1)) / bytes, 0.6, 0.01);
}

TEST_F(PolicerStory, AShadowPeerLoosensNoCap) {
  add_group(1, kTenMegabits, {.shadow = true});
  add_group(2);
  grant(in(2), 1);
  EXPECT_NEAR(offer_evenly({1, 2, 1000}, 25e6, 3s), 9.95e6, 0.05e6);
}

TEST_F(PolicerStory, AShadowCapJudgesOnlyWhatItsPeerLetsOut) {
  add_group(1, kBlocked, {.shadow = true});
  add_group(2);
  grant(in(2), 1);
  offer_evenly({1, 2, 1000}, 25e6, 1s);
  ASSERT_FALSE(held.empty());
  for (const auto& [ticket, packet] : held) policer.evict(now, ticket);
  pass(1s);
  EXPECT_EQ(dropped_by(out(1)), bytes);
}

TEST_F(PolicerStory, AShadowGroupSetsNoDeadline) {
  add_group(1, kTenMegabits, {.shadow = true});
  grant(in(1), 1);
  pass(1s);
  ASSERT_EQ(admit({.destination = 1, .length = 1000}).verdict, Verdict::kForward);
  EXPECT_EQ(policer.send_deadline(), kNever);
}

TEST_F(PolicerStory, AFullCapMarksWhatAllowsItAndChargesForThat) {
  add_group(1, Rate{100'000'000});
  grant(in(1), 1);
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  offer_evenly({.destination = 1, .length = 1500}, 300e6, 1s);
  EXPECT_EQ(std::ranges::count(log, true, &Packet::marked), 0);
  markable = true;
  EXPECT_GT(offer_evenly({.destination = 1, .length = 1500}, 300e6, 2s), 95e6);
  const std::ptrdiff_t marked = std::ranges::count(log, true, &Packet::marked);
  EXPECT_GT(marked, 1000);
  EXPECT_EQ(usage_of(in(1)).marked_bytes, 1500 * marked);
  EXPECT_LE(worst_second_bits(), 100e6);
}

TEST_F(PolicerStory, ASmallSliceOfACapWithRoomMarksNothing) {
  add_group(1, Rate{100'000'000});
  grant(in(1), 0.1);
  markable = true;
  EXPECT_GT(offer_evenly({.destination = 1, .length = 1500}, 30e6, 2s), 9e6);
  EXPECT_EQ(std::ranges::count(log, true, &Packet::marked), 0);
}

// ---- Tokens

}  // namespace
}  // namespace tidegate
