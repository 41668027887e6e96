#pragma once

#include <array>

#include "base/address.h"
#include "base/group.h"

namespace tidegate {

// A cap on one address or prefix inside a group, which its packets pay besides the group's.
struct Ceiling {
  Prefix member;
  std::array<Rate, 2> caps = {kUnlimited, kUnlimited};  // By Direction.

  bool operator==(const Ceiling&) const = default;
};

}  // namespace tidegate
