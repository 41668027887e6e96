#pragma once

#include <cstdint>

#include "base/address.h"

namespace tidegate {

// A hash of a member address, and of its network if the member names one. Never 0. A packet's address must
// first go through AddressTable::as_member().
using MemberKey = std::uint32_t;

[[nodiscard]] constexpr MemberKey key_of(const Address& given) {
  const Address address = unmapped(given);
  constexpr std::uint64_t kGolden = 0x9e37'79b9'7f4a'7c15;
  const std::uint64_t network = address.scope.has_network() ? address.scope.network() + 1 : 0;
  const std::uint64_t mixed = ((network * kGolden + address.high) * kGolden + address.low) * kGolden;
  return static_cast<MemberKey>((mixed ^ mixed >> 32U) * kGolden >> 32U) | 1U;
}

}  // namespace tidegate
