#include "sim/seed_farm.h"

#include <gmock/gmock.h>

#include <map>

#include "base/check.h"

namespace tidegate::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(SeedFarm, ABrokenInvariantCostsOneSeed) {
  std::map<std::uint64_t, std::string> results;
  std::map<std::uint64_t, std::string> crashes;
  const SeedFarm farm{
      .play =
          [](std::uint64_t seed) {
            check(seed != 11, "eleven is unlucky");
            return std::to_string(2 * seed);
          },
      .played = [&](std::uint64_t seed, const std::string& result) { results[seed] = result; },
      .crashed = [&](std::uint64_t seed, const std::string& cause) { crashes[seed] = cause; }};
  farm.run({.first = 10, .count = 4}, 2);
  EXPECT_THAT(results, ElementsAre(Pair(10, "20"), Pair(12, "24"), Pair(13, "26")));
  EXPECT_THAT(crashes, ElementsAre(Pair(11, HasSubstr("eleven is unlucky"))));
}

}  // namespace
}  // namespace tidegate::sim
