// Compares the bills with the packets that arrived, under random faults.
#include <fmt/format.h>

#include <fstream>
#include <random>

#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;

struct Customer {
  const char* group;
  Address member;
};

constexpr std::array kCustomers = {Customer{"acme", kMember}, Customer{"open", Address::ipv4(0x64400101)},
                                   Customer{"shadow", Address::ipv4(0x64400201)},
                                   Customer{"roofed", Address::ipv4(0x64400301)}};

// Each customer offers 12 Mbps, which is over every limit here.
constexpr const char* kGroups = R"(name,mode,ingress_cap,egress_cap,members,shadow,ceilings
open,strict,unlimited,10Mbps,100.64.1.1,false,
shadow,strict,10Mbps,10Mbps,100.64.2.1,true,
roofed,loose,100Mbps,100Mbps,100.64.3.0/24,false,100.64.3.1=10Mbps
)";
constexpr std::uint64_t kBytesPerSecondAndServer = 500'000;

class BillCheck : public WatchedCluster, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    WatchedCluster::SetUp();
    std::ofstream(scratch.path() / "groups.csv") << kGroups;
    run({"import", scratch.path() / "groups.csv", "--wait"});
  }

  // Each is an action and the kind of node that it is for.
  void send_through(const std::vector<std::pair<std::string, char>>& faults) {
    std::vector<Flow> flows;
    for (const Customer& customer : kCustomers) {
      for (std::size_t via = 0; via < 3; ++via) {
        flows.emplace_back(server(via).data, Rate{8 * kBytesPerSecondAndServer}, customer.member);
      }
    }
    fault({"save_disk", "s0-2"});
    for (const auto& [action, role] : faults) {
      sleep_for(1ms * static_cast<std::int64_t>(random_() % 1500));
      const std::string target = fmt::format("{}{}", role, random_() % 3);
      history_ += fmt::format("{} {}; ", action, target);
      fault({action, target});
      sleep_for(1ms * static_cast<std::int64_t>(random_() % 1500));
      fault({"heal"});
      fault({"resume", "all"});
      fault({"start", "all"});
      ASSERT_TRUE(settles()) << history_;
    }
  }

  std::vector<std::pair<std::string, char>> some_of(std::vector<std::pair<std::string, char>> faults,
                                                    std::size_t count) {
    std::ranges::shuffle(faults, random_);
    faults.resize(count);
    return faults;
  }

  // Of the intervals that have either: the bytes and the gaps.
  json bill(const Customer& customer, std::size_t replica) {
    const json answer = get(fmt::format("/v1/usage/{}", customer.group), {{"from", "1h"}}, replica);
    if (!answer.contains("intervals")) return {};
    json bill = {{"bytes", answer["ingress"]["bytes"]}, {"gap_seconds", 0}};
    for (const json& interval : answer["intervals"]) {
      for (const json& gap : interval["gaps"]) {
        bill["gap_seconds"] = bill["gap_seconds"].get<int>() + gap["seconds"].get<int>();
      }
    }
    return bill;
  }

  // Returns the seconds of gaps. The replicas compare their books every 30 s.
  std::uint64_t expect_true_bills() {
    let_seconds_end();
    std::uint64_t gap_seconds = 0;
    for (const Customer& customer : kCustomers) {
      std::array<json, 3> bills;
      const bool agree = wait_until(2 * kPatience, [&] {
        for (std::size_t replica = 0; replica < 3; ++replica) bills.at(replica) = bill(customer, replica);
        return bills[0].is_object() && bills[0] == bills[1] && bills[0] == bills[2];
      });
      SCOPED_TRACE(fmt::format("{} after {}{}", customer.group, history_, json(bills).dump()));
      EXPECT_TRUE(agree);
      if (!agree) continue;
      const std::uint64_t arrived = sunk_bytes_for(customer.member);
      const std::uint64_t billed = bills[0]["bytes"];
      gap_seconds = bills[0]["gap_seconds"];
      EXPECT_GT(billed, 0);
      EXPECT_LE(billed, arrived);
      // A second can hold the backlog of a pause.
      EXPECT_LE(arrived, billed + gap_seconds * 4 * kBytesPerSecondAndServer);
    }
    return gap_seconds;
  }

 private:
  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  std::string history_;
};

const std::vector<std::pair<std::string, char>> kHarmless = {
    {"stop", 's'}, {"pause", 's'}, {"partition", 's'}, {"mute", 's'},     {"stop", 'a'},
    {"kill", 'a'}, {"pause", 'a'}, {"wipe", 'a'},      {"partition", 'a'}};

TEST_P(BillCheck, IsExactWhileNoServerCrashes) {
  send_through(some_of(kHarmless, 6));
  EXPECT_EQ(expect_true_bills(), 0);
}

TEST_P(BillCheck, IsLowerOnlyByItsGapsWhenServersCrashAndADiskIsLost) {
  auto faults = some_of(kHarmless, 3);
  faults.insert(faults.end(), {{"kill", 's'}, {"kill", 's'}, {GetParam() % 2 == 0 ? "wipe" : "rewind", 's'}});
  send_through(some_of(faults, faults.size()));
  EXPECT_GT(expect_true_bills(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BillCheck, testing::Values(1, 2));

}  // namespace
}  // namespace tidegate::monitor
