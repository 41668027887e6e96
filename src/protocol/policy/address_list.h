#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/group.h"
#include "base/member_key.h"

namespace tidegate {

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
