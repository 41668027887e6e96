#pragma once

#include <array>
#include <cstdint>

#include "base/published.h"
#include "datapath/ranking.h"
#include "policy/address_list.h"

namespace tidegate {

// Tells the cores that serve lanes each address's chance that a packet is within its fair rate. Only the
// control thread writes it. It starts as zero bytes, and the kernel's program compiles find().
class AddressChances {
 public:
  static constexpr Chance kUnknown = kCertain + 1;

  using Word = Published<std::uint64_t>;  // An address's name and its chance, or 0.

  // One cache line. All sets together have four times the places that a server can need.
  struct alignas(64) Set {
    std::array<Word, 8> words;
  };

  [[nodiscard]] Chance find(CapId cap, MemberKey key) const {
    const std::uint64_t hash = hash_of(cap, key);
    for (const Word& word : sets_[hash >> kSetShift].words) {
      if (const std::uint64_t rest = word.get() ^ hash << kNameShift; rest <= kCertain) return rest;
    }
    return kUnknown;
  }

  void prefetch(CapId cap, MemberKey key) const {
    __builtin_prefetch(&sets_[hash_of(cap, key) >> kSetShift]);
  }

  // Does nothing if all the places for the address are taken.
  void set(CapId cap, MemberKey key, Chance chance) {
    const std::uint64_t hash = hash_of(cap, key);
    Word* word = find_word(hash, name_of(hash));
    if (word == nullptr) word = find_word(hash, 0);
    if (word != nullptr) word->update(name_of(hash) << kNameShift | chance);
  }

  void erase(CapId cap, MemberKey key) {
    const std::uint64_t hash = hash_of(cap, key);
    if (Word* const word = find_word(hash, name_of(hash))) word->set(0);
  }

 private:
  static constexpr unsigned kNameShift = kChanceBits + 1;
  static constexpr unsigned kSetShift = 49;

  [[nodiscard]] static constexpr std::uint64_t hash_of(CapId cap, MemberKey key) {
    return (std::uint64_t{cap} << 32U | key) * 0x9e37'79b9'7f4a'7c15;
  }

  // Keys are odd, so it is never 0.
  [[nodiscard]] static constexpr std::uint64_t name_of(std::uint64_t hash) {
    return hash << kNameShift >> kNameShift;
  }

  [[nodiscard]] Word* find_word(std::uint64_t hash, std::uint64_t name) {
    for (Word& word : sets_[hash >> kSetShift].words) {
      if (word.get() >> kNameShift == name) return &word;
    }
    return nullptr;
  }

  std::array<Set, std::size_t{1} << (64 - kSetShift)> sets_;
};

}  // namespace tidegate
