#include "datapath/backlog_debt.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "support/known_issue.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kLength = 1000;

// A cap of 1,000 packets a second is offered one each `gap_ms`, for five seconds. `leaves_at` gives the
// millisecond in which the queue lets a packet go. Returns those of the packets that were admitted.
std::vector<int> departures(int gap_ms, const std::function<int(int)>& leaves_at, BacklogDebt::Cap cap = {}) {
  cap.even_share = std::int64_t{1000} * kLength;
  const BacklogDebt::Caps caps = {cap};
  BacklogDebt debt;
  std::deque<int> queue;
  std::vector<int> left;
  for (int ms = 0; ms < 5000; ++ms) {
    for (; !queue.empty() && leaves_at(queue.front()) <= ms; queue.pop_front()) {
      debt.remove(caps, kLength);
      left.push_back(ms);
    }
    const int delay_ms = queue.empty() ? 0 : ms - queue.front();
    debt.advance(Instant{} + ms * 1ms, delay_ms > 2);
    if (ms % gap_ms != 0 || (debt.is_active() && !debt.admit(caps, kLength, delay_ms > 100))) continue;
    debt.add(caps, kLength);
    queue.push_back(ms);
  }
  return left;
}

std::ptrdiff_t fullest_second(const std::vector<int>& left) {
  std::ptrdiff_t most = 0;
  for (auto first = left.begin(); first != left.end(); ++first)
    most = std::max(most, std::lower_bound(first, left.end(), *first + 1000) - first);
  return most;
}

TEST(BacklogDebt, NoStallPassesTheCap) {
  for (int from = 1000; from < 1500; from += 37) {
    for (const int length : {8, 30, 90, 400, 1500}) {
      const auto leaves_at = [&](int ms) { return ms < from ? ms : std::max(ms, from + length); };
      EXPECT_LE(fullest_second(departures(1, leaves_at)), 1005) << length << " ms from " << from;
    }
  }
}

TEST(BacklogDebt, AStandingQueueCostsTwiceItsLengthAndMayEmptyAtAnyTime) {
  for (int end = 4000; end < 4500; end += 37) {
    const std::vector<int> left = departures(1, [&](int ms) { return std::min(ms + 20, std::max(ms, end)); });
    EXPECT_LE(fullest_second(left), 1005);
    EXPECT_GE(left.size(), 4800);
  }
}

TEST(BacklogDebt, AGroupFarBelowItsCapLosesNothing) {
  EXPECT_EQ(departures(4, [](int ms) { return std::min(ms + 50, 4999); }).size(), 1250);
}

TEST(BacklogDebt, NorDoesOneThatHasRoomForItsBacklog) {
  EXPECT_EQ(departures(2, [](int ms) { return std::min(ms + 20, 4999); }, {.has_room = true}).size(), 2500);
}

TEST(BacklogDebt, KnownIssueNorDoesOneAtHalfOfItWhoseServerIsNotSureOfThat) {
  const std::size_t left = departures(2, [](int ms) { return std::min(ms + 20, 4999); }).size();
  EXPECT_GE(left, 2400);
  known_issue::fails("standing-queue-costs-a-cap-with-room", [&] { EXPECT_EQ(left, 2500); });
}

TEST(BacklogDebt, AThreadWithLittleOfABusyCapKeepsToItsPart) {
  const auto leaves_at = [](int ms) { return std::min(ms + 90, std::max(ms, 3300)); };
  EXPECT_LE(fullest_second(departures(4, leaves_at, {.is_busy = true})), 253);
}

}  // namespace
}  // namespace tidegate
