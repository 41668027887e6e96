#include "telemetry/herald.h"

#include <gmock/gmock.h>

namespace tidegate::telemetry {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

class HeraldTest : public testing::Test, public Outbox {
 protected:
  void send(NodeId to, const wire::Envelope& message) override {
    EXPECT_TRUE(message.telemetry().answer().has_running_since());
    told.push_back(to);
  }

  void learn_region() {
    Region region;
    region.servers = {{server_id(0)}, {server_id(1)}};
    region.replicas = {{allocator_id(0)}};
    herald.set_region(region);
  }

  // Calls it whenever it asks to be.
  void run_until(Duration since_start) {
    while (next <= Instant{} + since_start) next = herald.keep_telling(next);
  }

  Herald herald{server_id(0), *this};
  Instant next{};
  std::vector<NodeId> told;
};

// Word of a second that the last process stated as idle would make a false gap.
TEST_F(HeraldTest, IsSilentUntilJustBeforeAServerCanHaveALease) {
  learn_region();
  run_until(900ms);
  EXPECT_THAT(told, IsEmpty());
  run_until(999ms);
  EXPECT_THAT(told, UnorderedElementsAre(server_id(1), allocator_id(0)));
}

TEST_F(HeraldTest, TellsSoonAfterALongWaitForTheRosterAndThenSeldom) {
  run_until(1h);
  learn_region();
  run_until(1h + 200ms);
  EXPECT_EQ(told.size(), 2);
  run_until(2h);
  EXPECT_LT(told.size(), 2 * 130);
}

}  // namespace
}  // namespace tidegate::telemetry
