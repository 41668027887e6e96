#include "config/state/paged_vector.h"

#include <gtest/gtest.h>

#include <random>

namespace tidegate {
namespace {

TEST(PagedArray, CopiesStayApartAndKnowWhereTheyDiffer) {
  constexpr std::size_t kItems = 2'000;
  std::mt19937_64 random(1);
  std::array<PagedArray<int>, 3> arrays;
  std::array<std::array<int, kItems>, 3> models{};
  for (int step = 1; step < 2'000; ++step) {
    const std::size_t one = random() % 3;
    const std::size_t other = random() % 3;
    if (random() % 10 == 0) {
      arrays[one] = arrays[other].share();
      models[one] = models[other];
    }
    const std::size_t written = random() % step;
    arrays[one].set(written, step);
    models[one][written] = step;

    std::vector<std::size_t> expected;
    for (std::size_t i = 0; i < kItems; ++i) {
      ASSERT_EQ(arrays[other][i], models[other][i]);
      if (models[one][i] != models[other][i]) expected.push_back(i);
    }
    std::vector<std::size_t> found;
    arrays[one].for_each_difference(arrays[other], [&](std::size_t index) { found.push_back(index); });
    ASSERT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace tidegate
