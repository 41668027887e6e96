// A slot passes to a new group, or the server stops, while packets are still on their way.
#include <gtest/gtest.h>

#include "datapath/policer.h"
#include "lease/timing.h"
#include "node/small_region.h"
#include "node/worker.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

constexpr std::uint32_t kLength = 1000;
constexpr Address kOutside = Address::ipv4(0xc0000201);
constexpr PacketHeader kOld{kOutside, Address::ipv4(0x0a000001), kLength};
constexpr PacketHeader kNew{kOutside, Address::ipv4(0x0a000002), kLength};

wire::GroupChange unlimited(const std::string& name, const std::string& members) {
  wire::GroupChange change = put(name, members, kUnlimited.bits_per_second);
  change.mutable_put()->set_may_be_unlimited(true);
  return change;
}

// Server 0 has two workers, which the test drives.
class ReusedSlot : public SmallRegion {
 protected:
  ReusedSlot() {
    s(0).server.emplace(
        now, ServerOptions{.id = servers[0], .seeds = all, .seed = 7, .disk = s(0), .workers = 2}, s(0));
    found();
    EXPECT_EQ(save(unlimited("old", "10.0.0.1")), absl::OkStatus());
    run(1s);
    old_group = a(0).allocator->config().find("old");
  }

  Worker& worker(std::size_t index) { return s(0).server->worker(index); }

  bool admits(std::size_t index, const PacketHeader& packet) {
    Decision decision;
    worker(index).admit(now, {&packet, 1}, {&decision, 1});
    return passes(decision.verdict);
  }

  bool forwards(const PacketHeader& packet) {
    const bool has_passed = admits(1, packet);
    worker(1).sent(now);
    return has_passed;
  }

  // Returns the new group's serial.
  std::uint64_t give_slot_away() {
    EXPECT_EQ(save(erase("old")), absl::OkStatus());
    for (;; std::ignore = save(erase("new"))) {
      EXPECT_EQ(save(unlimited("new", "10.0.0.2")), absl::OkStatus());
      if (a(0).allocator->config().find("new")->id == old_group->id) break;
    }
    run(100ms);
    return a(0).allocator->config().find("new")->limits.serial;
  }

  // Once nothing is on its way, the new group passes one packet.
  void expect_bills(std::uint64_t old_bytes, std::uint64_t new_serial) {
    run(5ms);
    EXPECT_TRUE(forwards(kNew));
    std::vector<Usage> usage;
    s(0).server->collect_usage(now, usage);
    std::map<std::uint64_t, std::uint64_t> bills;
    for (const Usage& entry : usage) bills[entry.limits.serial] += entry.forwarded_bytes;
    EXPECT_EQ(bills[old_group->limits.serial], old_bytes);
    EXPECT_EQ(bills[new_serial], kLength);
  }

  void keep_changes_from_the_server() {
    filter = [this](NodeId, NodeId to, const wire::Envelope& message) {
      return to != servers[0] || !message.has_feed();
    };
  }

  void restore(const ConfigView& backup) {
    Import import(rows_of(backup.groups), ImportMode::kReplace, {}, {},
                  a(0).allocator->config().view().last_serial);
    import.as_restore();
    for (; !import.done(); run(30ms)) {
      a(0).allocator->submit(now, import.next_command(),
                             [&](Instant, const auto& result) { import.on_result(*result); });
    }
  }

  void let_it_load_a_snapshot() {
    a(0).allocator->submit(now, fork_command(), [](Instant, const auto&) {});  // No delta leads past it.
    run(30ms);
    filter = nullptr;
  }

  GroupPtr old_group;
};

TEST_F(ReusedSlot, ABatchInHandIsBilledToTheOldGroup) {
  ASSERT_TRUE(admits(0, kOld));
  ASSERT_TRUE(admits(0, kOld));
  const std::uint64_t serial = give_slot_away();
  EXPECT_FALSE(forwards(kNew));
  worker(0).sent(now);
  expect_bills(2 * kLength, serial);
}

TEST_F(ReusedSlot, SoIsAPacketThatWaitsInTheKernel) {
  ASSERT_TRUE(admits(0, kOld));
  const Charge charge = worker(0).postpone(kOld);
  worker(0).backlog().add(charge, {}, kLength);
  worker(0).sent(now);
  const std::uint64_t serial = give_slot_away();
  worker(0).settle(charge, /*has_left=*/true);
  worker(0).backlog().add(charge, {}, -std::int64_t{kLength});
  expect_bills(kLength, serial);
}

TEST_F(ReusedSlot, AWorkerThatHasFallenIdleHoldsNothingUp) {
  ASSERT_TRUE(admits(0, kOld));
  worker(0).sent(now);
  expect_bills(kLength, give_slot_away());
}

TEST_F(ReusedSlot, APacketThatWasLookedUpBeforeTheChangeGoesByTheNewTable) {
  Charge charge;
  worker(0).classify({&kOld, 1}, {&charge, 1});
  const std::uint64_t serial = give_slot_away();
  wire::Command block = batch({put("blocked", "10.0.0.1", kBlocked.bits_per_second)});
  block.set_rules(kPresentRules);
  a(0).allocator->submit(now, block, [](Instant, const auto&) {});
  run(100ms);
  Decision decision;
  worker(0).admit(now, {&kOld, 1}, {&charge, 1}, {&decision, 1});
  EXPECT_FALSE(passes(decision.verdict));
  worker(0).sent(now);
  expect_bills(0, serial);
}

using LastBatch = ReusedSlot;

TEST_F(LastBatch, APlannedStopWaitsUntilItIsCounted) {
  ASSERT_TRUE(admits(0, kOld));
  ServerNode& server = *s(0).server;
  server.leave(now);
  run(100ms);
  EXPECT_FALSE(forwards(kOld));
  EXPECT_FALSE(server.has_left(now));
  worker(0).sent(now);
  EXPECT_TRUE(server.has_left(now));
  EXPECT_EQ(server.status(now).counters.billing_doubts, 0);
}

TEST_F(LastBatch, OneThatNeverEndsLeavesAGap) {
  ASSERT_TRUE(admits(0, kOld));
  ServerNode& server = *s(0).server;
  server.leave(now);
  run(kLeaseLength);
  EXPECT_TRUE(server.has_left(now));
  EXPECT_EQ(server.status(now).counters.billing_doubts, 1);
}

TEST_F(ReusedSlot, AGroupThatGetsItsOldSerialBackInARestoreIsNeverBlocked) {
  const ConfigView backup = a(0).allocator->config().view();
  ASSERT_EQ(save(erase("old")), absl::OkStatus());
  ASSERT_EQ(save(unlimited("old", "10.0.0.1")), absl::OkStatus());
  run(100ms);
  const GroupId slot = a(0).allocator->config().find("old")->id;
  const GateTable& gates = s(0).server->policer().gates();
  ASSERT_TRUE(admits(0, kOld));  // It stays in hand.

  Import restore(rows_of(backup.groups), ImportMode::kReplace, {}, {},
                 a(0).allocator->config().view().last_serial);
  restore.as_restore();
  while (!restore.done()) {
    a(0).allocator->submit(now, restore.next_command(),
                           [&](Instant, const auto& result) { restore.on_result(*result); });
    for (const Instant end = now + 100ms; now < end; run(kStep)) ASSERT_TRUE(forwards(kOld));
  }
  EXPECT_EQ(gates.limits(slot), old_group->limits);
  std::vector<Usage> usage;
  s(0).server->collect_usage(now, usage);
  for (const Usage& entry : usage) EXPECT_NE(entry.limits.caps[0], kBlocked);
}

// So a serial that falls is no sign that the slot keeps its customer.
TEST_F(ReusedSlot, ASnapshotThatGivesTheSlotToARestoredGroupBillsItNoBatchOfAnother) {
  const ConfigView backup = a(0).allocator->config().view();
  const std::uint64_t serial = give_slot_away();
  ASSERT_TRUE(admits(0, kNew));  // It stays in hand.

  keep_changes_from_the_server();
  ASSERT_EQ(save(erase("new")), absl::OkStatus());
  for (restore(backup); a(0).allocator->config().find("old")->id != old_group->id; restore(backup))
    ASSERT_EQ(save(erase("old")), absl::OkStatus());
  let_it_load_a_snapshot();
  run(1s);
  ASSERT_EQ(s(0).server->limits(old_group->id), old_group->limits);
  worker(0).sent(now);
  run(5ms);
  std::vector<Usage> usage;
  s(0).server->collect_usage(now, usage);
  ASSERT_EQ(usage.size(), 1);
  EXPECT_EQ(usage[0].limits.serial, serial);
}

TEST_F(ReusedSlot, KnownIssueNorOnAServerThatMissesTheRestoreAndLoadsASnapshot) {
  const ConfigView backup = a(0).allocator->config().view();
  ASSERT_EQ(save(erase("old")), absl::OkStatus());
  ASSERT_EQ(save(unlimited("old", "10.0.0.1")), absl::OkStatus());
  run(100ms);
  ASSERT_TRUE(admits(0, kOld));  // It stays in hand.

  keep_changes_from_the_server();
  restore(backup);
  let_it_load_a_snapshot();
  Duration blocked{};
  for (const Instant end = now + 1s; now < end; run(kStep)) blocked += forwards(kOld) ? 0s : kStep;
  worker(0).sent(now);
  run(100ms);
  EXPECT_TRUE(forwards(kOld)) << "it lasts only while a batch is in hand";
  known_issue::fails("restore-blocks-a-group", [&] { EXPECT_EQ(blocked / 1ms, 0); });
}

}  // namespace
}  // namespace tidegate::test
