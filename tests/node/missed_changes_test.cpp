// Servers on even shares that fetch the changes which they have missed, and which later ones have undone.
#include <fmt/format.h>

#include "node/small_region.h"
#include "node/worker.h"

namespace tidegate::test {
namespace {

constexpr std::uint64_t kCap = 100 * kMbps;
constexpr std::uint64_t kRaised = 400 * kCap;

// The parameter is the size of the changes between a raise and its undoing.
class MissedChanges : public SmallRegion, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    found();
    ASSERT_TRUE(save(put("acme", "10.0.0.1", kCap)).ok());
    run(100ms);
    before = version_of(0);
    let_through(0);
    run(2s);
    ASSERT_TRUE(save(put("acme", "10.0.0.1", kRaised)).ok());
    for (std::size_t i = 0; i < 60'000 / GetParam(); ++i)
      ASSERT_TRUE(save(put_scattered(fmt::format("other{}", i), GetParam(), i + 1)).ok());
    ASSERT_TRUE(save(put("acme", "10.0.0.1", kCap)).ok());
    run(3s);
    ASSERT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
  }

  // Between replicas and servers, everything passes until so many messages of the feed have reached servers.
  void let_through(int messages) {
    filter = [messages](NodeId from, NodeId to, const wire::Envelope& message) mutable {
      if (from.role == to.role) return true;
      if (messages == 0) return false;
      messages -= to.role == Role::kServer && message.has_feed() ? 1 : 0;
      return true;
    };
  }

  std::uint64_t version_of(int server) { return s(server).server->status(now).applied_version; }

  bool forwards(ServerNode& server) {
    const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(0x0a000001), 100};
    std::vector<Decision> released;
    server.release(now, released);
    Decision decision;
    server.admit(now, {&packet, 1}, {&decision, 1});
    server.sent(now);
    return decision.verdict != Verdict::kDrop;
  }

  // Returns in how many steps a server took a packet under the raised cap.
  int run_and_count_leaks(Duration span) {
    int leaks = 0;
    for (const Instant end = now + span; now < end; run(kStep)) {
      for (const NodeId id : servers) {
        ServerNode& server = *hosts.at(id).server;
        if (server.limits(1).cap(Direction::kIngress) == Rate{kRaised} && forwards(server)) ++leaks;
      }
    }
    return leaks;
  }

  std::uint64_t before = 0;
};

TEST_P(MissedChanges, NoPacketGoesByACapThatWasUndone) {
  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  EXPECT_EQ(version_of(0), a(0).allocator->applied_version());
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
  EXPECT_TRUE(forwards(*s(0).server));
}

TEST_P(MissedChanges, ARepairThatDoesNotLastLeavesTheEvenSharesAsTheyWere) {
  let_through(4);
  EXPECT_EQ(run_and_count_leaks(2s), 0);
  EXPECT_EQ(version_of(0), before);
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kHeadless);
  EXPECT_TRUE(forwards(*s(0).server));

  filter = nullptr;
  EXPECT_EQ(run_and_count_leaks(1s), 0);
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
}

TEST_P(MissedChanges, PeersGetThemFromTheOneServerThatIsBack) {
  filter = [](NodeId from, NodeId to, const wire::Envelope& message) {
    return from.role == to.role || (!message.has_slice() && (from == server_id(0) || to == server_id(0)) &&
                                    (from == allocator_id(0) || to == allocator_id(0)));
  };
  EXPECT_EQ(run_and_count_leaks(2s), 0);
  EXPECT_EQ(version_of(2), a(0).allocator->applied_version());
  EXPECT_TRUE(forwards(*s(2).server));
}

INSTANTIATE_TEST_SUITE_P(Members, MissedChanges, testing::Values(1'000, 30'000));

}  // namespace
}  // namespace tidegate::test
