// The upgrade of a region in which replicas of 0.4.0 may have differed on an import.
#include <gmock/gmock.h>

#include "datapath/policer.h"
#include "node/small_region.h"

namespace tidegate::test {
namespace {

using testing::ContainsRegex;
using testing::IsEmpty;

constexpr std::uint32_t kImported = 0x64410000;

class OldSplit : public SmallRegion {
 protected:
  // The first page of slots is full, and its last group fills a step of carrying by itself.
  void SetUp() override {
    found(kFirstLevel);
    std::vector<wire::GroupChange> changes = {put("acme", "10.0.0.1", 80 * kMbps)};
    for (int slot = 2; slot < 511; ++slot) changes.push_back(put(fmt::format("filler{}", slot), ""));
    commit(batch(changes));
    wire::GroupChange last = named("last");
    *last.mutable_put() = many_rows(1, 4000, 0x64400000).front().spec;
    commit(batch({last}));
  }

  wire::CommandResult commit(const wire::Command& command) {
    std::optional<wire::CommandResult> result;
    a(1).allocator->submit(now, command, [&](Instant, const auto& answer) { result = answer.value(); });
    while (!result) run(kStep);
    run(100ms);
    return *result;
  }

  // An importer of 0.4.0 left out the last step. s0 is then fed as by a replica that refused the commit.
  void cut_acme_by_import(bool splits) {
    std::vector<ImportRow> rows = many_rows(2, 2600, kImported);
    rows.push_back({"acme", put("acme", "10.0.0.1", 20 * kMbps).put()});
    if (splits) filter = std::bind_front(&OldSplit::discard_stage_on_s0, this);
    for (Import import(std::move(rows), ImportMode::kMerge, {}); !import.done();) {
      wire::CommandResult result = commit(import.next_command());
      if (splits) result.clear_more();
      import.on_result(result);
    }
    filter = nullptr;
  }

  bool discard_stage_on_s0(NodeId from, NodeId to, wire::Envelope message) {
    if (to != servers[0] || !message.feed().has_deltas()) return true;
    for (std::string& bytes : *message.mutable_feed()->mutable_deltas()->mutable_deltas()) {
      wire::Delta delta;
      if (delta.ParseFromString(bytes) && delta.stage_end() == wire::Delta::COMMIT)
        delta.set_stage_end(wire::Delta::DISCARD);
      bytes = delta.SerializeAsString();
    }
    s(0).later([=, this] { s(0).server->receive(now, from, message); });
    return false;
  }

  void write_clashing(const std::string& name) {
    EXPECT_FALSE(save(put(name, to_string(Address::ipv4(kImported)))).ok());
  }

  void restart_allocators() {
    for (const NodeId allocator : allocators) {
      start({allocator});
      run(2s);
    }
  }

  Rate cap_on_s0() {
    return s(0).server->policer().gates().limits(a(0).allocator->config().find("acme")->id).caps[0];
  }
};

TEST_F(OldSplit, ServersLoadTheGroupsOfTheRestartedReplicas) {
  cut_acme_by_import(/*splits=*/true);
  restart_allocators();
  EXPECT_EQ(cap_on_s0(), Rate{20 * kMbps});
  EXPECT_EQ(s(0).server->status(now).lease_state, LeaseState::kLeased);
  EXPECT_THAT(a(0).allocator->problems(now), IsEmpty());
}

TEST_F(OldSplit, AReplicaThatWouldLoseAWriteStopsAndPrintsIt) {
  cut_acme_by_import(/*splits=*/true);
  write_clashing("late");
  const ConfigVersion version = a(1).allocator->applied_version();
  for (int attempt = 0; attempt < 2; ++attempt) {
    start({allocators[0]});
    run(2s);
    EXPECT_FALSE(a(0).allocator);
    EXPECT_THAT(std::string(std::exchange(a(0).exit_status, {}).message()),
                ContainsRegex("PUT late; mode strict; ingress_cap .*; members 100.65.0.0$"));
  }
  EXPECT_EQ(a(1).allocator->applied_version(), version) << "the others are as they were";
}

TEST_F(OldSplit, NoReplicaServesAfterAWholeRestartUntilTheLossIsAccepted) {
  cut_acme_by_import(/*splits=*/true);
  write_clashing("late");
  kill(allocators);
  start(allocators);
  run(5s);
  EXPECT_LE(std::ranges::count_if(allocators, [&](NodeId id) { return hosts.at(id).exit_status.ok(); }), 1);

  start(allocators, {.accepts_lost_writes = true});
  run(5s);
  write_clashing("surely-refused");
  EXPECT_EQ(cap_on_s0(), Rate{20 * kMbps});
  run(5s);
  EXPECT_EQ(a(0).allocator->region().level, kFirstLevel) << "the operator ends the doubts";
  wire::Command finish;
  finish.set_raise_level(newest_level());
  commit(finish);
  restart_allocators();
  for (int replica = 0; replica < 3; ++replica) EXPECT_TRUE(a(replica).allocator) << a(replica).exit_status;
}

TEST_F(OldSplit, AnImportWithAllItsStepsRaisesNoDoubt) {
  cut_acme_by_import(/*splits=*/false);
  write_clashing("late");
  ASSERT_EQ(a(0).allocator->region().level, kFirstLevel);
  const ConfigVersion version = a(0).allocator->applied_version();
  restart_allocators();
  EXPECT_THAT(a(0).allocator->problems(now), IsEmpty());
  EXPECT_EQ(a(0).allocator->applied_version(), version + 1) << "the rise of the level, and no fork";
}

}  // namespace
}  // namespace tidegate::test
