#include "config/feed.h"
#include "support/known_issue.h"

// How a server loads whole tables, from a replica or from a peer.
namespace tidegate::test {
namespace {

TEST_F(Feed, AServerThatHasMissedMoreThanItsPeersDeltasCopiesTheirTables) {
  run(60ms);
  cut_off = {server_id(0)};
  import_mixed_members();
  restart(servers[1]);
  restart(servers[2]);
  run(200ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  pledging = true;
  run(300ms);
  expect_all_current();
}

TEST_F(Feed, RestartedServersCopyAPeerAndThenFollowChangesAsIfFedByAReplica) {
  import_mixed_members();
  Import import(many_rows(1000, 2, 0x65400000), ImportMode::kMerge, {});
  for (int i = 0; i < 2; ++i) import.on_result(commit(import.next_command()));
  run(200ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  restart(servers[0]);
  restart(servers[1]);
  run(800ms);
  expect_all_current();

  cut_off.clear();
  chunks_sent = 0;
  for (const bool imported : {false, true}) {
    while (imported && !import.done()) import.on_result(commit(import.next_command()));
    commit(batch({erase("paged"), erase("wide"), erase("six")}));
    run(300ms);
    expect_all_current();
    for (const char* address :
         {"100.64.0.5", "100.64.0.129", "13.0.0.1", "11.1.3.9", "2001:db8:1::1", "7000::1"})
      EXPECT_EQ(servers[0].client.addresses().find(parse_address(address).value()), kNoGroup) << address;
  }
  EXPECT_EQ(chunks_sent, 0);
}

TEST_F(Feed, ACopyIsNotPiecedTogetherFromTwoPeers) {
  import(many_rows(100, 1000, 0x64400000));
  run(200ms);
  for (int i = 0; i < 300; ++i) commit(random.command());
  restart(servers[2]);
  run(300ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2), server_id(2)};
  restart(servers[0]);
  while (chunks_from[server_id(1)] < 10) run(1ms);
  ASSERT_FALSE(servers[0].client.loaded());
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2), server_id(1)};
  run(2s);
  expect_current(servers[0]);
}

// A server that is started before it is added hears from a peer first, whose copy each change starts over.
TEST_F(Feed, ACopyThatChangesKeepOvertakingIsLeftForAReplicasSnapshot) {
  import(many_rows(100, 1000, 0x64400000));
  run(300ms);
  cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
  restart(servers[0]);
  while (chunks_from[server_id(1)] + chunks_from[server_id(2)] == 0) run(1ms);
  cut_off.clear();
  for (int i = 0; i < 100; ++i) {
    commit(batch({put("busy", fmt::format("10.0.0.{}", i))}));
    run(20ms);
  }
  EXPECT_TRUE(servers[0].client.loaded());
  run(100ms);
  expect_all_current();
}

TEST_F(Feed, PeersGiveATableThoughChangesKeepOvertakingIt) {
  import(many_rows(100, 1000, 0x64400000));
  run(300ms);
  for (const Replica& replica : replicas) muted.emplace(replica.port.self, server_id(0));
  restart(servers[0]);
  for (int i = 0; i < 250; ++i) {
    commit(batch({put("busy", fmt::format("10.0.0.{}", i))}));
    run(20ms);
  }
  EXPECT_TRUE(servers[0].client.loaded());
}

// Deltas follow at once, so only the first version that the server goes by shows what the copy brought.
TEST_F(Feed, AChangeDuringACopyIsInTheBorrowersFirstTable) {
  import_mixed_members();
  run(300ms);
  for (const Replica& replica : replicas) muted.emplace(replica.port.self, server_id(0));
  restart(servers[0]);
  ConfigVersion first = 0;
  servers[0].before_update = [&] { first = first == 0 ? servers[0].client.version() : first; };
  latency = 20ms;
  chunks_from.clear();
  for (int i = 0; i < 3000 && chunks_from[server_id(1)] + chunks_from[server_id(2)] < 2; ++i) run(1ms);
  commit(batch({put("busy", "100.99.0.1", 10 * kMbps)}));
  run(2s);
  EXPECT_EQ(first, replicas[0].machine->version());
}

TEST_F(Feed, AnOvertakenCopyIsTrueAndAsNewAsItsLendersTables) {
  import_mixed_members();
  run(300ms);
  for (int round = 0; round < 10; ++round) {
    for (const Replica& replica : replicas) muted.emplace(replica.port.self, server_id(0));
    restart(servers[0]);
    Import import(many_rows(20, 600, 0x65400000 + round), ImportMode::kMerge, {});
    for (int i = 0; i < 150 && !servers[0].client.loaded(); ++i, run(20ms)) {
      commit(batch({put("busy", fmt::format("100.99.0.{}", i), (10 + i) * kMbps)}));
      commit(random.command());
      if (i > 20 + round && !import.done()) import.on_result(commit(import.next_command()));
    }
    EXPECT_GE(servers[0].client.version() + 6,
              std::min(servers[1].client.version(), servers[2].client.version()));
    muted.clear();
    chunks_sent = 0;
    run(500ms);
    expect_all_current();
    EXPECT_EQ(chunks_sent, 0);
  }
}

TEST_F(Feed, ALenderThatIsNearlyOutOfDateHoldsNoChangeBack) {
  import(many_rows(100, 1000, 0x64400000));
  run(300ms);
  for (const Replica& replica : replicas) muted.emplace(replica.port.self, server_id(0));
  cut_off = {server_id(2)};
  restart(servers[0]);
  while (chunks_from[server_id(1)] == 0) run(1ms);
  servers[1].client.set_standing({.current_until = now + 400ms});
  commit(batch({put("busy", "10.0.0.1")}));
  run(3ms);
  expect_current(servers[1]);
}

TEST_F(Feed, PeersGiveATableThoughMoreChangesComeInEachCopyThanTheirLogsHold) {
  import(many_rows(100, 1000, 0x64400000));
  run(300ms);
  for (const Replica& replica : replicas) muted.emplace(replica.port.self, server_id(0));
  restart(servers[0]);
  latency = 30ms;
  for (int i = 0; i < 100'000; ++i) {
    commit(batch({put("busy", "10.0.0.1", (10 + i) * kMbps)}));
    if (i % 20 == 0) run(1ms);
  }
  EXPECT_TRUE(servers[0].client.loaded());
  muted.clear();
  run(5s);
  expect_all_current();
}

TEST_F(Feed, KnownIssuePeersGiveNoTableWhileMoreChangesComeInEachCopyThanAReplicaKeeps) {
  import(many_rows(100, 1000, 0x64400000));
  run(300ms);
  for (const Replica& replica : replicas) muted.emplace(replica.port.self, server_id(0));
  restart(servers[0]);
  latency = 100ms;
  for (int i = 0; i < 1000; ++i, run(5ms)) commit(batch({put_scattered("busy", 1500, i + 1)}));
  known_issue::fails("added-server-never-loads", [&] { EXPECT_TRUE(servers[0].client.loaded()); });
  run(10s);
  EXPECT_TRUE(servers[0].client.loaded());
}

TEST_F(Feed, ADownloadResumesAtAnotherReplica) {
  import(many_rows(400, 1000, 0x64400000));
  run(8ms);
  EXPECT_FALSE(servers[0].client.loaded());
  cut_off = {allocator_id(0)};
  run(1500ms);
  expect_all_current();
  EXPECT_LE(chunks_sent, 3 * 8 + 1);
}

TEST_F(Feed, ChunksThatAreSlowToComeAreNotAskedForAgain) {
  import(many_rows(1000, 1000, 0x64400000));
  latency = 300ms;
  run(20s);
  expect_all_current();
  // Twenty chunks each, and the first from each replica twice, before anything is known of the delay.
  EXPECT_LE(chunks_sent, servers.size() * (20 + 6));
}

TEST_F(Feed, ATableComesOverALinkThatTakesManySecondsForEachChunk) {
  import(many_rows(400, 1000, 0x64400000));
  run(1s);
  const std::size_t chunks = std::exchange(chunks_sent, 0) / servers.size();
  cut_off = {server_id(1), server_id(2)};
  restart(servers[0]);
  servers[0].time_per_byte = Duration{8s} / longest_message;
  for (std::size_t second = 0; second < 8 * (chunks + 3) && !servers[0].client.loaded(); ++second) {
    commit(batch({put("busy", fmt::format("10.0.0.{}", second))}));
    run(1s);
  }
  EXPECT_TRUE(servers[0].client.loaded());
  EXPECT_LE(chunks_sent, chunks + 2);
}

class SlowDeltas : public Feed {
 protected:
  void catch_up_with_a_peers_answer_after(Duration span) {
    run(60ms);
    cut_off = {server_id(0)};
    for (int i = 0; i < 5000; ++i) commit(batch({put("busy", "10.0.0.1", (10 + i) * kMbps)}));
    restart(servers[1]);
    restart(servers[2]);
    run(200ms);
    cut_off.clear();
    out_of_date = true;
    latency = 500ms;
    run(span);
    ASSERT_GT(asked_after[server_id(0)], servers[0].client.version()) << "it has gathered some";
    chunks_sent = 0;
    wire::FeedMessage gone;
    gone.mutable_deltas()->set_after(asked_after[server_id(0)]);
    gone.mutable_deltas()->set_newest(servers[1].client.version());
    servers[0].client.receive(now, server_id(1), gone);
    latency = 1ms;
    run(5s);
    expect_all_current();
  }
};

// Batches that come twice have shown that the path is slow.
TEST_F(SlowDeltas, AreNotGivenUpForAPeersTables) {
  catch_up_with_a_peers_answer_after(2300ms);
  EXPECT_EQ(chunks_sent, 0);
}

TEST_F(SlowDeltas, NorBeforeThePathIsKnownToBeSlow) {
  catch_up_with_a_peers_answer_after(1300ms);
  EXPECT_EQ(chunks_sent, 0);
}

TEST_F(Feed, DownloadsSpreadToReplicasThatCameUpLater) {
  import(many_rows(1300, 1000, 0x64400000));
  cut_off = {allocator_id(1), allocator_id(2)};
  overloaded = allocator_id(0);
  while (chunks_from[allocator_id(0)] < 20) run(1ms);
  cut_off.clear();
  run(3s);
  expect_all_current();
  EXPECT_GT(chunks_from[allocator_id(1)], 8);
  EXPECT_GT(chunks_from[allocator_id(2)], 8);
}

TEST_F(Feed, AServerTooFarBehindKeepsItsTableUntilTheNextIsWhole) {
  commit(batch({put("acme", "10.0.0.1")}));
  run(60ms);
  cut_off = {server_id(0)};
  import(many_rows(400, 1000, 0x64400000));
  for (Replica& replica : replicas) restart(replica);
  cut_off.clear();
  const FeedClient& client = servers[0].client;
  for (int i = 0; i < 1000 && client.version() < replicas[0].machine->version(); ++i) {
    ASSERT_NE(client.addresses().find(parse_address("10.0.0.1").value()), kNoGroup);
    run(1ms);
  }
  expect_current(servers[0]);
}

// Replicas that restart have no deltas left, so servers keep loading snapshots that changes overtake.
TEST_F(Feed, SnapshotsTakeInChangesThroughLossAndRestarts) {
  import(many_rows(12, 10'000, 0x64400000));
  run(1s);
  out_of_date = true;
  for (int round = 0; round < 20; ++round) {
    SCOPED_TRACE(round);
    pledging = round % 2 == 0;
    cut_off = {server_id(0), server_id(1), server_id(2)};
    commit(random.command());
    commit(batch({put("round", "", (10 + round) * kMbps)}));
    for (Replica& replica : replicas) restart(replica);
    run(600ms);
    cut_off.clear();
    faulty = round % 4 < 2;
    latency = 1ms * (1 + random.below(30));
    Import import(many_rows(20, 6000, 0x64400000 + random.below(9)), ImportMode::kReplace, {});
    for (int i = 0; i < 60; ++i) {
      commit(random.command());
      if (i % 3 == 0 && !import.done()) import.on_result(commit(import.next_command()));
      if (random.below(60) == 0) restart(replicas[random.below(3)]);
      run(20ms);
    }
    faulty = false;
    if (round % 5 == 4) cut_off = {allocator_id(1), allocator_id(2)};
    run(4s);
    expect_all_current();
  }
}

TEST_F(Feed, ASnapshotTakesInTheEndOfOneImportAndTheStartOfTheNext) {
  import(many_rows(24, 10'000, 0x64400000));
  run(1s);
  out_of_date = true;
  cut_off = {server_id(0)};
  Import first(many_rows(1000, 2, 0x65000000), ImportMode::kReplace, {});
  for (int i = 0; i < 2; ++i) first.on_result(commit(first.next_command()));
  for (Replica& replica : replicas) restart(replica);
  run(1s);
  cut_off.clear();
  latency = 40ms;
  const std::size_t chunks_before = chunks_sent;
  for (int i = 0; i < 1000 && chunks_sent == chunks_before; ++i) run(1ms);
  while (!first.done()) first.on_result(commit(first.next_command()));
  Import next(many_rows(1000, 2, 0x66000000), ImportMode::kReplace, {});
  for (int i = 0; i < 2; ++i) next.on_result(commit(next.next_command()));

  const ConfigVersion old = servers[0].client.version();
  for (int i = 0; i < 5000 && servers[0].client.version() == old; ++i) run(1ms);
  expect_current(servers[0]);
  while (!next.done()) next.on_result(commit(next.next_command()));
  run(2s);
  expect_all_current();
}

TEST_F(Feed, AServerThatStartsDuringAnImportGetsTheStage) {
  Import import(many_rows(1000, 2, 0x64400000), ImportMode::kMerge, {});
  for (int i = 0; i < 2; ++i) import.on_result(commit(import.next_command()));
  run(60ms);
  expect_all_current();
  while (!import.done()) import.on_result(commit(import.next_command()));
  run(60ms);
  expect_all_current();
  EXPECT_EQ(chunks_sent, 3);
}

TEST_F(Feed, CopiesOfCopiesStayTrueThroughRandomChanges) {
  pledging = true;
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(round);
    cut_off.clear();
    for (int i = 0; i < 40; ++i) commit(random.command());
    run(300ms);
    expect_all_current();
    cut_off = {allocator_id(0), allocator_id(1), allocator_id(2)};
    restart(servers[round % 3]);
    faulty = true;
    run(600ms);
    faulty = false;
    run(1s);
    expect_all_current();
  }
}

}  // namespace
}  // namespace tidegate::test
