// Packets that need the control thread come faster than it can take them.
#include <gtest/gtest.h>

#include <functional>

#include "node/worker_rig.h"
#include "support/known_issue.h"

namespace tidegate {
namespace {

constexpr Rate kCap{10'000'000'000};
constexpr GroupId kFirstOther = 3;
constexpr GroupId kOthers = 400;
constexpr std::size_t kFloodPerRound = 1000;  // The control thread takes 512.

// Group 1 sends one packet in each round. No cap has a slice, and the pool grants all that it is asked for.
class CrowdedWorker : public testing::Test {
 protected:
  CrowdedWorker() { rig.policer.gates().set_default_slice(rig.now, 0, 0, rig.now); }

  void add_others(GroupId parent) {
    for (GroupId slot = kFirstOther; slot < kFirstOther + kOthers; ++slot) {
      rig.table.insert(Prefix::single(WorkerRig::member_of(slot)), slot);
      rig.set_limits(slot, {.caps = {kCap, kCap}, .serial = slot, .parent = parent});
    }
    rig.idle(10ms);
  }

  void control() {
    rig.control();
    TokenClient& tokens = rig.policer.tokens();
    const AskId before = asks_;
    while (tokens.has_asks(0)) std::ignore = tokens.ask(rig.now, 0, 1s, 1000, [&](const Ask&) { ++asks_; });
    for (AskId ask = before + 1; ask <= asks_; ++ask)
      rig.policer.take(rig.now, 0, {.ask = ask, .fit = Fit::kRoom, .until = rig.now + life_of(ask)}, kNever);
  }

  void batch(const std::vector<PacketHeader>& packets) {
    Worker& worker = rig.coordinator.worker(0);
    std::vector<Decision> decisions(worker.held());
    decisions.resize(worker.release(rig.now, decisions));
    int quiet = 0;
    for (const Decision& decision : decisions) {
      const auto [at, is_quiet] = held_[decision.ticket];
      if (!passes(decision.verdict)) continue;
      ++all_passed;
      longest_hold = std::max(longest_hold, rig.now - at);
      quiet += is_quiet ? 1 : 0;
      if (is_quiet) last_quiet_hold = rig.now - at;
    }
    decisions.resize(packets.size());
    worker.admit(rig.now, packets, decisions);
    for (std::size_t i = 0; i < packets.size(); ++i) {
      if (decisions[i].verdict == Verdict::kHold)
        held_[decisions[i].ticket] = {rig.now, packets[i].destination == WorkerRig::member_of(1)};
    }
    if (rig.now < worker.send_deadline([](Instant) { return true; })) quiet_passed += quiet;
    worker.sent(rig.now);
  }

  void flood(int rounds, Duration gap, std::size_t per_round = kFloodPerRound) {
    for (int round = 0; round < rounds; ++round, rig.now += gap) {
      std::vector<PacketHeader> packets;
      for (std::size_t i = 0; i < per_round; ++i, next_ = (next_ + 1) % kOthers)
        packets.push_back({WorkerRig::kOutside, WorkerRig::member_of(kFirstOther + next_), 576});
      packets.push_back({WorkerRig::kOutside, WorkerRig::member_of(1), 1500});
      batch(packets);
      if (!is_stalled) control();
    }
  }

  void drain(Duration gap) {
    for (int round = 0; round < 100; ++round, rig.now += gap) {
      batch({});
      control();
    }
  }

  WorkerRig rig{1, /*never_holds=*/false, kCap};
  std::function<Duration(AskId)> life_of = [](AskId) { return 30ms; };  // Of a token, as it arrives.
  bool is_stalled = false;                                              // The control thread.
  int quiet_passed = 0;
  int all_passed = 0;
  Duration last_quiet_hold{};
  Duration longest_hold{};

 private:
  std::vector<std::pair<Instant, bool>> held_{kMaxHeldPackets};
  AskId asks_ = 0;
  GroupId next_ = 0;
};

TEST_F(CrowdedWorker, OneCustomersCeilingsCostAnotherNoPacketAndLittleTime) {
  add_others(2);
  flood(300, 2ms);
  drain(2ms);
  EXPECT_EQ(quiet_passed, 300);
  EXPECT_LT(last_quiet_hold, 20ms);
}

TEST_F(CrowdedWorker, ManyBusyCustomersLeaveTicketsForAQuietOne) {
  add_others(kNoGroup);
  flood(300, 2ms);
  drain(2ms);
  EXPECT_GT(quiet_passed, 0.95 * 300);
}

// The queue would otherwise stand at over 280 ms, and nobody's packets would be read in time.
TEST_F(CrowdedWorker, ManyBusyCustomersCostAQuietOneLittleTime) {
  add_others(kNoGroup);
  flood(200, 8ms);
  const int before = quiet_passed;
  flood(200, 8ms);
  EXPECT_NEAR(quiet_passed - before, 200, 2);
  EXPECT_LT(last_quiet_hold, 100ms);
}

// The quota shortens the queue to a number of packets, which this control thread takes too long over.
TEST_F(CrowdedWorker, KnownIssueAStarvedControlThreadCostsAQuietCustomerNothing) {
  add_others(kNoGroup);
  life_of = [](AskId) { return 200ms; };
  flood(100, 50ms);
  const int before = quiet_passed;
  flood(100, 50ms);
  known_issue::fails("asks-swamp-the-owner", [&] { EXPECT_NEAR(quiet_passed - before, 100, 2); });
}

TEST_F(CrowdedWorker, AStallThatPacketsCanWaitOutCostsManyCustomersNone) {
  add_others(kNoGroup);
  is_stalled = true;
  flood(200, 1ms, 50);
  is_stalled = false;
  flood(100, 1ms, 50);
  drain(1ms);
  EXPECT_EQ(all_passed, 300 * 51);
}

// An owner that is behind answers late. The worker sends a millisecond after the control thread has decided.
TEST_F(CrowdedWorker, ATokenThatIsAboutToRunOutCostsNoOtherPacket) {
  add_others(kNoGroup);
  life_of = [](AskId ask) { return ask % 50 == 0 ? 1500us : 30ms; };
  flood(300, 1ms, 100);
  drain(1ms);
  EXPECT_EQ(quiet_passed, 300);
}

TEST_F(CrowdedWorker, TheWaitForTheControlThreadComesOffAPacketsHold) {
  add_others(kNoGroup);
  flood(1, 8ms, 30'000);  // The control thread takes 470 ms over them.
  drain(8ms);
  EXPECT_GT(longest_hold, 200ms);
  EXPECT_LE(longest_hold, 300ms);
}

TEST_F(CrowdedWorker, NoPacketOfASteadyFloodWaitsTooLong) {
  add_others(kNoGroup);
  flood(200, 8ms);
  drain(8ms);
  EXPECT_GT(all_passed, 200);
  EXPECT_LE(longest_hold, 300ms);
}

}  // namespace
}  // namespace tidegate
