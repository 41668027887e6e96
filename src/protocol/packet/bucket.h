#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/address.h"
#include "base/group.h"
#include "packet/shared_word.h"

// One cache line of keys and their groups, for each family. A free slot has kNoGroup, which is zero, so
// match() can keep the group of every slot whose key is equal, zero the rest, and needs no branch.
namespace tidegate {

[[nodiscard]] constexpr std::uint64_t scramble(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  return (value ^ value >> 32U) * 0xd6e8feb86659fd93;
}

using WordVector = std::uint32_t __attribute__((vector_size(16)));

// No vector load is atomic. As under any sequence lock, a reader throws away what it read during an update.
// The thread sanitizer cannot know that, so it gets atomic loads.
[[nodiscard]] inline WordVector load_lanes(const std::uint32_t* words) {
  if constexpr (kThreadSanitizer)
    return WordVector{observe(words[0]), observe(words[1]), observe(words[2]), observe(words[3])};
  WordVector lanes;
  std::memcpy(&lanes, words, sizeof lanes);
  return lanes;
}

// The group among the results of match(), of which at most one lane is not zero.
[[nodiscard]] inline GroupId group_in(WordVector found) {
  found |= __builtin_shufflevector(found, found, 2, 3, 0, 1);
  found |= __builtin_shufflevector(found, found, 1, 0, 3, 2);
  return found[0];
}

struct alignas(64) Ipv4Bucket {
  using Key = std::uint32_t;
  static constexpr Family kFamily = Family::kIpv4;
  static constexpr std::size_t kSlots = 8;
  static constexpr std::size_t kMaxLoadPercent = 85;
  static constexpr bool kOneAtATime = false;

  std::array<Key, kSlots> keys;
  std::array<GroupId, kSlots> groups;

  [[nodiscard]] static std::uint64_t hash(Key key) { return scramble(key); }

  [[nodiscard]] Key key(std::size_t slot) const { return observe(keys[slot]); }
  void set_key(std::size_t slot, Key key) { publish(keys[slot], key); }

  [[nodiscard]] WordVector match(Key key) const {
    const auto half = [&](std::size_t first) {
      return (load_lanes(&keys[first]) == key) & load_lanes(&groups[first]);
    };
    return half(0) | half(4);
  }
};

struct alignas(64) Ipv6Bucket {
  using Key = Uint128;
  static constexpr Family kFamily = Family::kIpv6;
  static constexpr std::size_t kSlots = 3;
  static constexpr std::size_t kMaxLoadPercent = 82;

  // A key's second bucket is read only if the first lacks it. That waits twice but reads fewer lines, which
  // pays where the table outgrows the cache and the filter lets few non-members through.
  static constexpr bool kOneAtATime = true;

  // The first word of each key, then the second of each, and so on, so that one comparison serves all slots.
  // Its fourth lane is rubbish, which the last of `groups`, always zero, masks.
  std::array<std::uint32_t, 4 * kSlots> words;
  std::array<GroupId, kSlots + 1> groups;

  [[nodiscard]] static std::uint64_t hash(Key key) {
    return scramble(scramble(static_cast<std::uint64_t>(key >> 64U)) ^ static_cast<std::uint64_t>(key));
  }

  [[nodiscard]] Key key(std::size_t slot) const {
    return std::bit_cast<Key>(std::array{observe(words[slot]), observe(words[kSlots + slot]),
                                         observe(words[2 * kSlots + slot]),
                                         observe(words[3 * kSlots + slot])});
  }
  void set_key(std::size_t slot, Key key) {
    for (std::size_t word = 0; word < 4; ++word)
      publish(words[word * kSlots + slot], std::bit_cast<WordVector>(key)[word]);
  }

  [[nodiscard]] WordVector match(Key key) const {
    const auto wanted = std::bit_cast<WordVector>(key);
    const WordVector last = load_lanes(&words[3 * kSlots - 1]);
    return (load_lanes(words.data()) == wanted[0]) & (load_lanes(&words[kSlots]) == wanted[1]) &
           (load_lanes(&words[2 * kSlots]) == wanted[2]) &
           (__builtin_shufflevector(last, last, 1, 2, 3, 0) == wanted[3]) & load_lanes(groups.data());
  }
};

}  // namespace tidegate
