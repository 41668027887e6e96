#include "admin/allocator_list.h"

#include <gtest/gtest.h>

namespace tidegate::admin {
namespace {

// `fleet remove` reports it removed once it is not listed. Of two voters, the other cannot go on without it.
TEST(AllocatorList, HasOneWhoseAdditionWasCalledOffUntilThatChangeEnds) {
  const ReplicaEntry founder{allocator_id(0), "192.0.2.10:7400"};
  const ReplicaEntry newcomer{allocator_id(3), "192.0.2.13:7400"};
  Region region{.replicas = {founder}, .next_replicas = {founder}};
  const Json during =
      describe_allocators(region, {{founder.id, true, true}, {newcomer.id, true, true}}, {newcomer});
  ASSERT_EQ(during.size(), 2);
  EXPECT_EQ(during[0]["state"], "active");
  EXPECT_EQ(during[1],
            Json({{"id", "a3"}, {"address", newcomer.address}, {"state", "leaving"}, {"healthy", true}}));

  region.next_replicas.clear();
  EXPECT_EQ(describe_allocators(region, {{founder.id, true, true}, {newcomer.id, false, true}}, {}).size(),
            1);
}

}  // namespace
}  // namespace tidegate::admin
