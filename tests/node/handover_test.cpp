#include "node/handover.h"

#include "lease/timing.h"
#include "node/estate.h"
#include "node/small_region.h"
#include "packet/header.h"

namespace tidegate::test {
namespace {

constexpr CapId kCap = cap_id(1, Direction::kEgress);

class HandoverTest : public SmallRegion {
 protected:
  HandoverTest() {
    found();
    EXPECT_TRUE(save(put("acme", "10.0.0.1", 10 * kMbps)).ok());
    run(2s);
  }

  ServerNode& s0() { return *s(0).server; }

  // Stops s0 in order, and starts it again. Returns what it has handed over.
  std::optional<std::string> restart() {
    s0().leave(now);
    while (!s0().has_left(now)) run(kStep);
    std::optional<std::string> handover = s0().hand_over(now);
    start({servers[0]});
    return handover;
  }

  Duration time_until_leased() {
    const Instant began = now;
    while (now >= s0().terms().lease_until && now < began + 5s) run(kStep);
    return now - began;
  }

  void send_jumbo_packet() {
    const PacketHeader packet{.source = Address::ipv4(0x0a00'0001), .length = 9000};
    Decision decision;
    s0().admit(now, {&packet, 1}, {&decision, 1});
    s0().sent(now);
    ASSERT_EQ(decision.verdict, Verdict::kForward);
  }

  void cut_off_allocators() {
    filter = [](NodeId from, NodeId to, const wire::Envelope&) { return from.role == to.role; };
  }
};

TEST_F(HandoverTest, TheNextProcessHasALeaseAtOnce) {
  const std::string handover = restart().value();
  s0().inherit(now, handover, 0s);
  EXPECT_LT(time_until_leased(), 10ms);
}

TEST_F(HandoverTest, OneThatIsOldDamagedOrFromAnotherRegionIsIgnored) {
  wire::Handover foreign;
  const std::string handover = restart().value();
  ASSERT_TRUE(foreign.ParseFromString(handover));
  foreign.set_region(foreign.region() + 1);
  for (const auto& [bytes, age] : {std::pair<std::string, Duration>{handover, 1s},
                                   {"\xff", 0s},
                                   {"", 0s},
                                   {foreign.SerializeAsString(), 0s}}) {
    start({servers[0]});
    s0().inherit(now, bytes, age);
    EXPECT_GE(time_until_leased(), 1s);
  }
}

TEST_F(HandoverTest, NoLeaseComesEarlyOnATableOlderThanTheLastProcessHad) {
  wire::Handover handover;
  ASSERT_TRUE(handover.ParseFromString(restart().value()));
  handover.set_version(handover.version() + 1);
  s0().inherit(now, handover.SerializeAsString(), 0s);
  run(300ms);
  EXPECT_EQ(s0().terms().lease, 0);
  ASSERT_TRUE(save(put("shop", "10.0.0.2")).ok());
  EXPECT_LT(time_until_leased(), 100ms);
}

TEST_F(HandoverTest, AShareBeginsOnlyOnceTheLastProcessHasPaidItsDebt) {
  for (int i = 0; i < 2; ++i) send_jumbo_packet();
  const Instant paid_at = s0().policer().gates().find(kCap)->allowance.meter().paid_until();
  const std::string handover = restart().value();
  s0().inherit(now, handover, 0s);
  while (!s0().ready(now)) run(kStep);
  ASSERT_LT(now, paid_at);
  const Gate* const gate = s0().policer().gates().find(kCap);
  ASSERT_NE(gate, nullptr);
  EXPECT_GT(gate->allowance.owed(now), 0);
  run(paid_at - now);
  EXPECT_GE(gate->allowance.meter().raised_at(), paid_at);
}

TEST_F(HandoverTest, AProcessWithoutALeaseHandsNothingOver) {
  cut_off_allocators();
  run(2s);
  ASSERT_EQ(s0().status(now).lease_state, LeaseState::kHeadless);
  EXPECT_EQ(restart(), std::nullopt);
}

TEST_F(HandoverTest, NorDoesOneThatHasRunForUnderASecond) {
  const std::string handover = restart().value();
  s0().inherit(now, handover, 0s);
  run(900ms);
  ASSERT_LT(now, s0().terms().lease_until);
  EXPECT_EQ(restart(), std::nullopt);
}

TEST_F(HandoverTest, NorDoesOneThatHasJustPledged) {
  cut_off_allocators();
  run(2s);
  filter = nullptr;
  ASSERT_LT(time_until_leased(), 1s);
  run(lease::kEchoLife + kStep);  // Or its waivers alone would forbid it.
  ASSERT_LT(now, s0().terms().pledged_until);
  EXPECT_EQ(restart(), std::nullopt);
}

// A process waives its heartbeats all through the wait at its start.
TEST_F(HandoverTest, NorDoesOneThatHasJustWaived) {
  start({servers[0]});
  ASSERT_GE(time_until_leased(), lease::kServerStartWait);
  run(lease::kEchoLife / 2);
  ASSERT_EQ(s0().terms().pledged_until, kLongAgo);
  EXPECT_EQ(restart(), std::nullopt);

  time_until_leased();
  run(lease::kEchoLife + 10ms);
  EXPECT_NE(restart(), std::nullopt);
}

// It may stay for long, waiting for its disk.
TEST_F(HandoverTest, AProcessThatHasHandedOverNeverPledges) {
  s0().leave(now);
  while (!s0().has_left(now)) run(kStep);
  ASSERT_NE(s0().hand_over(now), std::nullopt);
  cut_off_allocators();
  run(2s);
  EXPECT_EQ(s0().terms().pledged_until, kLongAgo);
}

TEST_F(HandoverTest, ANodeThatHasStoodByWaitsFromWhenItTakesOver) {
  filter = [this](NodeId from, NodeId to, const wire::Envelope& message) {
    return (from != servers[0] && to != servers[0]) || message.has_feed();
  };
  start({servers[0]});
  run(3s);
  ASSERT_GT(s0().status(now).applied_version, 0);
  filter = nullptr;
  s0().take_over(now);
  const Duration wait = time_until_leased();
  EXPECT_GE(wait, 1s);
  EXPECT_LT(wait, 1100ms);
}

class EstateTest : public HandoverTest {
 protected:
  EstateTest() {
    start_with_estate();
    run(3s);
  }
  ~EstateTest() override { kill({servers[0]}); }

  void start_with_estate() {
    kill({servers[0]});
    estate_.reset(static_cast<Estate*>(calloc(1, sizeof(Estate))));
    s(0).server.emplace(
        now,
        ServerOptions{
            .id = servers[0], .seeds = all, .seed = random(), .disk = s(0), .estate = estate_.get()},
        s(0));
  }

  Will will_after(Duration silence) {
    return read_will(now + silence, *estate_, [this](CapId cap) { return &s0().bucket(cap); });
  }

  void take_over() {
    const Will will = will_after(0s);
    start({servers[0]});
    s0().inherit(now, will.handover.value(), 0s);
  }

 private:
  std::unique_ptr<Estate, decltype(&free)> estate_{nullptr, free};
};

TEST_F(EstateTest, AKilledProcessLeavesALeaseAtOnceAndItsDebts) {
  for (int i = 0; i < 2; ++i) send_jumbo_packet();
  const Instant paid_at = s0().policer().gates().find(kCap)->allowance.meter().paid_until();
  take_over();
  EXPECT_LT(time_until_leased(), 10ms);
  ASSERT_LT(now, paid_at);
  const Gate* const gate = s0().policer().gates().find(kCap);
  ASSERT_NE(gate, nullptr);
  EXPECT_GT(gate->allowance.owed(now), 0);
  EXPECT_GE(gate->allowance.owed_until(), paid_at);
}

TEST_F(EstateTest, APacketThatIsOnItsWayOutIsOwedFromTheFence) {
  const PacketHeader packet{.source = Address::ipv4(0x0a00'0001), .length = 9000};
  Decision decision;
  s0().admit(now, {&packet, 1}, {&decision, 1});
  ASSERT_EQ(decision.verdict, Verdict::kForward);
  wire::Handover handover;
  ASSERT_TRUE(handover.ParseFromString(will_after(300ms).handover.value()));
  ASSERT_EQ(handover.debts_size(), 1);
  const wire::Handover::Debt& debt = handover.debts(0);
  EXPECT_GE(bytes_per_second(debt.share(), Rate{10 * kMbps}) * debt.paid_in_us() / 1e6, 9000);
}

TEST_F(EstateTest, ItNamesEachVersionThatTheProcessHasApplied) {
  ASSERT_TRUE(save(put("shop", "10.0.0.2")).ok());
  run(100ms);
  wire::Handover handover;
  ASSERT_TRUE(handover.ParseFromString(will_after(0s).handover.value()));
  EXPECT_EQ(handover.version(), s0().status(now).applied_version);
}

TEST_F(EstateTest, ThereIsNoHandoverAfterALongSilenceOrAPledge) {
  EXPECT_EQ(will_after(1s).handover, std::nullopt);
  cut_off_allocators();
  while (s0().terms().pledged_until == kLongAgo) run(kStep);
  EXPECT_EQ(will_after(0s).handover, std::nullopt);
}

TEST_F(EstateTest, InAnOutageItsHeirMayPledgeWithNoOtherProofIfItHasTheVersion) {
  cut_off_allocators();
  run(2s);
  wire::Handover word;
  ASSERT_TRUE(word.ParseFromString(will_after(0s).table_word.value()));
  EXPECT_EQ(will_after(1s).table_word, std::nullopt);
  for (const int ahead : {1, 0}) {
    filter = [](NodeId from, NodeId to, const wire::Envelope& message) {
      return from.role == to.role && !(to == server_id(0) && message.lease().has_proof());
    };
    s(0).records.clear();
    start_with_estate();
    wire::Handover given = word;
    given.set_version(word.version() + ahead);
    s0().inherit(now, given.SerializeAsString(), 0s);
    run(1s);
    EXPECT_EQ(s0().terms().pledged_until, kLongAgo);
    run(2s);
    EXPECT_EQ(s0().terms().pledged_until > now, ahead == 0);
  }
}

TEST_F(EstateTest, AnOverrideKeepsItsEnd) {
  s0().set_override(now, {OverrideMode::kEvenShares, 10s});
  EXPECT_EQ(will_after(4s).override.mode, OverrideMode::kEvenShares);
  EXPECT_EQ(will_after(4s).override.left, 6s);
  s0().set_override(now, {});
  EXPECT_EQ(will_after(0s).override.mode, OverrideMode::kNone);
}

}  // namespace
}  // namespace tidegate::test
