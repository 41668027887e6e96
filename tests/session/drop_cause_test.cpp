// What servers blame for the packets that they drop, with a real owner.
#include "session/session_story.h"
#include "support/dice.h"

namespace tidegate {
namespace {

// Over half a second of an idle cap comes at once, and a busy server reads it in parts.
class ABurstReadInParts : public SessionStory, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    constexpr GroupLimits kSmall{.caps = {Rate{10'000'000}, Rate{10'000'000}}, .serial = 1};
    service.set_limits(now, 1, kSmall);
    for (Server& server : servers) server.policer.gates().set_limits(now, 1, kSmall);
    pass(2s);
  }

  void offer(std::int64_t packets) {
    const PacketHeader header{.length = 1250};
    const Charge charge{.destination = 1, .length = header.length};
    Decision decision;
    for (; packets > 0; --packets) servers[0].policer.admit(now, {&header, 1}, {&charge, 1}, {&decision, 1});
    servers[0].policer.sent(now);
  }
};

// The server may have been given the whole cap meanwhile, and then drops the rest without an ask.
TEST_P(ABurstReadInParts, IsNotBlamedOnTheSlice) {
  Dice dice(GetParam());
  std::int64_t left = 600;
  const Duration longest_gap = dice.between(1ms, 30ms);
  const std::int64_t largest_part = dice.between(2, 64);
  for (auto parts = dice.below(40); parts > 0 && left > 350; --parts) {
    const std::int64_t packets = dice.between(1, std::min(left, largest_part));
    offer(packets);
    left -= packets;
    pass(dice.between(kStep, longest_gap));
  }
  offer(left);
  pass(1s);
  std::vector<Usage> usage;
  servers[0].policer.gates().collect_usage(now, usage);
  ASSERT_EQ(usage.size(), 1);
  const std::uint64_t dropped = usage[0].offered_bytes - usage[0].forwarded_bytes;
  EXPECT_LE(usage[0].dropped_bytes[static_cast<std::size_t>(DropCause::kSliceLag)], dropped / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ABurstReadInParts, testing::Range(0, 100));

}  // namespace
}  // namespace tidegate
