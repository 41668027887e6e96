#include "slices/link.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>
#include <vector>

#include "slices/codec.h"

namespace tidegate {
namespace {

TEST(Link, DeliversEverythingOnceAndInOrderOverABadPath) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const Spelling spelling = seed % 2 == 0 ? Spelling::kPacked : Spelling::kPlain;
    std::array<Link, 2> ends{Link{1ms, spelling}, Link{1ms, spelling}};
    std::multimap<Instant, std::pair<int, SliceFrame>> path;
    std::vector<std::uint32_t> received;
    std::uint32_t written = 0;
    for (Instant now{1s}; now < Instant{30s}; now += 1ms) {
      for (unsigned count = random() % 50 == 0 ? 400 : random() % 2; count > 0 && now < Instant{3s};
           --count) {
        ends[0].batch(48).grants.push_back({.cap = written++});
      }
      for (const int end : {0, 1}) {
        ends[end].flush(now, [&](const SliceFrame& frame) {
          ASSERT_LE(written_bytes(frame, spelling), 1320);
          for (unsigned copies = random() % 4 == 0 ? 0 : 1 + random() % 2; copies > 0; --copies) {
            path.emplace(now + micros(random() % 30'000), std::pair{1 - end, frame});
          }
        });
      }
      for (; !path.empty() && path.begin()->first <= now; path.erase(path.begin())) {
        const auto& [end, frame] = path.begin()->second;
        ends[end].receive(now, frame, [&](const SliceBatch& batch) {
          for (const auto& grant : batch.grants) received.push_back(grant.cap);
        });
      }
    }
    std::vector<std::uint32_t> expected(written);
    std::iota(expected.begin(), expected.end(), 0);
    ASSERT_EQ(received, expected) << "seed " << seed;
    EXPECT_EQ(ends[0].next_deadline(), kNever);
  }
}

TEST(Link, KeepsLessInFlightAsTheRoundTripGrows) {
  const auto entries_until_congested = [](Duration round_trip) {
    Link link(round_trip, Spelling::kPacked);
    int entries = 0;
    for (; !link.congested(); ++entries) link.batch(48).reports.emplace_back();
    return entries;
  };
  EXPECT_GT(entries_until_congested(1ms), 400);
  EXPECT_LT(entries_until_congested(40ms), 40);
  EXPECT_GT(entries_until_congested(1s), 0);
}

}  // namespace
}  // namespace tidegate
