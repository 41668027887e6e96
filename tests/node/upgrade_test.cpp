#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "cluster/by_hand.h"

namespace tidegate {
namespace {

TEST_F(ByHand, AnAllocatorRewritesTheMappedMembersOfAnEarlierRelease) {
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const auto disk = scratch.path() / "disks" / "a0";
  std::filesystem::remove(disk / "found-region");
  std::filesystem::copy(TIDEGATE_SOURCE_DIR "/tests/fixtures/mapped-members/a0", disk);
  std::vector<std::string> words = command("allocator", "a0");
  words.emplace_back("--trust-disk");  // Its witnesses are gone.
  const Program allocator(words);

  const auto members_of = [&](const char* name) {
    return api(30s).get_group(name).value().definition.members;
  };
  for (int i = 0; i < 1000 && members_of("a").size() > 1; ++i) std::this_thread::sleep_for(20ms);
  EXPECT_THAT(members_of("a"), testing::ElementsAre(parse_prefix("100.64.0.2").value()));
  EXPECT_THAT(members_of("b"), testing::ElementsAre(parse_prefix("100.64.0.1").value()));
}

}  // namespace
}  // namespace tidegate
