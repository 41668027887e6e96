// What a full slice does for TCP.
#include "datapath/policer_story.h"

namespace tidegate {
namespace {

constexpr TcpFlow kBulk = 2;
constexpr TcpFlow kOther = 3;

// One server has all of a full cap of 10 Mbps.
class TcpStory : public PolicerStory {
 protected:
  struct Sent {
    TcpFlow flow;
    int number;
    Instant at;
  };

  TcpStory() {
    add_group(1);
    std::ignore = grant(in(1), 1);
    now += 1s;
  }

  void send(TcpFlow flow, std::uint32_t length) {
    const PacketHeader header{.length = length, .tcp_flow = flow};
    const Charge charge{.destination = 1, .length = length};
    Decision decision;
    policer.admit(now, {&header, 1}, {&charge, 1}, {&decision, 1});
    policer.sent(now);
    const Sent packet{flow, ++offered, now};
    decision.verdict == Verdict::kHold ? void(waiting[decision.ticket] = packet)
                                       : note(packet, decision.verdict);
  }

  void wait(Duration span) {
    for (const Instant end = now + span; now < end; now += 100us) {
      std::vector<Decision> released;
      policer.release(now, released);
      for (const Decision& decision : released) note(waiting.at(decision.ticket), decision.verdict);
      policer.sent(now);
    }
  }

  // A packet of an unknown flow may belong to any.
  void note(const Sent& packet, Verdict verdict) {
    if (!passes(verdict)) return;
    for (const auto& [flow, number] : last_passed) {
      if (flow == packet.flow || flow == kUnknownFlow || packet.flow == kUnknownFlow) {
        EXPECT_LT(number, packet.number) << "flow " << flow << " has passed " << packet.flow;
      }
    }
    last_passed[packet.flow] = packet.number;
    last_wait[packet.flow] = now - packet.at;
    ++passed[packet.flow];
  }

  // At 120% of the cap.
  void fill(Duration span) {
    for (const Instant end = now + span; now < end; wait(1ms)) send(kBulk, 1500);
  }

  void overload() {
    gates.set_pool_far(0, false);
    gates.advise(now, {in(1), 1, {.chance = 0.8, .full = true}, /*slice_is_all=*/true});
    fill(500ms);
    passed.clear();
  }

  std::map<Ticket, Sent> waiting;
  std::map<TcpFlow, int> passed;
  std::map<TcpFlow, int> last_passed;
  std::map<TcpFlow, Duration> last_wait;
};

TEST_F(TcpStory, GetsAQueueOfTwentyMillisecondsWhichShowsAsDemand) {
  gates.set_pool_far(0, false);
  gates.advise(now, {.cap = in(1), .version = 1, .fairness = {.full = true}});
  fill(150ms);
  EXPECT_GT(last_wait.at(kBulk), 15ms);
  EXPECT_LT(last_wait.at(kBulk), 25ms);
  EXPECT_GT(gates.report(now, in(1)).demand.rate, 1.15 * gates.find(in(1))->demand.rate());
}

TEST_F(TcpStory, AcknowledgementsAndSparseFlowsPassTheQueue) {
  fill(500ms);
  for (int i = 0; i < 100; ++i) {
    fill(2ms);
    send(kOther, 52);
    if (i % 20 == 0) send(kNotTcp, 1000);
  }
  EXPECT_GT(last_wait.at(kBulk), 15ms);
  EXPECT_LT(last_wait.at(kOther), 3ms);
  EXPECT_LT(last_wait.at(kNotTcp), 3ms);
}

TEST_F(TcpStory, AcknowledgementsGetAheadAgainAfterALongPacketOfTheirFlow) {
  fill(500ms);
  for (int i = 0; i < 100; ++i) {
    fill(1ms);
    send(kOther, i < 30 ? 300 : 52);
  }
  EXPECT_LT(last_wait.at(kOther), 3ms);
}

TEST_F(TcpStory, CallBesideADownloadToTheSameAddressLosesNothing) {
  overload();
  for (int i = 0; i < 500; ++i) {
    fill(20ms);
    send(kNotTcp, 200);
  }
  wait(50ms);
  EXPECT_EQ(passed[kNotTcp], 500);
}

// If all of it were spared, the flood would leave the download a fifth of the cap.
TEST_F(TcpStory, FloodOfShortPacketsIsNotSparedAsACallIs) {
  overload();
  for (int i = 0; i < 5000; ++i) {
    for (int j = 0; j < 5; ++j) send(kNotTcp, 200);
    fill(1ms);
  }
  EXPECT_GT(8 * 1500 * passed[kBulk], 5 * 10e6 / 3);
}

TEST_F(TcpStory, EachFlowStaysInOrderWhateverIsSentOrDropped) {
  Dice dice(1);
  for (int i = 0; i < 100'000; ++i) {
    const auto flow =
        static_cast<TcpFlow>(dice.one_in(300) ? kUnknownFlow : dice.pick({0, 2, 2, 2, 3, 4, 5}));
    send(flow, dice.pick({52U, 52U, 1500U}));
    if (dice.one_in(20)) policer.evict(now, dice.below(64));
    wait(100us * dice.below(8));
  }
  EXPECT_EQ(last_passed.size(), 6);
}

}  // namespace
}  // namespace tidegate
