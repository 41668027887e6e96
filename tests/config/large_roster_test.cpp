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
