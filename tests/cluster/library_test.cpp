// What a data plane may hand to the library, in a region with a real allocator.
#include <dlfcn.h>

#include <csignal>
#include <cstring>
#include <ctime>
#include <thread>

#include "cluster/embedded_server.h"
#include "packet/frames.h"
#include "support/known_issue.h"

namespace {

std::atomic<std::int64_t> wall_clock_lag_s = 0;

}  // namespace

// The library's calls come here too.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto read = reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = read(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= wall_clock_lag_s;
  return result;
}

namespace tidegate {
namespace {

class Library : public ByHand {
 protected:
  void SetUp() override {
    ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
    allocator.emplace(command("allocator", "a0"));
  }

  std::optional<Program> allocator;
};

TEST_F(Library, RefreshesAFlowsGroupsFromBeforeItWasReopened) {
  tidegate_groups kept{};
  const auto look_up = [&] {
    EmbeddedServer server(config, {.workers = 1});
    ASSERT_TRUE(server.serve_until_ready());
    const tidegate_packet packet = packet_to_member(1000);
    tidegate_decision decision;
    tidegate_worker_admit_known(server.worker(), tidegate_now_ns(), &packet, &kept, 1, &decision);
    tidegate_worker_sent(server.worker(), tidegate_now_ns());
  };
  look_up();
  EXPECT_EQ(kept.destination, 0);
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
  look_up();
  EXPECT_NE(kept.destination, 0);
}

TEST_F(Library, FindsAMemberOnlyOnTheNetworkThatIsSet) {
  GroupDefinition group = group_with_cap(kUnlimited);
  group.members = {Prefix::single(kMember.in(Scope::on(0x010203)))};
  ASSERT_TRUE(api(30s).put_group(group).ok());
  EmbeddedServer server(config, {.workers = 1});
  ASSERT_TRUE(server.serve_until_ready());
  const auto is_member_on = [&](std::uint32_t network) {
    const tidegate_packet packet = packet_to_member(1000);
    tidegate_groups groups{};
    tidegate_decision decision;
    tidegate_worker_set_network(server.worker(), network);
    tidegate_worker_admit_known(server.worker(), tidegate_now_ns(), &packet, &groups, 1, &decision);
    tidegate_worker_sent(server.worker(), tidegate_now_ns());
    return groups.destination != 0;
  };
  const std::array<std::uint8_t, 42> datagram = {8, 0, 0, 0, 1, 2, 3};
  EXPECT_TRUE(is_member_on(tidegate_network_of(datagram.data())));
  EXPECT_FALSE(is_member_on(3));
  EXPECT_FALSE(is_member_on(TIDEGATE_NO_NETWORK));
}

TEST_F(Library, DropsAPacketOfALengthThatNoIpPacketHas) {
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000'000})).ok());
  EmbeddedServer server(config, {.workers = 1});
  ASSERT_TRUE(server.serve_until_ready());
  for (const std::uint32_t length : {0U, 1U, 19U, 20U, 131'073U, UINT32_MAX}) {
    const tidegate_packet packet = packet_to_member(length);
    tidegate_decision decision;
    tidegate_worker_admit(server.worker(), tidegate_now_ns(), &packet, 1, &decision);
    tidegate_worker_sent(server.worker(), tidegate_now_ns());
    EXPECT_EQ(decision.verdict == TIDEGATE_DROP, length != 20) << length;
  }
}

class LibraryNeighbours : public Library {
 protected:
  void open(Rate cap, std::uint32_t workers = 2, std::optional<Rate> egress_cap = {}) {
    GroupDefinition group = group_with_cap(cap);
    group.limits.caps.at(static_cast<std::size_t>(Direction::kEgress)) = egress_cap.value_or(cap);
    group.members = {parse_prefix("2001:db8::/64").value()};
    ASSERT_TRUE(api(30s).put_group(group).ok());
    server_.emplace(config, tidegate_options{.workers = workers});
    ASSERT_TRUE(server_->serve_until_ready());
    server_->serve();
    now_ns_ = tidegate_now_ns();
  }

  // Offers the datagram to the first worker, `gap` after the last.
  bool passes(const std::string& datagram, Duration gap, std::uint8_t endpoint = 1) {
    const tidegate_tunnel from{.address = {127, 0, 0, endpoint}};
    now_ns_ += gap.count();
    return tidegate_worker_passes_uncharged(server_->worker(), now_ns_, datagram.data(), datagram.size(),
                                            &from);
  }

  void put(const std::string& name, const char* member, Mode mode = Mode::kStrict) {
    GroupDefinition group = group_with_cap(mode == Mode::kExempt ? kUnlimited : Rate{10'000'000});
    group.name = name;
    group.limits.mode = mode;
    group.members = {parse_member(member).value()};
    ASSERT_EQ(api(30s).put_group(group).status(), absl::OkStatus());
  }

  // How many of 40 quiet packets pass in ten seconds, beside a flood of 2,000 a second from the same tunnel.
  int passed_beside(const std::function<std::string(std::uint32_t)>& flood, const std::string& quiet) {
    int passed = 0;
    for (std::uint32_t i = 1; i <= 20'000; ++i) {
      passes(flood(i % 8), 500us);
      passed += i % 500 == 0 && passes(quiet, 0s) ? 1 : 0;
    }
    return passed;
  }

  static constexpr std::uint32_t kNoisy = 0x0a00'0101;
  const Address quiet = Address::ipv4(0x0a00'0201);
  const Address gateway = Address::ipv4(0x0a00'0001);

  void expect_fair_arp_with_gateway_in(Mode mode) {
    put("noisy", "10.0.1.0/24");
    put("quiet", "10.0.2.0/24");
    put("own", "default:10.0.0.0/8", mode);
    ASSERT_NO_FATAL_FAILURE(open(Rate{10'000'000}));
    const auto request = [&](std::uint32_t i) { return arp_datagram(i, Address::ipv4(kNoisy + i), gateway); };
    const auto answer = [&](std::uint32_t i) { return arp_datagram(99, gateway, Address::ipv4(kNoisy + i)); };
    EXPECT_EQ(passed_beside(request, arp_datagram(50, quiet, gateway)), 40);
    EXPECT_EQ(passed_beside(answer, arp_datagram(99, gateway, quiet)), 40);
  }

 private:
  std::optional<EmbeddedServer> server_;
  std::int64_t now_ns_ = 0;
};

TEST_F(LibraryNeighbours, OnlyArpAndBareNeighbourDiscoveryPassUncharged) {
  ASSERT_NO_FATAL_FAILURE(open(Rate{10'000'000}));
  const auto with = [](std::size_t offset_in_ip, int value) {
    std::string datagram = advertisement_datagram(1);
    datagram[22 + offset_in_ip] = static_cast<char>(value);
    return datagram;
  };
  EXPECT_TRUE(passes(arp_datagram(1, kMember, kOutsider), 1s));
  EXPECT_TRUE(passes(advertisement_datagram(1), 1s));
  EXPECT_TRUE(passes(with(40, 135), 1s)) << "a solicitation";
  EXPECT_TRUE(passes(with(5, 24).substr(0, 22 + 64), 1s)) << "no option";
  EXPECT_FALSE(passes(with(5, 40) + "payload.", 1s));
  EXPECT_FALSE(passes(with(6, 17), 1s)) << "UDP";
  EXPECT_FALSE(passes(with(7, 254), 1s)) << "routed";
  EXPECT_FALSE(passes(with(40, 128), 1s)) << "an echo request";
  EXPECT_FALSE(passes(with(64, 99), 1s)) << "another option";
}

TEST_F(LibraryNeighbours, AFloodFromManySendersStaysWithinTheCapsSlack) {
  ASSERT_NO_FATAL_FAILURE(open(Rate{100'000'000}));
  int bytes = 0;
  for (std::uint32_t i = 0; i < 10'000; ++i)
    bytes += passes(advertisement_datagram(i), 100us, i % 200) ? 72 : 0;
  constexpr int kPartOfEachWorker = 100'000'000 / 8 / 500 / 2;
  EXPECT_LE(bytes, kPartOfEachWorker);
  EXPECT_GE(bytes, kPartOfEachWorker * 9 / 10);
}

TEST_F(LibraryNeighbours, AFloodSilencesNobodyBesideAnExemptGateway) {
  expect_fair_arp_with_gateway_in(Mode::kExempt);
}

TEST_F(LibraryNeighbours, AFloodSilencesNobodyBesideAGatewayThatADefaultHolds) {
  expect_fair_arp_with_gateway_in(Mode::kStrict);
}

TEST_F(LibraryNeighbours, NorBesideAGatewayThatAnOrdinaryGroupNames) {
  put("noisy", "10.0.1.0/24");
  put("quiet", "10.0.2.0/24");
  put("own", "10.0.0.1");
  ASSERT_NO_FATAL_FAILURE(open(Rate{10'000'000}));
  const auto request = [&](std::uint32_t i) { return arp_datagram(i, Address::ipv4(kNoisy + i), gateway); };
  const auto answer = [&](std::uint32_t i) { return arp_datagram(99, gateway, Address::ipv4(kNoisy + i)); };
  EXPECT_EQ(passed_beside(request, arp_datagram(50, quiet, gateway)), 40);
  EXPECT_EQ(passed_beside(answer, arp_datagram(99, gateway, quiet)), 40);
}

TEST_F(LibraryNeighbours, AStrangerThatAsksForACustomerLeavesItItsOwnPart) {
  put("quiet", "10.0.2.0/24");
  ASSERT_NO_FATAL_FAILURE(open(Rate{10'000'000}));
  const auto request = [&](std::uint32_t i) { return arp_datagram(i, Address::ipv4(kNoisy + i), quiet); };
  EXPECT_EQ(passed_beside(request, arp_datagram(50, quiet, gateway)), 40);
}

TEST_F(LibraryNeighbours, ABlockOfOneDirectionLeavesTheOtherItsNeighbours) {
  ASSERT_NO_FATAL_FAILURE(open(Rate{10'000'000}, 2, kBlocked));
  EXPECT_TRUE(passes(advertisement_datagram(1), 1s));
}

TEST_F(LibraryNeighbours, ABlockOfBothPassesNoDiscovery) {
  ASSERT_NO_FATAL_FAILURE(open(kBlocked));
  EXPECT_FALSE(passes(advertisement_datagram(1), 1s));
}

// It then pays the cap, and can go first only if the server may hold it.
TEST_F(LibraryNeighbours, KnownIssueATinyShareHasNoSlackForOnePacket) {
  ASSERT_NO_FATAL_FAILURE(open(Rate{10'000'000}, 40));
  const bool passed = passes(advertisement_datagram(1), 1s);
  known_issue::fails("neighbour-discovery-is-policed", [&] { EXPECT_TRUE(passed); });
}

TEST_F(Library, TakesAnyByteButZeroInAFlagAsTrue) {
  GroupDefinition group = group_with_cap(Rate{10'000'000'000});
  group.members = {parse_prefix("ffff::/16").value()};
  ASSERT_TRUE(api(30s).put_group(group).ok());
  EmbeddedServer server(config, {.workers = 1});
  ASSERT_TRUE(server.serve_until_ready());
  tidegate_packet packet;
  std::memset(&packet, 0xff, sizeof packet);
  packet.length = 1000;
  tidegate_groups groups{};
  tidegate_decision decision;
  tidegate_worker_admit_known(server.worker(), tidegate_now_ns(), &packet, &groups, 1, &decision);
  tidegate_worker_sent(server.worker(), tidegate_now_ns());
  EXPECT_NE(groups.destination, 0);
}

TEST_F(Library, LetsOnlyAPacketWithoutACapLeaveAfterItsBatchsDeadline) {
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000'000})).ok());
  const EmbeddedServer server(config, {.workers = 1, .never_hold = true});
  ASSERT_TRUE(server.serve_until_ready());
  std::array packets{packet_to_member(1000), packet_to_member(1000)};
  store_address(kOutsider, packets[1].destination);
  std::array<tidegate_decision, 2> decisions{};
  tidegate_worker_admit(server.worker(), tidegate_now_ns(), packets.data(), 2, decisions.data());
  ASSERT_TRUE(wait_until(kPatience, [&] {
    tidegate_serve(server.get());
    return !tidegate_worker_may_send(server.worker()) &&
           tidegate_worker_may_send_late(server.worker(), &packets[1]);
  }));
  EXPECT_FALSE(tidegate_worker_may_send_late(server.worker(), packets.data()));
  tidegate_worker_sent(server.worker(), tidegate_now_ns());
}

// The test's one thread is the control thread too, so that does not run between the wake and the batch.
class PausedLibrary : public Library, public testing::WithParamInterface<std::uint32_t> {
 protected:
  // A batch of one packet. Returns whether it may leave.
  static bool forwards(const EmbeddedServer& server, const tidegate_packet& packet,
                       const auto& before_sending) {
    tidegate_decision decision;
    tidegate_worker* const worker = server.worker();
    worker != nullptr ? tidegate_worker_admit(worker, tidegate_now_ns(), &packet, 1, &decision)
                      : tidegate_admit(server.get(), &packet, 1, &decision);
    if (decision.verdict == TIDEGATE_FORWARD) before_sending();
    const bool in_time =
        worker != nullptr ? tidegate_now_ns() < tidegate_worker_deadline_ns(worker) ||
                                tidegate_worker_may_send_late(worker, &packet)
                          : tidegate_may_send(server.get()) || tidegate_may_send_late(server.get(), &packet);
    worker != nullptr ? tidegate_worker_sent(worker, tidegate_now_ns()) : tidegate_sent(server.get());
    return decision.verdict == TIDEGATE_FORWARD && in_time;
  }

  void TearDown() override { wall_clock_lag_s = 0; }

  // The wall clock loses at least as much, so that only reminders can show the stop.
  static void pause_with_the_clock() {
    const std::int64_t paused_at = own_clock();
    std::this_thread::sleep_for(1s);
    const std::int64_t lost_ns = own_clock() - paused_at;
    own_clock_lead_ns -= lost_ns;
    wall_clock_lag_s += std::chrono::ceil<std::chrono::seconds>(Duration{lost_ns}).count();
  }

  void expect_a_pause_to_stop(const tidegate_packet& packet) {
    ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000'000})).ok());
    const EmbeddedServer server(config, {.workers = GetParam(), .never_hold = true});
    ASSERT_TRUE(server.serve_until_ready());
    const auto serve_and_forward = [&](const auto& before_sending) {
      tidegate_serve(server.get());
      return forwards(server, packet, before_sending);
    };
    ASSERT_TRUE(wait_until(kPatience, [&] { return serve_and_forward([] {}); }));
    EXPECT_FALSE(serve_and_forward(pause_with_the_clock));
    EXPECT_TRUE(wait_until(kPatience, [&] { return serve_and_forward([] {}); }));
  }
};

TEST_P(PausedLibrary, SendsNothingThatItsOldSlicePaidFor) { expect_a_pause_to_stop(packet_to_member(1000)); }

TEST_P(PausedLibrary, SendsNothingThatMayHaveBeenGivenACapMeanwhile) {
  tidegate_packet packet = packet_to_member(1000);
  store_address(kOutsider, packet.destination);
  expect_a_pause_to_stop(packet);
}

// The allocator's answer takes 40 ms.
TEST_P(PausedLibrary, KnownIssueAStepOfTheWallClockDropsPacketsOnALongPath) {
  tidegate_packet packet = packet_to_member(1000);
  store_address(kOutsider, packet.destination);
  const EmbeddedServer server(config, {.workers = GetParam(), .never_hold = true});
  ASSERT_TRUE(server.serve_until_ready());
  ASSERT_TRUE(wait_until(kPatience, [&] {
    tidegate_serve(server.get());
    return forwards(server, packet, [] {});
  }));
  allocator->signal(SIGSTOP);
  const std::jthread path([&] {
    std::this_thread::sleep_for(40ms);
    allocator->signal(SIGCONT);
  });
  known_issue::may_fail("wall-step-costs-a-lease",
                        [&] { EXPECT_TRUE(forwards(server, packet, [] { --wall_clock_lag_s; })); });
}

INSTANTIATE_TEST_SUITE_P(Workers, PausedLibrary, testing::Values(0, 1));

}  // namespace
}  // namespace tidegate
