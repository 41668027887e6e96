#include "config/feed/feed_sources.h"

#include <gtest/gtest.h>

#include <set>

namespace tidegate {
namespace {

TEST(FeedSources, APeerGetsItsTurnWhenAReplicaKeepsNamingAVersionThatItDoesNotSend) {
  const Region region;
  FeedSources sources(server_id(4), {});
  sources.note_ahead(allocator_id(1), 206);
  sources.note_ahead(server_id(3), 206);
  EXPECT_EQ(sources.next(&region, std::nullopt, 0), allocator_id(1));
  EXPECT_EQ(sources.next(&region, allocator_id(1), 2), server_id(3));
}

TEST(FeedSources, OfAThousandPeersThatAreAheadOnlyTheNextFewAreAsked) {
  const Region region;
  FeedSources sources(server_id(997), {});
  sources.note_ahead(allocator_id(1), 206);
  for (std::uint16_t i = 1; i < 1000; ++i) sources.note_ahead(server_id((997 + 7 * i) % 1000), 206);
  std::set<NodeId> asked;
  for (int unanswered = 2; unanswered < 100; ++unanswered)
    asked.insert(sources.next(&region, std::nullopt, unanswered));
  EXPECT_EQ(asked, (std::set{server_id(998), server_id(999), server_id(0), server_id(1), allocator_id(1)}));
}

}  // namespace
}  // namespace tidegate
