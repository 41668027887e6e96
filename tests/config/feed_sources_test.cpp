#include "config/feed/feed_sources.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tidegate
