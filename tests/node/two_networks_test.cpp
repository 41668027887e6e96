// How a full cap is shared among addresses that are on several VXLAN networks.
#include <numeric>

#include "config/state/minimums.h"
#include "node/small_region.h"
#include "node/worker.h"

namespace tidegate::test {
namespace {

constexpr std::uint32_t kLength = 1250;

struct Flow {
  std::string destination;
  double offered;  // In caps.
};

// The parameter is the cap in Mbps. The control thread decides a small one's packets, and lanes a large
// one's.
class TwoNetworks : public SmallRegion, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static std::uint64_t cap() { return GetParam() * kMbps; }

  void set_group(const std::string& members, const std::string& favourite = "") {
    found();
    wire::GroupChange change = put("acme", members, cap());
    if (!favourite.empty()) {
      *change.mutable_put()->add_minimums() =
          to_spec(Minimum{parse_member(favourite).value(), {Rate{cap() * 8 / 10}, Rate{}}});
    }
    ASSERT_TRUE(save(change).ok());
    run(200ms);
  }

  // What each flow gets in the third second, in caps.
  std::vector<double> shares_of(const std::vector<Flow>& flows) {
    const double part = 8.0 * kLength / static_cast<double>(cap());
    ServerNode& server = *s(0).server;
    std::vector<double> got(flows.size());
    std::map<Ticket, std::size_t> held;
    std::vector<double> offered;
    std::vector<PacketHeader> packets;
    for (const Flow& flow : flows) {
      offered.push_back(flow.offered);
      packets.push_back({Address::ipv4(0xc0000201), parse_member(flow.destination).value().base, kLength});
    }
    std::discrete_distribution<std::size_t> pick(offered.begin(), offered.end());
    double due = 0;
    for (const Instant start = now; now < start + 3s; run(kStep)) {
      const auto count = [&](std::size_t flow, const Decision& decision) {
        if (decision.verdict == Verdict::kHold) held[decision.ticket] = flow;
        if (passes(decision.verdict) && now >= start + 2s) got[flow] += part;
      };
      std::vector<Decision> released;
      server.release(now, released);
      for (const Decision& decision : released) count(held[decision.ticket], decision);
      due += std::reduce(offered.begin(), offered.end()) * to_seconds(kStep);
      while (due >= part) {
        due -= part;
        const std::size_t flow = pick(random);
        Decision decision;
        server.admit(now, {&packets[flow], 1}, {&decision, 1});
        count(flow, decision);
      }
      server.sent(now);
    }
    return got;
  }
};

TEST_P(TwoNetworks, AFloodOnOneLeavesTheSameAddressOnTheOtherItsFairShare) {
  set_group("10.0.0.1@7 10.0.0.1@8");
  EXPECT_GT(shares_of({{"10.0.0.1@7", 4}, {"10.0.0.1@8", 0.3}})[1], 0.27);
}

TEST_P(TwoNetworks, AMinimumOnOneIsNotTakenByAFloodOnTheOther) {
  set_group("2001:db8::1@7 2001:db8::1@8", "2001:db8::1@8");
  EXPECT_GT(shares_of({{"2001:db8::1@7", 4}, {"2001:db8::1@8", 1}})[1], 0.72);
}

TEST_P(TwoNetworks, ADefaultMemberIsOnItsNetworkUnlessAPlainOneHasTheAddress) {
  set_group("default:10.0.0.0/24@7 default:10.0.0.0/24@8 10.0.0.2");
  const auto got = shares_of({{"10.0.0.1@7", 1}, {"10.0.0.1@8", 1}, {"10.0.0.2@7", 1}, {"10.0.0.2@8", 1}});
  EXPECT_NEAR(got[2] + got[3], 0.33, 0.07);
}

TEST_P(TwoNetworks, APlainMemberHasItsMinimumOnAnyNetwork) {
  set_group("10.0.0.1@7 10.0.0.2", "10.0.0.2");
  const auto got = shares_of({{"10.0.0.1@7", 4}, {"10.0.0.2@7", 0.5}, {"10.0.0.2@8", 0.5}});
  EXPECT_GT(got[1] + got[2], 0.72);
}

INSTANTIATE_TEST_SUITE_P(Caps, TwoNetworks, testing::Values(20, 400));

}  // namespace
}  // namespace tidegate::test
