#include <gtest/gtest.h>

#include <deque>

#include "config/commands.h"
#include "node/allocator_node.h"

namespace tidegate::test {
namespace {

// Three replicas in memory. A message, a write and a job each take one step of 250 microseconds.
class LargeChange : public testing::Test {
 protected:
  struct Host final : Outbox, consensus::Disk {
    Host(LargeChange& test, NodeId self) : test(test), self(self) {}

    void send(NodeId to, const wire::Envelope& message) override {
      bytes_in_turn += message.ByteSizeLong();
      if (to.role != Role::kAllocator || test.cut_off == self || test.cut_off == to) return;
      test.due.emplace_back([=, this] { test.hosts[to.index].node.receive(test.now, self, message); });
    }
    void write(consensus::DiskWrite write, Done done) override {
      for (const consensus::Entry& entry : write.entries) {
        logged_bytes += entry.data->size();
        test.longest_entry = std::max(test.longest_entry, entry.data->size());
      }
      finish_at(test.now + test.write_time, absl::OkStatus, done);
    }
    void save_snapshot(consensus::Blob bytes, Done done) override {
      snapshot = bytes;
      offload(absl::OkStatus, done);
    }
    void load_snapshot(Loaded done) override {
      test.due.emplace_back([=, this] { done(test.now, snapshot); });
    }
    void offload(std::function<absl::Status()> job, Done done) override {
      test.due.emplace_back([=, this] { done(test.now, job()); });
    }

    void offload_urgently(std::function<absl::Status()> job, Done done) override {
      finish_at(test.now + planning_time, job, done);
    }
    void finish_at(Instant end, const std::function<absl::Status()>& job, const Done& done) {
      if (test.now >= end) return offload(job, done);
      test.due.emplace_back([=, this] { finish_at(end, job, done); });
    }

    LargeChange& test;
    Duration planning_time{};
    NodeId self;
    consensus::Blob snapshot;
    std::size_t bytes_in_turn = 0;
    std::size_t logged_bytes = 0;
    AllocatorNode node{test.now,
                       {.self = self, .seed = 1U + self.index, .bootstrap = bootstrap_of(small_region())},
                       {},
                       *this,
                       *this};
  };

  LargeChange() {
    for (std::uint16_t i = 0; i < 3; ++i) hosts.emplace_back(*this, allocator_id(i));
    run(2s);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 250us) {
      for (const auto& step : std::exchange(due, {})) step();
      for (Host& host : hosts) {
        if (now >= host.node.next_deadline()) host.node.tick(now);
        most_bytes_in_turn = std::max(most_bytes_in_turn, std::exchange(host.bytes_in_turn, 0));
      }
    }
  }

  void submit(Host& host, wire::Command command) {
    host.node.submit(now, std::move(command), [this](Instant, const auto& result) {
      outcomes.push_back(result.ok() ? to_status(*result) : result.status());
    });
  }

  void expect_everywhere(const wire::GroupChange& change) {
    for (const Host& host : hosts) {
      const GroupPtr group = host.node.config().find(change.name());
      EXPECT_TRUE(group && group->packed_members.bytes() == change.put().members()) << change.name();
    }
  }

  Instant now;
  std::vector<std::function<void()>> due;
  std::optional<NodeId> cut_off;
  Duration write_time{};
  std::size_t longest_entry = 0;
  std::size_t most_bytes_in_turn = 0;
  std::vector<absl::Status> outcomes;
  std::deque<Host> hosts;
};

TEST_F(LargeChange, PassesThroughTheLogOnceAndInShortEntriesThoughItIsOvertaken) {
  std::vector<wire::GroupChange> changes;
  for (Host& host : hosts) {
    changes.push_back(put_scattered(to_string(host.self), kMaxGroupMembers, host.self.index));
    submit(host, batch({changes.back()}));
  }
  run(1s);
  EXPECT_EQ(outcomes, std::vector(3, absl::OkStatus()));
  for (const wire::GroupChange& change : changes) expect_everywhere(change);
  EXPECT_LT(longest_entry, 140'000);
  EXPECT_LT(most_bytes_in_turn, 1'000'000);
  EXPECT_LT(hosts[0].logged_bytes, 3 * 18 * kMaxGroupMembers);
}

TEST_F(LargeChange, IsMadeOnceThoughAReplicaIsCutOffMidway) {
  for (std::uint16_t round = 0; round < 9; ++round) {
    SCOPED_TRACE(round);
    const wire::GroupChange change = put_scattered("large", 30'000, round);
    submit(hosts[round / 3], batch({change}));
    run(2ms);
    cut_off = hosts[0].node.replica().leader();
    run(150ms * (1 + round % 3));
    cut_off.reset();
    run(3s);
    EXPECT_EQ(outcomes, std::vector(round + 1, absl::OkStatus()));
    expect_everywhere(change);
    EXPECT_EQ(hosts[0].node.config().history({.group = "large"}).size(), round + 1);
  }
}

TEST_F(LargeChange, AStreamOfThemWaitsForASlowReplicaButNotForOneThatIsStuck) {
  submit(hosts[0], batch({put_scattered("large", 2'000, 1)}));
  run(100ms);
  const auto edit = [&](int count) {
    for (int i = 0; i < count; ++i)
      submit(hosts[0], batch({patch("large", {.add = fmt::format("10.0.{}.{}", count, i)})}));
  };
  hosts[2].planning_time = 100ms;
  edit(10);
  for (int i = 0; i < 200; ++i, run(10ms))
    ASSERT_LE(hosts[0].node.applied_version(), hosts[2].node.applied_version() + 1);
  hosts[2].planning_time = 1h;
  edit(8);
  run(2s);
  EXPECT_EQ(outcomes, std::vector(19, absl::OkStatus()));
}

TEST_F(LargeChange, IsNotRefusedForTheTimeThatSlowDisksTookOverItsParts) {
  write_time = 900ms;
  const wire::GroupChange change = put_scattered("large", 60'000, 1);
  submit(hosts[0], batch({change}));
  run(6s);
  EXPECT_EQ(outcomes, std::vector(1, absl::OkStatus()));
  expect_everywhere(change);
}

TEST_F(LargeChange, ThatCannotBeSavedIsRefusedAndLeavesTheLaneFree) {
  const wire::GroupChange change = put_scattered("large", 30'000, 1);
  cut_off = allocator_id(0);
  submit(hosts[0], batch({change}));
  submit(hosts[0], batch({put_scattered("too-large", 500'000, 1)}));
  run(4s);
  cut_off.reset();
  run(2s);
  EXPECT_EQ(hosts[0].node.config().find("large"), nullptr);
  submit(hosts[0], batch({change}));
  run(1s);
  ASSERT_EQ(outcomes.size(), 3);
  EXPECT_TRUE(absl::IsInvalidArgument(outcomes[0])) << outcomes[0];
  EXPECT_TRUE(absl::IsUnavailable(outcomes[1])) << outcomes[1];
  expect_everywhere(change);
}

}  // namespace
}  // namespace tidegate::test
