// Both recoveries of the manual, while nodes of the history that they leave return at random moments.
// TIDEGATE_SEEDS=FIRST-LAST runs other seeds than the default.
#include <gmock/gmock.h>

#include "base/status.h"
#include "consensus/seeds.h"
#include "node/small_region.h"

namespace tidegate::test {
namespace {

class RandomRecovery : public SmallRegion, public testing::WithParamInterface<std::uint64_t> {
 protected:
  RandomRecovery() {
    random.seed(GetParam());
    if (below(2) == 0) snapshot_after_bytes = 500;
    found();
  }

  int below(int bound) { return static_cast<int>(random() % bound); }
  void dawdle() { run(1ms * below(below(2) == 0 ? 50 : 1500)); }

  void write_some(std::uint64_t mbps, int replica) {
    for (int left = 1 + below(30); left > 0; --left)
      ASSERT_EQ(save(put("acme", "100.64.0.1", (mbps + left - 1) * kMbps), replica), absl::OkStatus());
  }

  // Leaves copies of the allocators' disks from different moments.
  void live_a_while() {
    for (int round = 0; round < 4; ++round) {
      write_some(100, below(3));
      dawdle();
      for (const NodeId id : allocators) {
        if (round == 0 || below(3) == 0) old[id] = hosts.at(id).log;
      }
      if (below(3) != 0) continue;
      start(below(2) == 0 ? allocators : std::vector{allocators[below(3)]});
      run(1500ms);
    }
    write_some(200, 0);
    dawdle();
  }

  // Between the operator's steps.
  void let_something_return() {
    dawdle();
    if (!returns.empty() && below(2) == 0) {
      std::swap(returns[below(static_cast<int>(returns.size()))], returns.back());
      returns.back()();
      returns.pop_back();
    }
    dawdle();
  }

  void cut_and_expect_it_to_bind() {
    let_something_return();
    run(1s);
    write_some(20, 1);
    while (!returns.empty()) let_something_return();
    run(2s);
    for (const NodeId id : servers) {
      if (hosts.at(id).server->status(now).lease_state == LeaseState::kLeased) expect_cut(id);
    }
  }

  void expect_cut(NodeId server) {
    const GroupPtr group = a(1).allocator->config().find("acme");
    ASSERT_TRUE(group);
    EXPECT_EQ(hosts.at(server).server->limits(group->id).caps[0], Rate{20 * kMbps}) << to_string(server);
    EXPECT_EQ(hosts.at(server).server->status(now).lease_state, LeaseState::kLeased) << to_string(server);
  }

  void finish() {
    ASSERT_TRUE(a(1).allocator) << a(1).exit_status;
    ASSERT_TRUE(a(2).allocator) << a(2).exit_status;
    if (!a(0).allocator) {
      a(0).log = {};
      start({allocators[0]});
    }
    run(2s);
    for (const int replica : {1, 2}) {
      start({allocators[replica]});
      run(1500ms);
    }
    for (int replica = 0; replica < 3; ++replica) {
      ASSERT_TRUE(a(replica).allocator) << a(replica).exit_status;
      ASSERT_EQ(read(replica), absl::OkStatus());
      EXPECT_EQ(a(replica).allocator->config().find("acme")->limits.caps[0], Rate{20 * kMbps}) << replica;
    }
    for (const NodeId id : servers) expect_cut(id);
  }

  std::map<NodeId, consensus::DiskContents> old;
  std::vector<std::function<void()>> returns;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRecovery,
                         testing::Range(consensus::seeds_to_play("1-8").front(),
                                        consensus::seeds_to_play("1-8").back() + 1));

TEST_P(RandomRecovery, FromTrustedDisks) {
  live_a_while();
  a(0).frozen = s(2).frozen = true;
  kill({allocators[1], allocators[2], servers[0], servers[1]});
  returns = {[this] { s(2).frozen = false; },
             [this] { below(2) == 0 ? start({allocators[0]}) : void(a(0).frozen = false); }};
  a(1).log = old.at(allocators[1]);
  a(2).log = below(3) == 0 ? consensus::DiskContents{} : old.at(allocators[2]);
  for (const int replica : {1, 2}) {
    start({allocators[replica]}, {.trust_disk = true});
    let_something_return();
  }
  start({servers[0], servers[1]});
  cut_and_expect_it_to_bind();
  finish();
}

TEST_P(RandomRecovery, IntoANewRegion) {
  live_a_while();
  s(2).frozen = true;
  kill(allocators);
  dawdle();
  kill({servers[0], servers[1]});
  returns = {[this] { s(2).frozen = false; }};
  for (const NodeId id : allocators) hosts.at(id).log = {};
  for (const NodeId id : allocators) {
    start({id}, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
    let_something_return();
  }
  run(1s);
  start({servers[0], servers[1]});
  returns.emplace_back([this] {
    kill({allocators[0]});
    a(0).log = old.at(allocators[0]);
    start({allocators[0]});
  });
  run(2s);
  cut_and_expect_it_to_bind();
  start({servers[2]});
  finish();
}

TEST_P(RandomRecovery, IntoANewRegionWithServersThatStartEarly) {
  live_a_while();
  kill(allocators);
  dawdle();
  kill({servers[0], servers[1]});
  returns = {[this] { start({servers[0]}); }, [this] { start({servers[1]}); }};
  let_something_return();
  for (const NodeId id : allocators) hosts.at(id).log = {};
  for (const NodeId id : allocators) {
    start({id}, {.bootstrap = bootstrap_of(small_region(), unix_ms())});
    let_something_return();
  }
  run(2s);
  cut_and_expect_it_to_bind();
  expect_cut(servers[0]);
  expect_cut(servers[1]);
  start({servers[2]});
  finish();
}

}  // namespace
}  // namespace tidegate::test
