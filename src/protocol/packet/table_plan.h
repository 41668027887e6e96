#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/address.h"
#include "packet/block_stride.h"

namespace tidegate {

// From this many members, a /16 as an array takes at most 16 bytes a member, against about 10 hashed.
inline constexpr std::uint32_t kDenseMembers = 12'288;

// The most that a member costs to add or remove, in entries of a hash table. It decides which commands are
// heavy, so it must stay as it is for saved ones to replay.
[[nodiscard]] constexpr std::size_t table_weight(const Prefix& member) {
  return std::size_t{1} << (member.host_bits() % 4);
}

// Entries that are about to be added to the hash tables: by family, then single addresses and larger blocks.
// Those four come for plain members first, and then for the other ranks.
struct TableRoom {
  std::array<std::size_t, std::size_t{4} * Scope::kRanks> entries{};

  [[nodiscard]] static std::size_t first_of(std::size_t rank) { return 4 * (rank ^ Scope::kPlain); }

  void add(const Prefix& member, unsigned stride = kBlockStride) {
    const Scope scope = member.base.scope;
    const bool has_long_key = member.base.family == Family::kIpv6 || scope.has_network();
    entries[first_of(scope.rank()) + (has_long_key ? 2 : 0) + (member.host_bits() >= stride ? 1 : 0)] +=
        std::size_t{1} << (member.host_bits() % stride);
  }
};

// The shape that an AddressTable will have once it is filled. It is only advice: a wrong plan costs time or
// memory, never a wrong answer.
struct TablePlan {
  std::vector<std::uint16_t> dense_ranges;  // The top halves of the /16s that are to be arrays.
  std::uint32_t hashed_ipv4 = 0;            // Single addresses outside those.
  std::uint32_t hashed_ipv6 = 0;
  std::uint32_t on_networks = 0;  // Single addresses that name a network. The others leave them out.
};

// Counts the single addresses among a table's members. Wider prefixes are left to find room as they come.
class TableCensus {
 public:
  void add(const Prefix& member) { count(member, 1); }
  void remove(const Prefix& member) { count(member, -1); }

  [[nodiscard]] TablePlan plan() const;
  [[nodiscard]] bool has_networks() const { return all_on_networks_ > 0; }

 private:
  void count(const Prefix& member, int change);

  absl::flat_hash_map<std::uint16_t, std::uint32_t> ipv4_;  // By /16.
  std::uint32_t ipv6_ = 0;
  std::uint32_t on_networks_ = 0;
  std::uint32_t all_on_networks_ = 0;  // With wider prefixes.
};

}  // namespace tidegate
