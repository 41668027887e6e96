#include <gtest/gtest.h>

#include <algorithm>

#include "lease/fleet.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

class ShortLease : public testing::Test {
 protected:
  ShortLease() { fleet.run(3s); }

  [[nodiscard]] std::uint64_t lapses() const {
    std::uint64_t sum = 0;
    for (std::uint16_t server = 0; server < 8; ++server) sum += fleet.server(server).terms().short_lease - 1;
    return sum;
  }

  Fleet fleet{{.servers = 8}};
};

TEST_F(ShortLease, OfADeadServerIsProvedOverWithin200Milliseconds) {
  Duration worst{};
  for (std::uint16_t server = 0; server < 8; ++server) {
    const std::uint64_t messages = fleet.messages;
    fleet.run_until([&] { return fleet.messages > messages + server; });
    fleet.kill(server_id(server));
    const Instant killed_at = fleet.clock_of(allocator_id(0));
    worst = std::max(worst, fleet.run_until([&] {
      return std::ranges::any_of(fleet.owner_lease(0).short_silences, [&](const Silence& proof) {
        return proof.server == server && proof.proved_at > killed_at;
      });
    }));
  }
  EXPECT_LT(worst, kShortestLease + kRollCallGap + 2ms);
}

TEST_F(ShortLease, ALapseCostsNoLeaseAndTheNextStallOfThatLengthCostsNothing) {
  fleet.pause(server_id(0), 200ms);
  fleet.run(200ms + kHurriedGap);
  EXPECT_EQ(lapses(), 1);
  EXPECT_GT(fleet.server(0).terms().short_lease_until, fleet.clock_of(server_id(0)));
  for (int round = 0; round < 50; ++round) {
    fleet.run(1003ms);
    fleet.pause(server_id(0), 200ms);
  }
  EXPECT_EQ(lapses(), 1);
  EXPECT_EQ(fleet.server(0).leases_won(), 1);
}

TEST_F(ShortLease, SeldomLapsesOnTheWorstPathThatIsOwedTheFloor) {
  fleet.network = {.delay = 25ms, .loss = 0.05};
  fleet.kill(allocator_id(2));
  fleet.run(30s);
  const std::uint64_t before = lapses();
  fleet.run(600s);
  RecordProperty("lapses", std::to_string(lapses() - before));
  EXPECT_LE(lapses() - before, 8);
}

TEST_F(ShortLease, SeldomLapsesOnAQuickPathThatLosesOneMessageInAHundred) {
  fleet.network = {.delay = 1ms, .jitter = 5ms, .loss = 0.01};
  fleet.run(600s);
  RecordProperty("lapses", std::to_string(lapses()));
  EXPECT_LE(lapses(), 8);
}

}  // namespace
}  // namespace tidegate::lease
