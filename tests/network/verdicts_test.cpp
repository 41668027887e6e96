#include "verdicts.h"

namespace tidegate::attach {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

TEST_F(Verdicts, AnUploadIsBilledAtAMembersPortAndCarriesNothingOn) {
  const Outcome outcome = send({{program->port_in, kMember, kOutside}});
  EXPECT_THAT(outcome, has({kPassed}, {{egress(kFirst), kLength}}));
  EXPECT_EQ(outcome.time, 0);
}

TEST_F(Verdicts, EachEndPaysOnceBetweenTwoMembersPorts) {
  EXPECT_THAT(
      send({{program->port_in, kMember, kOtherMember}, {program->port_out, kMember, kOtherMember, 1}}),
      has({kPassed, kPassed}, {{egress(kFirst), kLength}, {ingress(kSecond), kLength}}));
}

TEST_F(Verdicts, AMembersAddressAtAnotherPortPaysOnlyOnceItsPacketsLeave) {
  describe(1, kBridged);
  shared_.has_several_ports.set(true);
  std::ignore = send({{program->port_in, kOtherMember, kOutside, 0}});
  const Hop forged{program->port_in, kOtherMember, kOutside, 1};
  EXPECT_THAT(send({forged}), has({kPassed}));
  EXPECT_THAT(send({forged, {program->side_out, kOtherMember, kOutside, 2}}),
              has({kPassed, kPassed}, {{egress(kSecond), kLength}}));
  EXPECT_THAT(send({forged}), has({kPassed}, {{egress(kSecond), kLength}})) << "it has moved there";
}

TEST_F(Verdicts, AMemberWithTwoLinksSoonPaysAtBothPorts) {
  shared_.has_several_ports.set(true);
  const auto upload = [](std::size_t port) { return Hop{program->port_in, kMember, kOutside, port}; };
  for (const std::size_t port : {0, 1}) describe(port, kBridged);
  for (const std::size_t port : {0, 1, 0})
    std::ignore = send({upload(port), {program->side_out, kMember, kOutside, 2}});
  for (const std::size_t port : {0, 1})
    EXPECT_THAT(send({upload(port)}), has({kPassed}, {{egress(kFirst), kLength}}));
}

TEST_F(Verdicts, WhatGoesIntoATunnelLooksToTheLastReleaseLikeALostNote) {
  describe(1, kInner | kWraps);
  EXPECT_EQ(send({{program->side_out, kOutside, kOutside, 1}}).time >> 56U, 0x74);
  EXPECT_THAT(
      send({{program->side_out, kOutside, kOutside, 1},
            {.code = program->port_out, .source = kRouter, .destination = kMember, .is_forwarded = false}}),
      has({kPassed, kPassed}, {{ingress(kFirst), kLength}}));
}

TEST_F(Verdicts, AnUplinkChargesTheOppositeEnds) {
  shared_.has_uplinks = true;
  EXPECT_THAT(send({{program->port_in, kMember, kOtherMember}}),
              has({kPassed}, {{ingress(kSecond), kLength}}));
  EXPECT_THAT(send({{program->port_out, kMember, kOtherMember}}),
              has({kPassed}, {{egress(kFirst), kLength}}));
}

TEST_F(Verdicts, ABlockedMemberIsDroppedBothWays) {
  EXPECT_THAT(send({{program->port_in, kBlockedMember, kOutside}}), has({kDropped}));
  EXPECT_THAT(send({{program->port_out, kOutside, kBlockedMember}}), has({kDropped}));
}

TEST_F(Verdicts, APacketOfACapWithoutALaneGoesToTheDaemonUnbilled) {
  EXPECT_THAT(send({{program->port_in, kWaitingMember, kOutside}}), has({kHandedOver}));
  EXPECT_THAT(send({{program->port_out, kOutside, kWaitingMember}}), has({kHandedOver}));
}

TEST_F(Verdicts, MostOfAFloodAtAFullCapWithoutALaneNeverReachesTheDaemon) {
  LaneTerms& terms = program->first_pages.lanes().terms[ingress(kWaiting)];
  terms.screens.set(true);
  terms.newcomers_chance.set(kCertain / 100);
  int handed_over = 0;
  for (int i = 0; i < 800; ++i)
    handed_over += send({{program->port_out, kOutside, kWaitingMember}}).actions[0] == kHandedOver ? 1 : 0;
  terms.screens.set(false);
  EXPECT_NEAR(handed_over, 800 / 16.0, 35);
}

TEST_F(Verdicts, APacketThatTheDaemonHasNoRoomForIsStillDemand) {
  const auto take_demand = [] {
    std::int64_t bytes = 0;
    for (CoreMemory& core : program->cores)
      core.arrivals.take_all([&](const Arrival& arrival) { bytes += arrival.key == 0 ? arrival.bytes : 0; });
    for (CapPage& page : program->first_pages.items.subspan(kFirstCorePage))
      bytes += std::exchange(page.account(ingress(kWaiting)).notes.other_demand, 0);
    return bytes;
  };
  std::ignore = take_demand();
  CapState& state = program->first_pages.lanes().states[ingress(kWaiting)];
  state.unread += kTapRecords;
  EXPECT_THAT(send({{program->port_out, kOutside, kWaitingMember}}), has({kDropped}));
  state.unread -= kTapRecords;
  EXPECT_GE(take_demand(), kLength);
}

TEST_F(Verdicts, WithoutADaemonOnlyTheMachinesOwnPacketsPass) {
  daemon_runs_ = false;
  EXPECT_THAT(send({{program->port_in, kBlockedMember, kRouter}}), has({kPassed}));
  EXPECT_THAT(send({{.code = program->port_out,
                     .source = kRouter,
                     .destination = kBlockedMember,
                     .is_forwarded = false}}),
              has({kPassed}));
  describe(0, 0);
  for (const char* const source : {kMember, kOutside})
    EXPECT_THAT(send({{program->port_in, source, kOutside}}), has({kHandedOver}));
}

TEST_F(Verdicts, WithoutADaemonAPacketForANewAddressReachesTheMachineButIsNotForwarded) {
  daemon_runs_ = false;
  describe(0, 0, /*link_address=*/0);
  EXPECT_THAT(send({{program->port_in, kMember, kOutside}, {program->side_out, kMember, kOutside, 1}}),
              has({kPassed, kHandedOver}));
}

TEST_F(Verdicts, AnUploadThatNatTurnsAwayFromTheMachinePaysByItsFirstSource) {
  for (const auto& [member, router, outside] :
       {std::array{kMember, kRouter, kOutside}, {kMemberOfIpv6, kRouterOfIpv6, kOutsideOfIpv6}}) {
    const Outcome outcome =
        send({{program->port_in, member, router}, {program->side_out, router, outside, 1}});
    EXPECT_THAT(outcome, has({kPassed, kPassed}, {{egress(kFirst), kLength}}));
    EXPECT_EQ(outcome.time, 0);
  }
  EXPECT_THAT(send({{program->port_in, kBlockedMember, kRouter}, {program->side_out, kRouter, kOutside, 1}}),
              has({kPassed, kDropped}));
}

TEST_F(Verdicts, AnUploadThatPaysOnlyAsItLeavesInEspOverUdpLeavesAGap) {
  for (const auto& [member, router, outside, is_cut] :
       {std::tuple(kMember, kRouter, kOutside, false),
        {kMember, kRouter, kOutside, true},
        {kMemberOfIpv6, kRouterOfIpv6, kOutsideOfIpv6, false}}) {
    for (const std::uint16_t port : {4499, 4500}) {
      const std::uint64_t doubts = shared_.billing_doubts;
      const Hop out{.code = program->side_out,
                    .source = router,
                    .destination = outside,
                    .device = 1,
                    .source_port = port,
                    .is_fragment = is_cut};
      EXPECT_THAT(send({{program->port_in, member, router}, out}),
                  has({kPassed, kPassed}, {{egress(kFirst), kLength}}));
      EXPECT_EQ(shared_.billing_doubts != doubts, port == 4500) << member << " " << is_cut;
    }
  }
}

TEST_F(Verdicts, AnUploadThatNatTurnsToAnotherMemberPaysBothEnds) {
  EXPECT_THAT(send({{program->port_in, kMember, kRouter}, {program->port_out, kRouter, kOtherMember}}),
              has({kPassed, kPassed}, {{egress(kFirst), kLength}, {ingress(kSecond), kLength}}));
}

TEST_F(Verdicts, APacketOutOfATunnelPaysByItsOuterSource) {
  describe(1, kInner | kWraps);
  EXPECT_THAT(send({{program->port_in, kMember, kRouter},
                    {.code = program->side_in,
                     .source = "10.1.1.1",
                     .destination = kOutside,
                     .device = 1,
                     .has_lost_time = true},
                    {program->side_out, "10.1.1.1", kOutside, 2}}),
              has({kPassed, kPassed, kPassed}, {{egress(kFirst), kLength}}));
}

TEST_F(Verdicts, APacketForTheMachineCrossesAnInnerDeviceForNothing) {
  describe(1, kInner);
  EXPECT_THAT(
      send({{program->port_in, kBlockedMember, kRouter}, {program->side_out, kBlockedMember, kRouter, 1}}),
      has({kPassed, kPassed}));
}

TEST_F(Verdicts, AMembersWireGuardDataPaysAtThePortButItsHandshakeDoesNot) {
  describe(1, kBare | kOpaque | kEncrypts);
  Hop hop{.code = program->port_in, .source = kMember, .destination = kRouter, .first_word = 4};
  EXPECT_THAT(send({hop}), has({kPassed}, {{egress(kFirst), kLength}}));
  hop.first_word = 1;
  EXPECT_THAT(send({hop}), has({kPassed}));
}

TEST_F(Verdicts, AMemberBehindNatPaysBothWaysAtAnUplink) {
  shared_.has_uplinks = true;
  EXPECT_THAT(send({{program->side_in, kMember, kOutside, 1}, {program->port_out, kRouter, kOutside}}),
              has({kPassed, kPassed}, {{egress(kFirst), kLength}}));
  EXPECT_THAT(send({{program->port_in, kOutside, kRouter}, {program->side_out, kOutside, kMember, 1}}),
              has({kPassed, kPassed}, {{ingress(kFirst), kLength}}));
}

TEST_F(Verdicts, ADownloadPaysIfNatTurnsItFromAnAddressOfNobodysToAMember) {
  shared_.has_uplinks = true;
  describe(0, kBridged);  // Or these frames would be taken for a macvlan's.
  constexpr const char* kPool = "192.0.2.5";
  EXPECT_THAT(send({{program->port_in, kOutside, kPool}, {program->side_out, kOutside, kMember, 1}}),
              has({kPassed, kPassed}, {{ingress(kFirst), kLength}}));
  const Outcome plain = send({{program->port_in, kOutside, kPool}, {program->side_out, kOutside, kPool, 1}});
  EXPECT_THAT(plain, has({kPassed, kPassed}));
  EXPECT_EQ(plain.time, 0);
}

TEST_F(Verdicts, AMasqueradedUploadThatAnEarlierDaemonHasStampedIsDropped) {
  shared_.has_uplinks = true;
  const std::uint64_t stamp = send({{program->side_in, kBlockedMember, kOutside, 1}}).time;
  constexpr std::uint64_t kBitOfSeal = std::uint64_t{1} << 44U;
  EXPECT_THAT(send({{program->port_out, kRouter, kOutside}}, stamp ^ kBitOfSeal), has({kDropped}));
}

TEST_F(Verdicts, AQueueThatTakesTheStampOffAMasqueradedPacketLeavesAGap) {
  shared_.has_uplinks = true;
  describe(2, kInner);
  Published<bool>& is_timed = wrapped_at(shared_.exits, devices[2]).is_timed;
  is_timed.set(true);
  const std::uint64_t doubts = shared_.billing_doubts;
  EXPECT_EQ(send({{program->side_in, kMember, kOutside, 1}, {program->side_out, kMember, kOutside, 2}}).time,
            0);
  EXPECT_EQ(shared_.billing_doubts, doubts);
  EXPECT_EQ(send({{program->side_in, kMember, kOutside, 1}, {program->side_out, kRouter, kOutside, 2}}).time,
            0);
  EXPECT_GT(shared_.billing_doubts, doubts);
  is_timed.set(false);
}

TEST_F(Verdicts, AnUplinkChargesAMembersAddressEvenIfASocketOfTheMachineSendsFromIt) {
  shared_.has_uplinks = true;
  EXPECT_THAT(
      send({{.code = program->port_out, .source = kMember, .destination = kOutside, .is_forwarded = false}}),
      has({kPassed}, {{egress(kFirst), kLength}}));
}

TEST_F(Verdicts, TheCopiesOfAFloodedPacketAreBilledOnceAndTheNextPacketAgain) {
  for (std::size_t device = 0; device < devices.size(); ++device) describe(device, kBridged);
  const auto copy = [](std::size_t device) { return Hop{program->port_out, kOutside, kMember, device}; };
  cpu_set_t all;
  cpu_set_t one{};
  sched_getaffinity(0, sizeof all, &all);
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof one, &one);
  const Outcome outcome = send({copy(0), copy(1), copy(2), copy(0), copy(1)});
  sched_setaffinity(0, sizeof all, &all);
  EXPECT_THAT(outcome.billed, ElementsAre(Pair(ingress(kFirst), 2 * kLength)));
}

TEST_F(Verdicts, AReceiptIsNotBilledAgainAndDoesNotLeaveTheMachine) {
  shared_.gives_receipts.set(true);
  EXPECT_NE(send({{program->port_in, kMember, kOutside}}).time, 0);
  const Outcome outcome =
      send({{program->port_in, kMember, kOutside}, {program->side_out, kRouter, kOutside, 1}});
  EXPECT_THAT(outcome, has({kPassed, kPassed}, {{egress(kFirst), kLength}}));
  EXPECT_EQ(outcome.time, 0);
}

TEST_F(Verdicts, AContainerCannotBringAStampIn) {
  const std::uint64_t stamp = send({{program->port_in, kMember, kRouter}}).time;
  EXPECT_THAT(
      send({{program->side_in, kOutside, kOutside, 1}, {program->side_out, kOutside, kOutside, 2}}, stamp)
          .billed,
      IsEmpty());
}

TEST_F(Verdicts, ANoteOfTheLastReleaseIsDroppedAndATrueTimeKept) {
  EXPECT_THAT(send({{program->side_out, kMember, kOutside}}, 0x7400'1234'5678'9abc), has({kDropped}));
  EXPECT_EQ(send({{program->port_out, kOutside, kMember}}, 123'456'789).time, 123'456'789);
}

TEST_F(Verdicts, AMemberBehindADeviceThatIsNoPortIsReported) {
  describe(1, kMayHideMember);
  std::ignore =
      send({{program->side_in, kOutside, kMember, 1}, {program->side_in, kMember, kOtherMember, 1}});
  EXPECT_EQ(shared_.stray_device, 0);
  EXPECT_THAT(send({{program->side_in, kMember, kOutside, 1}}), has({kPassed}));
  EXPECT_EQ(shared_.stray_device, devices[1]);
}

Hop wrapped_upload(std::string wrapping) {
  return {
      .code = program->port_in, .source = kMember, .destination = kOutside, .wrapping = std::move(wrapping)};
}

TEST_F(Verdicts, APseudowiresFramePaysThoughItsLinkAddressBeginsLikeIp) {
  EXPECT_THAT(send({wrapped_upload("8847 00010140 420000000004 020000000003 0800")}),
              has({kPassed}, {{egress(kFirst), kLength}}));
}

TEST_F(Verdicts, AFrameThatHidesItsAddressesIsDropped) {
  for (const char* const wrapping :
       {"8847 00010140 450001000004 020000000003 0800",                                // Both readings fit.
        "8847 00010140 220000000004 020000000003 8100 0001 8100 0002 8100 0003 0800",  // Three tags.
        "8864 1100 0001 0200 003d c0000001 0021",                                      // Multilink PPP.
        "8864 1100 0001 0200 00fd"})                                                   // Compressed.
    EXPECT_THAT(send({wrapped_upload(wrapping)}), has({kDropped})) << wrapping;
  EXPECT_THAT(send({wrapped_upload("8864 1100 0001 0200 c021")}), has({kPassed})) << "PPP's own control";
}

TEST_F(Verdicts, AnUploadThatIsBilledIsNotDroppedForASurchargeButALaterOneIs) {
  ExitState& exit = wrapped_at(shared_.exits, devices[1]);
  shared_.gives_receipts.set(true);
  const std::uint64_t receipt = send({{program->port_in, kMember, kOutside}}).time;
  Published<std::uint8_t>& flags = program->first_pages.lanes().terms[egress(kFirst)].flags;
  flags.set(LaneTerms::kBlocked);  // It can pay no more.
  ++program->first_pages.lanes().states[egress(kFirst)].recalls;
  exit.surcharge.set(ExitState::kWhole - 1);
  exit.surcharge_bytes.set(100 * kLength);
  const Hop leaving{program->side_out, kMember, kOutside, 1};
  EXPECT_THAT(send({leaving}, receipt), has({kPassed}));
  EXPECT_THAT(send({leaving}, receipt), has({kPassed}));
  exit.surcharge.set(0);
  flags.set(LaneTerms::kUncapped);
  EXPECT_THAT(send({{program->port_in, kMember, kOutside}}), has({kDropped}));
  wrapped_at(shared_.surcharged, egress(kFirst)).forfeit = 0;
}

TEST_F(Verdicts, TheStandInsPassOnlyTheMachinesOwnPackets) {
  EXPECT_THAT(send({{program->incoming_stand_in, kMember, kOutside}}), has({kDropped}));
  EXPECT_THAT(
      send({{program->incoming_stand_in, kMember, kRouter}, {program->outgoing_stand_in, kMember, kOutside}}),
      has({kPassed, kDropped}));
  EXPECT_THAT(send({{.code = program->outgoing_stand_in,
                     .source = kRouter,
                     .destination = kMember,
                     .is_forwarded = false}}),
              has({kPassed}));
}

}  // namespace
}  // namespace tidegate::attach
