#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/address.h"
#include "base/group.h"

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

// The most addresses that one server tells apart, for one cap and for all.
inline constexpr std::size_t kMostAddressesOfCap = 16'384;
inline constexpr std::size_t kMostAddressesOfServer = 65'536;
inline constexpr std::size_t kLongestAddressList =
    2 * kMostAddressesOfCap;  // Those with minimums come on top.

// Listed by a server that has no room for more. The answer then names every address that has a minimum.
inline constexpr MemberKey kMoreAddresses = 0;

// Some addresses of one cap. A server lists what each is offered there, and the owner answers with what it is
// offered on all other servers. A long list travels in pieces.
struct AddressList {
  struct Entry {
    MemberKey key = 0;
    float rate = 0;     // Bytes a second.
    float minimum = 0;  // Only in an answer.

    bool operator==(const Entry&) const = default;
  };

  CapId cap = 0;
  std::vector<Entry> entries;
  bool is_first_piece = true;
  bool is_last_piece = true;
};

}  // namespace tidegate
