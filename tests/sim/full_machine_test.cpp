// Nodes that are short of CPU must slow the region down, and not bring it down. See journal/late-nodes.md.
#include "sim/known_miss.h"
#include "sim/sharing_story.h"

namespace tidegate::sim {
namespace {

constexpr Duration kFrom = 1s;
constexpr Duration kUntil = 3s;

// Its code is slow, so that a few servers fill a core as soon as many real ones would.
struct SlowRegion : Sharers {
  SlowRegion(std::uint16_t servers, std::uint64_t seed) : Sharers(servers, kUntil + 2s, seed) {
    constexpr int kSlowdown = 6;
    Conditions& conditions = plan.conditions;
    conditions.allocator_code = {
        .step = kSlowdown * 1us, .message = kSlowdown * 5us, .slice_byte = kSlowdown * 60ns};
    conditions.server_code = {.step = kSlowdown * 1us,
                              .message = kSlowdown * 5us,
                              .slice_byte = kSlowdown * 30ns,
                              .packet = kSlowdown * 4us,
                              .forwarding = kSlowdown * 6us};
    conditions.slice_threads.count = 1;
    conditions.knows_arrivals = true;
    conditions.longest_unread = 90ms;
  }

  // Caps of 1 to 5 Mbps, each on up to eight servers.
  void add_customers(int count, double full_part, Duration from = 0s, Duration until = kForever) {
    scenario::Random& random = script.random();
    const std::uint32_t servers = script.servers();
    for (int i = 0; i < count; ++i) {
      const Rate cap = mbps(1 + i % 5);
      const double load = i < count * full_part ? random.between(1.1, 1.6) : random.between(0.1, 0.4);
      const std::uint32_t spread = 1 + random.below(std::min(8U, servers));
      offer(script.add_neighbour(cap),
            {static_cast<std::uint64_t>(load * static_cast<double>(cap.bits_per_second))}, 1500,
            server_range(random.below(servers - spread + 1), spread));
      last_row().start = from;
      last_row().end = std::min(until, last_row().end);
    }
  }

  void limit_cores(const std::string& nodes, double cores, Duration from, Duration until) {
    plan.mishaps.push_back(
        {Mishap::Kind::kFewCores, from, until - from, *scenario::parse_node_list(nodes), cores});
  }

  // Returns the least that it forwards in a second of the trouble, over what it does once that has passed.
  [[nodiscard]] double least_part_forwarded() const {
    const Outcome outcome = simulate(plan, {});
    for (const Violation& violation : outcome.violations)
      EXPECT_EQ(violation.check, "floor") << violation.detail;
    EXPECT_EQ(outcome.leases_lost, 0);
    const std::int64_t whole_again = kUntil / 1s + 1;
    EXPECT_LT(outcome.report.shortfall.by_second.at(whole_again).shortfall(), 0.02);
    std::map<std::int64_t, double> forwarded;
    for (const audit::PacketRecord& packet : outcome.packets) ++forwarded[micros(packet.received_us) / 1s];
    double least = 1;
    for (std::int64_t second = kFrom / 1s; second < whole_again; ++second)
      least = std::min(least, forwarded[second] / forwarded[whole_again]);
    return least;
  }
};

class FullMachine : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FullMachine, AFleetUnderTwiceItsLoad) {
  SlowRegion region(32, GetParam());
  region.add_customers(120, 0.1);
  region.add_customers(120, 0.1, kFrom, kUntil);
  region.limit_cores("s0-31 a0-2", 2, 0s, 1min);
  EXPECT_GT(region.least_part_forwarded(), 0.9);
}

TEST_P(FullMachine, SmallFullCapsUnderTwiceTheirLoad) {
  SlowRegion region(12, GetParam());
  region.add_customers(20, 0.8);
  region.add_customers(20, 0.8, kFrom, kUntil);
  region.limit_cores("s0-11 a0-2", 1, 0s, 1min);
  EXPECT_GT(region.least_part_forwarded(), 0.9);
}

TEST_P(FullMachine, ATenthOfTheServersWithAQuarterOfWhatTheyNeed) {
  SlowRegion region(30, GetParam());
  region.add_customers(100, 0.1);
  for (const char* const server : {"s4", "s14", "s24"}) region.limit_cores(server, 0.018, kFrom, kUntil);
  EXPECT_GT(region.least_part_forwarded(), 0.9);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullMachine, testing::Values(1, 2));

// Nearly every packet needs a token, and few come until its shards have gone to the others.
TEST(FloorKnownIssue, AnAllocatorWithAQuarterOfWhatItNeeds) {
  double least = 1;
  for (std::uint64_t seed = 1; seed <= 8 && least >= kFloor; ++seed) {
    SlowRegion region(12, seed);
    region.add_customers(30, 0.8);
    region.limit_cores("a0", 0.06, kFrom, kUntil);
    least = region.least_part_forwarded();
  }
  expect_known_miss("stalling-owner", least, 0.75);
}

}  // namespace
}  // namespace tidegate::sim
