#pragma once

#include <array>
#include <string>

#include "base/address.h"
#include "base/group.h"
#include "base/units.h"

namespace tidegate {

inline constexpr Rate kLowestMinimum{100'000};

// What one address gets of its full group, before the rest is shared among all.
struct Minimum {
  Prefix member;              // A single address.
  std::array<Rate, 2> rates;  // By Direction. Zero for none.

  bool operator==(const Minimum&) const = default;
};

// One of its rates: `none` for zero.
[[nodiscard]] inline std::string minimum_to_string(Rate rate) {
  return rate == Rate{} ? "none" : to_string(rate);
}

}  // namespace tidegate
