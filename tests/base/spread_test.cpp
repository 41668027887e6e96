#include "base/spread.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace tidegate {
namespace {

constexpr std::array<std::string_view, 5> kZones = {"a", "b", "c", "d", "e"};

void expect_fair_parts(std::size_t size, std::size_t count, const auto& zone_of) {
  std::vector<Placed> nodes;
  std::array<std::size_t, kZones.size()> listed{};
  for (std::size_t i = 0; i < size; ++i) {
    nodes.push_back({server_id(i), kZones.at(zone_of(i))});
    ++listed.at(zone_of(i));
  }
  const std::vector<NodeId> picked = pick_spread(nodes, count);
  ASSERT_EQ(picked.size(), std::min(size, count));
  ASSERT_EQ(std::ranges::adjacent_find(picked, std::greater_equal{}), picked.end());
  for (std::size_t zone = 0; zone < kZones.size(); ++zone) {
    const std::size_t got = std::ranges::count(picked, zone, [&](NodeId id) { return zone_of(id.index); });
    ASSERT_GE(got, listed.at(zone) * picked.size() / size) << size << " servers";
    ASSERT_LE(got, (listed.at(zone) * picked.size() + size - 1) / size) << size << " servers";
  }
}

TEST(Spread, GivesEachZoneItsPartAtEverySizeAndInAnyOrder) {
  for (std::size_t zones = 2; zones <= kZones.size(); ++zones) {
    for (std::size_t size = 1; size <= 1024 && !HasFailure(); ++size) {
      for (const std::size_t count : {32, 128}) {
        expect_fair_parts(size, count, [&](std::size_t i) { return i % zones; });
        expect_fair_parts(size, count, [&](std::size_t i) { return i * zones / size; });
      }
    }
  }
}

TEST(Spread, LeavesOutNoRackThoughTheyHaveNoNamesAndTakeTurns) {
  std::vector<Placed> nodes;
  for (std::uint16_t size = 1; size <= 1024; ++size) {
    nodes.push_back({.id = server_id(size - 1)});
    const std::vector<NodeId> picked = pick_spread(nodes, 128);
    for (int racks = 2; racks <= std::min<int>(5, size); ++racks) {
      for (int rack = 0; rack < racks; ++rack)
        ASSERT_GT(std::ranges::count(picked, rack, [&](NodeId id) { return id.index % racks; }), 0) << size;
    }
  }
}

}  // namespace
}  // namespace tidegate
