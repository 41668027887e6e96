#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/address.h"
#include "base/group.h"

// One cache line of keys and their groups, for each family. A free slot has kNoGroup, which is zero, so
// match() can OR together every slot whose key is equal and needs no branch.
namespace tidegate {

[[nodiscard]] constexpr std::uint64_t scramble(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  return (value ^ value >> 32U) * 0xd6e8feb86659fd93;
}

struct alignas(64) Ipv4Bucket {
  using Key = std::uint32_t;
  static constexpr std::size_t kSlots = 8;
  static constexpr std::size_t kMaxLoadPercent = 85;

  std::array<Key, kSlots> keys;
  std::array<GroupId, kSlots> groups;

  [[nodiscard]] static std::uint64_t hash(Key key) { return scramble(key); }

  [[nodiscard]] GroupId match(Key key) const {
    using Lanes = std::int32_t __attribute__((vector_size(16)));
    const auto key_lanes = std::bit_cast<std::array<Lanes, 2>>(keys);
    const auto group_lanes = std::bit_cast<std::array<Lanes, 2>>(groups);
    const auto wanted = static_cast<std::int32_t>(key);
    Lanes found = ((key_lanes[0] == wanted) & group_lanes[0]) | ((key_lanes[1] == wanted) & group_lanes[1]);
    found |= __builtin_shufflevector(found, found, 2, 3, 0, 1);
    found |= __builtin_shufflevector(found, found, 1, 0, 3, 2);
    return static_cast<GroupId>(found[0]);
  }
};

struct alignas(64) Ipv6Bucket {
  using Key = Uint128;
  static constexpr std::size_t kSlots = 3;
  static constexpr std::size_t kMaxLoadPercent = 82;

  std::array<Key, kSlots> keys;
  std::array<GroupId, kSlots> groups;

  [[nodiscard]] static std::uint64_t hash(Key key) {
    return scramble(scramble(static_cast<std::uint64_t>(key >> 64U)) ^ static_cast<std::uint64_t>(key));
  }

  [[nodiscard]] GroupId match(Key key) const {
    const auto in_slot = [&](std::size_t slot) {
      return groups[slot] & -static_cast<GroupId>(keys[slot] == key);
    };
    return in_slot(0) | in_slot(1) | in_slot(2);
  }
};

}  // namespace tidegate
