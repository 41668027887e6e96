// Has the kernel run an attached server's programs on single packets, with no daemon and no traffic. A
// process can load them only once, so this is not a part of daemon_test.
#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <iostream>

#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"
#include "daemon/attach/kernel_cores.h"
#include "daemon/attach/pins.h"
#include "net/clock.h"

namespace tidegate::attach {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr int kPassed = -1;
constexpr int kDropped = 2;
constexpr int kHandedOver = 7;  // It is redirected, to a TAP.
constexpr int kSkipped = 77;

constexpr std::uint32_t kLength = 500;

// Each member is in a group of its own.
enum Slot : GroupId { kFirst = 1, kSecond, kBlocked, kWaiting, kSlots };
constexpr const char* kMember = "100.64.0.2";
constexpr const char* kMemberOfIpv6 = "2001:db8:1::2";
constexpr const char* kOtherMember = "100.64.0.3";
constexpr const char* kBlockedMember = "100.64.0.4";
constexpr const char* kWaitingMember = "100.64.0.5";  // Its cap has no lane.
constexpr const char* kRouter = "198.51.100.1";
constexpr const char* kRouterOfIpv6 = "2001:db8:2::1";
constexpr const char* kOutside = "203.0.113.9";
constexpr const char* kOutsideOfIpv6 = "2001:db8:9::9";

constexpr CapId egress(Slot slot) { return cap_id(slot, Direction::kEgress); }
constexpr CapId ingress(Slot slot) { return cap_id(slot, Direction::kIngress); }

const Program* program = nullptr;
std::array<std::uint32_t, 3> devices;  // They are down, and no packet reaches them.

// What a packet is like at one hook.
struct Hop {
  const Fd& code;
  std::string source;
  std::string destination;
  std::size_t device = 0;
  bool is_forwarded = true;
  bool has_lost_time = false;    // As when it has come out of a tunnel.
  std::uint32_t first_word = 0;  // Of its UDP payload.
  std::string wrapping;          // In hex, from the EtherType on, if it is not plain IP.
  std::uint16_t source_port = 0;
  bool is_fragment = false;  // The first of its packet, in IPv4.
};

struct Outcome {
  std::vector<int> actions;
  std::map<CapId, std::uint64_t> billed;
  std::uint64_t time = 0;  // Its delivery time in the end.
};

std::ostream& operator<<(std::ostream& out, const Outcome& outcome) {
  return out << ::testing::PrintToString(outcome.actions) << ", billed "
             << ::testing::PrintToString(outcome.billed);
}

std::vector<std::uint8_t> frame_of(const Hop& hop) {
  const bool is_ipv4 = hop.source.find(':') == std::string::npos;
  std::vector<std::uint8_t> frame(ETH_HLEN + kLength);
  const auto put16 = [&](std::size_t offset, std::uint16_t value) {
    frame[offset] = value >> 8U;
    frame[offset + 1] = value;
  };
  put16(12, is_ipv4 ? ETH_P_IP : ETH_P_IPV6);
  frame[ETH_HLEN] = is_ipv4 ? 0x45 : 0x60;
  put16(ETH_HLEN + (is_ipv4 ? 2 : 4), is_ipv4 ? kLength : kLength - 40);
  frame[ETH_HLEN + (is_ipv4 ? 9 : 6)] = IPPROTO_UDP;
  inet_pton(is_ipv4 ? AF_INET : AF_INET6, hop.source.c_str(), &frame[ETH_HLEN + (is_ipv4 ? 12 : 8)]);
  inet_pton(is_ipv4 ? AF_INET : AF_INET6, hop.destination.c_str(), &frame[ETH_HLEN + (is_ipv4 ? 16 : 24)]);
  frame[ETH_HLEN + (is_ipv4 ? 20 : 40) + 8] = hop.first_word;
  put16(ETH_HLEN + (is_ipv4 ? 20 : 40), hop.source_port);
  if (hop.is_fragment) put16(ETH_HLEN + 6, 0x2000);
  if (hop.wrapping.empty()) return frame;
  const std::string bytes = absl::HexStringToBytes(absl::StrReplaceAll(hop.wrapping, {{" ", ""}}));
  frame.insert(frame.erase(frame.begin() + 12, frame.begin() + ETH_HLEN), bytes.begin(), bytes.end());
  return frame;
}

class Verdicts : public ::testing::Test {
 protected:
  Verdicts() {
    for (const auto& [address, slot] : {std::pair{kMember, kFirst},
                                        {kMemberOfIpv6, kFirst},
                                        {kOtherMember, kSecond},
                                        {kBlockedMember, kBlocked},
                                        {kWaitingMember, kWaiting}})
      table_.insert(*parse_prefix(address), slot);
    for (CapId cap = 2; cap < 2 * kSlots; ++cap) {
      const GroupId slot = group_of(cap);
      program->first_pages.lanes().terms[cap].flags.set(slot == kBlocked   ? LaneTerms::kBlocked
                                                        : slot == kWaiting ? 0
                                                                           : LaneTerms::kUncapped);
    }
    shared_.has_uplinks = false;
    shared_.has_several_ports.set(false);
    shared_.gives_receipts.set(false);
    shared_.stray_device = 0;
    for (Published<Entrance>& entrance : shared_.entrances) entrance.set({});
    for (const std::uint32_t device : devices) program->forget({static_cast<int>(device)});
  }

  static void describe(std::size_t device, std::uint64_t traits, std::uint64_t link_address = 1) {
    ASSERT_TRUE(program->describe({static_cast<int>(devices[device])}, {link_address, traits}).ok());
  }

  // The programs heed the real clock, so a run counts only if this thread was not held up in it.
  Outcome send(std::initializer_list<Hop> hops, std::uint64_t time = 0) {
    for (;;) {
      const Instant start = local_now();
      pretend_to_turn(start);
      Outcome outcome;
      __sk_buff packet{.tstamp = time};
      for (const Hop& hop : hops) outcome.actions.push_back(run(hop, packet));
      outcome.time = packet.tstamp;
      for (CapId cap = 2; cap < 2 * kSlots; ++cap) {
        if (const std::uint64_t bytes = take_bill(cap); bytes != 0) outcome.billed[cap] = bytes;
      }
      if (local_now() < start + 10ms) return outcome;
    }
  }

  SharedMemory& shared_ = *program->shared;
  bool daemon_runs_ = true;

 private:
  void pretend_to_turn(Instant now) {
    const auto origin_of = [](clockid_t clock) {
      timespec reading{};
      const Instant before = local_now();
      clock_gettime(clock, &reading);
      return before - to_duration(reading);
    };
    shared_.wall_origin = origin_of(CLOCK_TAI);
    shared_.boot_origin = origin_of(CLOCK_BOOTTIME);
    const Instant turn = daemon_runs_ ? now : now - 1min;
    const Instant end = turn + 1s;
    shared_.turned_at = turn;
    shared_.watched_until = shared_.deadlines.until = shared_.deadlines.large_until = end;
    shared_.bulletin.serves_until.set(end);
    shared_.bulletin.uncapped_until.set(end);
    shared_.trusts_clock = true;
    // Nothing is at the daemon, and no packet is due to be traced.
    for (std::atomic<std::uint32_t>& away : shared_.flows_away) away.store(0, std::memory_order_relaxed);
    for (CoreMemory& core : program->cores) core.departures.set(0);
  }

  static int run(const Hop& hop, __sk_buff& packet) {
    const std::vector<std::uint8_t> frame = frame_of(hop);
    const __sk_buff before{.priority = packet.priority,
                           .ingress_ifindex = hop.is_forwarded ? 1U : 0U,
                           .ifindex = devices[hop.device],
                           .tstamp = hop.has_lost_time ? 0 : packet.tstamp};
    bpf_test_run_opts options{.sz = sizeof options,
                              .data_in = frame.data(),
                              .data_size_in = static_cast<std::uint32_t>(frame.size()),
                              .ctx_in = &before,
                              .ctx_out = &packet,
                              .ctx_size_in = sizeof before,
                              .ctx_size_out = sizeof packet};
    EXPECT_EQ(bpf_prog_test_run_opts(hop.code.get(), &options), 0);
    return static_cast<int>(options.retval);
  }

  static std::uint64_t take_bill(CapId cap) {
    std::uint64_t bytes = 0;
    for (CapPage& page : program->first_pages.items.subspan(kFirstCorePage)) {
      bytes += page.credit(cap).forwarded.get();
      page.credit(cap).forwarded.set(0);
    }
    return bytes;
  }

  AddressTable table_;
  TableLoan loan_{*program, table_};
};

auto has(const std::vector<int>& actions, const std::map<CapId, std::uint64_t>& billed = {}) {
  return ::testing::AllOf(::testing::Field("actions", &Outcome::actions, actions),
                          ::testing::Field("billed", &Outcome::billed, billed));
}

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
  state.unread += kHandovers;
  EXPECT_THAT(send({{program->port_out, kOutside, kWaitingMember}}), has({kDropped}));
  state.unread -= kHandovers;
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

// In a network namespace of its own.
bool make_devices() {
  if (unshare(CLONE_NEWNET) != 0) return false;
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (std::size_t i = 0; i < devices.size(); ++i) {
    const std::string name = "device" + std::to_string(i);
    if (ioctl(any.get(), SIOCBRADDBR, name.c_str()) != 0) return false;
    devices[i] = if_nametoindex(name.c_str());
  }
  return true;
}

void add_own_addresses() {
  for (const char* const address : {kRouter, kRouterOfIpv6}) {
    const TrieKey key(*parse_prefix(address));
    const char nothing = 0;
    bpf_map_update_elem(program->own_address_map.get(), &key, &nothing, BPF_ANY);
    program->shared->own_filter.add(*parse_prefix(address));
  }
}

int run_tests() {
  const absl::StatusOr<Program> loaded =
      make_devices() ? Program::load(/*has_uplinks=*/false) : absl::PermissionDeniedError("it takes root");
  unpin_own();
  if (!loaded.ok()) {
    std::cout << loaded.status().message() << '\n';
    return absl::IsPermissionDenied(loaded.status()) ? kSkipped : 1;
  }
  program = &*loaded;
  program->shared->paged_caps = kPageCaps;
  program->shared->tap_threads = 1;
  add_own_addresses();
  return RUN_ALL_TESTS();
}

}  // namespace
}  // namespace tidegate::attach

int main(int count, char** arguments) {
  ::testing::InitGoogleTest(&count, arguments);
  return tidegate::attach::run_tests();
}
