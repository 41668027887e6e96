// Who asks first, and for how much, when there is no room for every ask.
#include "datapath/policer_story.h"

namespace tidegate {
namespace {

class AskTurns : public PolicerStory {
 protected:
  AskTurns() {
    gates.set_pool_far(0, false);
    policer.set_answer_time(0, 1ms);
    add_group(1);
    add_group(2);
  }

  std::vector<Ask> take_turn() {
    std::vector<Ask> asks;
    for (const Ticket late :
         policer.tokens().ask(now, 0, 1ms, 1, [&](const Ask& ask) { asks.push_back(ask); }))
      policer.evict(now, late);
    return asks;
  }
};

TEST_F(AskTurns, AGroupHasOneForAllOfItsCeilings) {
  for (GroupId ceiling = 3; ceiling < 50; ++ceiling) {
    add_group(ceiling, kTenMegabits, {.parent = 1});
    offer({kNoGroup, ceiling, 1000});
  }
  ASSERT_EQ(take_turn().at(0).parts[0].cap, in(3));
  offer({kNoGroup, 2, 1000});
  EXPECT_EQ(take_turn().at(0).parts[0].cap, in(2));
  EXPECT_EQ(take_turn().at(0).parts[0].cap, in(4));
}

TEST_F(AskTurns, AGroupThatIsBehindAsksForLongerRuns) {
  for (int i = 0; i < 200; ++i) offer({kNoGroup, 1, 200});
  EXPECT_EQ(take_turn().at(0).bytes, 1200);
  pass(200us);
  EXPECT_EQ(take_turn().at(0).bytes, 3000);
}

TEST_F(AskTurns, AGroupThatStaysBehindLosesItsOldPacketsAndStillShowsItsDemand) {
  for (int i = 0; i < 20; ++i) offer({kNoGroup, 1, 1500});
  const std::size_t asked = take_turn().size();
  pass(50ms);
  offer({kNoGroup, 2, 1000});
  take_turn();
  pass(50ms);
  offer({kNoGroup, 1, 1000});
  const std::vector<Ask> asks = take_turn();
  ASSERT_EQ(asks.size(), 1);
  EXPECT_EQ(asks[0].bytes, 1000);
  EXPECT_EQ(asks[0].parts[0].demand, (20 - asked) * 1500 + 1000);
  EXPECT_EQ(dropped_by(in(1)), (20 - asked) * 1500);
}

TEST_F(AskTurns, PacketsThatHaveWaitedForAnOwnerAreStillAskedFor) {
  for (int i = 0; i < 20; ++i) offer({kNoGroup, 1, 1500});
  const std::size_t asked = take_turn().size();
  pass(200ms);
  const std::vector<Ask> asks = take_turn();
  ASSERT_EQ(asks.size(), asked);
  EXPECT_EQ(asks[0].parts[0].demand, 0);
}

}  // namespace
}  // namespace tidegate
