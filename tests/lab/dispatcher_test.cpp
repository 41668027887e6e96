#include "lab/dispatcher.h"

#include <gtest/gtest.h>

#include <thread>

namespace tidegate::lab {
namespace {

constexpr std::uint32_t kPackets = 100'000;

// One row on one server, with a packet every 10 us.
scenario::Scenario one_hot_row() {
  scenario::Scenario scenario{.servers = 1, .duration = 1s};
  scenario.rows.push_back({.end = 1s, .rate = {800'000'000}, .bytes = 1000, .servers = {0}});
  return scenario;
}

class DispatcherTest : public testing::Test {
 protected:
  const scenario::Scenario scenario_ = one_hot_row();
  PacketLog log_{kPackets};
  Dispatcher dispatcher_{scenario_, scenario_.rows[0].servers, log_};
};

TEST_F(DispatcherTest, DealsOnlyWhatIsDueAndSpreadsTheNextTurns) {
  dispatcher_.plan(100ms);
  const Dispatcher::Batch first = dispatcher_.deal(500us - 1ns).value();
  const Dispatcher::Batch second = dispatcher_.deal(500us - 1ns).value();
  EXPECT_EQ(first.end - first.first, 50);
  EXPECT_EQ(second.first, second.end);
  EXPECT_GT(first.come_back_at, 500us);
  EXPECT_GT(second.come_back_at, first.come_back_at);
}

TEST_F(DispatcherTest, ThreadsShareOneRowAndTakeEachPacketOnce) {
  std::vector<int> takers(kPackets);
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (const std::optional<Dispatcher::Batch> batch = dispatcher_.deal(1s)) {
          for (std::uint32_t number = batch->first; number < batch->end; ++number) {
            log_.note_sent(number, 1s);
            ++std::atomic_ref(takers[number]);
          }
        }
      });
    }
    for (Duration until = 10ms; until <= 1s; until += 10ms) dispatcher_.plan(until);
  }
  EXPECT_EQ(std::ranges::count(takers, 1), kPackets);
}

TEST_F(DispatcherTest, PacketsThatNobodyTookAreLostByTheHarness) {
  dispatcher_.plan(1s);
  const Dispatcher::Batch batch = dispatcher_.deal(1s).value();
  dispatcher_.abandon();
  EXPECT_EQ(std::ranges::count(log_.finish(), audit::PacketRecord::kLostByHarness,
                               &audit::PacketRecord::received_us),
            kPackets - batch.end);
}

}  // namespace
}  // namespace tidegate::lab
