// Bills under random faults of every kind, while servers and replicas come and go.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "telemetry/fake_region.h"

namespace tidegate::telemetry {
namespace {

constexpr std::uint16_t kMostServers = 8;  // Each carries a group of its own.
constexpr std::uint64_t kRate = 1000;
constexpr int kFirstHarshSeed = 1'000'000;  // From here on, any number of servers and their disks are lost.

constexpr Key key_at(std::uint16_t server) { return key_of(server + 1, Direction::kIngress); }

struct Bill {
  std::vector<std::uint64_t> bytes;
  std::vector<Second> gaps;

  bool operator==(const Bill&) const = default;
};

void PrintTo(const Bill& bill, std::ostream* out) {  // NOLINT(readability-identifier-naming): gtest's name.
  *out << fmt::format("bytes {}, gaps {}", fmt::join(bill.bytes, " "), fmt::join(bill.gaps, " "));
}

class FleetChangesTest : public testing::TestWithParam<int> {
 protected:
  FleetChangesTest() {
    for (std::uint16_t server = 0; server < kMostServers; ++server)
      region.name({server + 1U, std::to_string(server)});
    for (const NodeId server : servers) carry(server);
    region.run(10s);
  }

  void carry(NodeId server) { region.offer(server, passing(key_at(server.index), kRate)); }
  NodeId pick(const std::vector<NodeId>& nodes) { return nodes[random() % nodes.size()]; }
  void note(const char* action, NodeId node) {
    history += fmt::format("{}: {} {}\n", region.now() - FakeRegion::kStart, action, to_string(node));
  }

  bool is_well(NodeId node) { return region.is_up(node) && !cut_off.contains(node); }
  std::ptrdiff_t booking() {
    return std::ranges::count_if(replicas, [&](NodeId replica) {
      return is_well(replica) && region.hub(replica.index).holdings().at(replica).whole;
    });
  }
  bool majority_can_book() { return booking() > std::ssize(replicas) / 2; }
  bool all_can_book() { return booking() == std::ssize(replicas); }

  void mend(NodeId node) {
    note("mend", node);
    region.cut_off(node, false);
    cut_off.erase(node);
    if (region.is_up(node)) return;
    region.start(node);
    if (!all_can_book()) unheard.insert(node);
  }

  void cut(NodeId node) {
    note("cut off", node);
    region.cut_off(node, true);
    cut_off.insert(node);
  }

  void remove(NodeId server) {
    note("remove", server);
    region.remove_server(server);
    std::erase(servers, server);
  }

  void disturb_a_server() {
    const NodeId server = pick(servers);
    if (!is_well(server)) {
      if (!may_remove_dead || random() % 4 > 0 || servers.size() == 1) return mend(server);
      may_remove_dead = harsh;
      region.kill(server);
      lossy.insert(server.index);
      return remove(server);
    }
    const auto dice = random() % 8;
    if (dice == 0) return cut(server);
    if (dice <= 2 && next_server < kMostServers && majority_can_book()) {
      note("add", servers.emplace_back(server_id(next_server++)));
      region.add_server(servers.back());
      return carry(servers.back());
    }
    if (dice <= 4 && drains && servers.size() > 2 && majority_can_book()) {
      region.drain(server);
      region.run(4s);
      region.stop(server);
      return remove(server);
    }
    if (dice == 5 || !region.knows_time(server)) lossy.insert(server.index);
    note(dice == 5 ? "kill" : "stop", server);
    dice == 5 ? region.kill(server) : region.stop(server);
    if (!may_lose_disk || unheard.contains(server)) return;
    if (!saved.insert(server).second) return lose_disk(server);
    region.save_disk(server);
  }

  void lose_disk(NodeId server) {
    may_lose_disk = harsh;
    lossy.insert(server.index);
    const bool wipes = random() % 2 == 0;
    note(wipes ? "wipe" : "rewind", server);
    wipes ? region.wipe(server) : region.rewind(server);
  }

  void disturb_a_replica() {
    const NodeId replica = pick(replicas);
    if (!is_well(replica)) return mend(replica);
    const auto dice = random() % 6;
    if (dice == 0) return cut(replica);
    if (dice == 1 && std::ranges::all_of(replicas, [&](NodeId one) { return is_well(one); }))
      return replace(replica);
    // One disk may go, as a majority has booked whatever no server holds.
    const bool wipes = dice == 2 && !std::exchange(wiped, true);
    note(wipes ? "wipe" : "kill", replica);
    wipes ? region.wipe(replica) : region.kill(replica);
  }

  void replace(NodeId leaver) {
    note("replace", leaver);
    std::erase(replicas, leaver);
    region.add_replica(replicas.emplace_back(allocator_id(next_replica++)));
    Hub& asked = region.hub(replicas.front().index);
    for (int waited = 0; !check_removal(asked.holdings(), leaver, replicas, false).ok(); region.run(1s))
      ASSERT_LT(++waited, 3 * kInterval) << history;
    region.remove_replica(leaver);
  }

  std::optional<Bill> bill(NodeId replica, std::uint16_t server) {
    const auto page = region.usage(replica.index, {.name = std::to_string(server)});
    if (!page.ok()) return std::nullopt;
    Bill bill{.bytes = page->report.groups.at(0).directions[0].bytes};
    for (const IntervalState& interval : page->report.intervals) {
      const auto gap = std::ranges::find(interval.gaps, server, &Gap::server);
      bill.gaps.push_back(gap == interval.gaps.end() ? 0 : gap->seconds);
    }
    return bill;
  }

  // The second that is being recorded may be missing.
  void expect_true(NodeId replica, std::uint16_t server, const Bill& bill, std::uint64_t slack) {
    const std::uint64_t billed = std::reduce(bill.bytes.begin(), bill.bytes.end());
    const std::uint64_t gaps = std::reduce(bill.gaps.begin(), bill.gaps.end());
    const std::uint64_t forwarded = region.forwarded(key_at(server));
    EXPECT_TRUE(billed <= forwarded && forwarded <= billed + kRate * (gaps + slack))
        << fmt::format("{} for s{} at {}: {} of {}; ", to_string(replica), server,
                       region.now() - FakeRegion::kStart, billed, forwarded)
        << testing::PrintToString(bill) << "\n"
        << history;
  }

  std::mt19937 random{static_cast<std::uint32_t>(GetParam())};
  FakeRegion region{3, 3, static_cast<std::uint64_t>(GetParam())};
  std::vector<NodeId> servers = {server_id(0), server_id(1), server_id(2)};
  std::vector<NodeId> replicas = {allocator_id(0), allocator_id(1), allocator_id(2)};
  std::uint16_t next_server = 3;
  std::uint16_t next_replica = 3;
  std::set<NodeId> cut_off;
  std::set<std::uint16_t> lossy;  // Servers that may leave a gap.
  std::set<NodeId> unheard;       // They may have had a run that a replica knows nothing of.
  bool wiped = false;

  const bool harsh = GetParam() >= kFirstHarshSeed;
  const bool drains = harsh || GetParam() % 3 == 0;
  bool may_remove_dead = harsh || GetParam() % 3 == 1;
  bool may_lose_disk = harsh || GetParam() % 3 == 2;
  std::set<NodeId> saved;
  std::string history;
};

TEST_P(FleetChangesTest, BillsAreTrueAllAlongAndEndTheSameEverywhereWithGapsOnlyForLosses) {
  region.set_loss(0.02);
  for (int fault = 0; fault < 24 && !HasFailure(); ++fault) {
    random() % 2 == 0 ? disturb_a_server() : disturb_a_replica();
    const Duration wait =
        1s + 1ms * static_cast<std::int64_t>(random() % (random() % 3 == 0 ? 300'000 : 10'000));
    region.run(wait);
    for (const NodeId replica : replicas) {
      for (std::uint16_t server = 0; server < next_server && region.is_up(replica); ++server) {
        if (const std::optional<Bill> seen = bill(replica, server)) expect_true(replica, server, *seen, 3);
      }
    }
  }
  if (HasFailure()) return;
  region.set_loss(0);
  for (const std::vector<NodeId>& nodes : {servers, replicas}) {
    for (const NodeId node : nodes) mend(node);
  }
  region.run((interval_of(region.now()) + 2 * kInterval + 100 - region.now()) * 1s);
  region.stop_traffic();
  region.run(3s);
  for (std::uint16_t server = 0; server < next_server && !HasFailure(); ++server) {
    SCOPED_TRACE(fmt::format("s{} after\n{}", server, history));
    const std::optional<Bill> first = bill(replicas[0], server);
    ASSERT_TRUE(first);
    expect_true(replicas[0], server, *first, 0);
    if (!lossy.contains(server)) {
      EXPECT_THAT(first->gaps, testing::Each(0));
    }
    for (const NodeId replica : replicas) EXPECT_EQ(bill(replica, server), first) << to_string(replica);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FleetChangesTest, testing::Range(0, 60));
INSTANTIATE_TEST_SUITE_P(HarshSeeds, FleetChangesTest, testing::Range(kFirstHarshSeed, kFirstHarshSeed + 30));

}  // namespace
}  // namespace tidegate::telemetry
