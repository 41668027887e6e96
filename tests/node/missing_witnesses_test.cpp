// A majority of allocators whose witnesses are gone. See journal/bugs/quorum-limits.md.
#include "node/small_region.h"
#include "support/known_issue.h"

namespace tidegate::test {
namespace {

using MissingWitnesses = SmallRegion;

TEST_F(MissingWitnesses, KnownIssueTwoAllocatorsOfThreeSaveAChangeWithoutMostServers) {
  found();
  kill({allocators[2], servers[1], servers[2]});
  run(2s);
  const absl::Status saved = save(put_scattered("first", 1, 1));
  known_issue::fails("quorum-limits", [&] { EXPECT_EQ(saved, absl::OkStatus()); });
  start({servers[1]});
  run(3s);
  EXPECT_EQ(save(put_scattered("second", 1, 2)), absl::OkStatus());
}

}  // namespace
}  // namespace tidegate::test
