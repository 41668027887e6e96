// What the feed costs when the roster is large.
#include "config/feed.h"
#include "config/feed/download_queue.h"

namespace tidegate::test {
namespace {

using Change = wire::ServerChange;

class LargeRoster : public Feed {
 protected:
  void step(Change::Step step, std::uint32_t index) {
    wire::Command command;
    command.mutable_server()->set_step(step);
    command.mutable_server()->set_index(index);
    command.mutable_server()->set_address(fmt::format("host{}:1", index));
    ASSERT_EQ(commit(command).message(), "");
  }

  void found_with_900_servers() {
    Region region = small_region();
    for (std::uint16_t index = 100; index < 1000; ++index)
      region.servers.push_back({server_id(index), fmt::format("host{}:1", index)});
    for (Replica& replica : replicas) {
      replica.machine = std::make_unique<ConfigMachine>();
      replica.service.emplace(*replica.machine, replica.port);
    }
    ASSERT_EQ(commit(create_region_command(region)).message(), "");
  }

  void start_servers(std::uint16_t count) {
    while (servers.size() < count) servers.emplace_back(Port(*this, server_id(servers.size())));
  }

  [[nodiscard]] std::size_t loaded() const {
    return std::ranges::count_if(servers, [](const Server& server) { return server.client.loaded(); });
  }
};

TEST_F(LargeRoster, AChangeOfOneServerSendsOnlyThatServer) {
  for (std::uint32_t index = 100; index < 140; ++index) step(Change::ADD, index);
  run(100ms);
  for (const Change::Step each :
       {Change::ADMIT, Change::CORDON, Change::DRAIN, Change::MARK_STOPPED, Change::REMOVE, Change::ADD}) {
    longest_message = 0;
    step(each, 120);
    run(30ms);
    expect_all_current();
    EXPECT_LT(longest_message, 150U) << each;
  }
}

TEST_F(LargeRoster, AStreamOfChangesCostsAReplicaAboutFiveThousandMessagesASecond) {
  found_with_900_servers();
  start_servers(30);  // They stand for thirty times as many.
  latency = 10ms;
  run(1s);
  sent = 0;
  for (std::uint64_t i = 0; i < 1000; ++i) {
    commit(batch({put("acme", "10.0.0.1", (100 + i) * kMbps)}));
    run(2ms);
  }
  EXPECT_LT(30 * sent / replicas.size() / 2, 5'500U);
  run(150ms);
  expect_all_current();
}

TEST_F(LargeRoster, ServersThatAreOutOfDateCatchUpWithAStreamOfChanges) {
  found_with_900_servers();
  start_servers(9);
  run(1s);
  out_of_date = true;
  cut_off = {server_id(0), server_id(1), server_id(2)};
  for (std::uint64_t i = 0; i < 4000; ++i) {
    if (i == 2000) cut_off = {allocator_id(0)};
    if (i == 2000) start_servers(12);
    for (const char* name : {"acme", "zeta"}) commit(batch({put(name, "", (100 + i) * kMbps)}));
    run(1ms);
    if (i < 3000) continue;
    for (const Server& server : servers)  // It lacks no change that is over 300 ms old.
      ASSERT_GE(server.client.version() + 600, replicas[0].machine->version()) << to_string(server.port.self);
  }
}

TEST_F(LargeRoster, ChangesThatFollowASnapshotKeepItsRoster) {
  import(many_rows(300, 1000, 0x64400100));
  run(100ms);
  out_of_date = true;
  cut_off = {server_id(0)};
  step(Change::ADD, 100);
  run(100ms);
  for (Replica& replica : replicas) restart(replica);
  cut_off.clear();
  for (std::uint32_t index = 101; index < 130; ++index) {
    step(Change::ADD, index);
    run(10ms);
  }
  run(1s);
  expect_all_current();
}

TEST_F(LargeRoster, ServersThatStartTogetherLoadInTurnAndWaitQuietly) {
  import(many_rows(200, 1000, 0x64400100));
  latency = 20ms;
  run(1s);
  const std::size_t chunks = chunks_sent / 3;
  ASSERT_GE(chunks, 4U);
  chunks_sent = sent = 0;
  start_servers(403);
  std::size_t most_at_once = 0;
  for (const Instant end = now + 2s; now < end;) {
    const std::size_t before = chunks_sent;
    run(latency);
    most_at_once = std::max(most_at_once, chunks_sent - before);
  }
  EXPECT_EQ(loaded(), servers.size());
  EXPECT_LE(most_at_once, replicas.size() * DownloadQueue::kPlaces);
  EXPECT_EQ(chunks_sent, 400 * chunks);
  EXPECT_LT(sent, 400 * (2 * chunks + 5));
}

TEST_F(LargeRoster, ServersThatWaitAtAReplicaThatDiesTurnToAnother) {
  import(many_rows(200, 1000, 0x64400100));
  latency = 10ms;
  start_servers(200);
  run(50ms);
  cut_off = {allocator_id(1)};
  run(2s);
  EXPECT_EQ(loaded(), servers.size());
}

TEST(DownloadQueue, ServersThatKeepStartingOverShutNobodyOut) {
  DownloadQueue queue;
  const wire::ChunkRequest first;
  const Instant now;
  for (std::uint16_t index = 0; index < DownloadQueue::kPlaces; ++index)
    ASSERT_TRUE(queue.admit(now, server_id(index), first));
  EXPECT_FALSE(queue.admit(now, server_id(100), first));
  EXPECT_FALSE(queue.take(now));
  EXPECT_FALSE(queue.admit(now, server_id(0), first));
  EXPECT_EQ(queue.take(now).value().first, server_id(100));
}

}  // namespace
}  // namespace tidegate::test
