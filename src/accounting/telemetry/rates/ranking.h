#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "telemetry/rates/rates.h"

namespace tidegate::telemetry {

// A group ranks by the higher of its two directions, highest first, and then by its serial.
enum class RateOrder : std::uint8_t { kOffered, kForwarded, kDropped, kBelowCap, kLoss, kFill, kSerial };
inline constexpr std::array<std::string_view, 7> kRateOrderNames = {
    "offered", "forwarded", "dropped", "dropped_below_cap", "loss", "fill", "serial"};

struct RateQuery {
  RateOrder order = RateOrder::kOffered;
  bool only_full = false;
  std::size_t offset = 0;
  std::size_t limit = 0;
  std::optional<Serial> only;  // Then the page, and its counts, are of that group alone.
};

struct GroupRate {
  Serial serial = 0;
  std::string name;
  std::array<CapRate, 2> directions;  // All zero for a direction without traffic.
};

struct RatePage {
  Second second = 0;
  std::uint64_t digest = 0;
  std::vector<NodeId> missing;
  std::size_t busy = 0;  // These three count the groups of all pages.
  std::size_t full = 0;
  std::size_t losing = 0;
  std::vector<GroupRate> groups;
  bool more = false;
};

// Sorts the groups of `rates`, and cuts out one page. The caller fills in the groups' names.
[[nodiscard]] RatePage page_of(const Rates& rates, const RateQuery& query);

}  // namespace tidegate::telemetry
