#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "packet/pass.h"
#include "packet/shared_word.h"
#include "packet/table_memory.h"

namespace tidegate {

// Those IPv4 /16s that are full enough to be plain arrays, with three addresses to a 64-bit word. A look-up
// in one is a single read, with no hashing. One thread updates it while others read.
class DenseTable {
 public:
  static constexpr std::uint8_t kPageLength = 16;
  static constexpr std::size_t kPageAddresses = std::size_t{1} << 16U;

  class Pass;

  // Right on any thread, also during an update.
  [[nodiscard]] GroupId find(const Address& address) const;

  // Whether the prefix lies within a page.
  [[nodiscard]] bool holds(const Prefix& prefix) const {
    return index_ != nullptr && prefix.length >= kPageLength &&
           index_->directory[prefix.base.low >> 16U] != 0;
  }

  // Gives a /16 an empty page.
  void add_page(const Prefix& range);

  // Starts reading what set() will need. The table must hold the prefix.
  [[gnu::always_inline]] void prefetch(const Prefix& prefix) const {
    __builtin_prefetch(index_->pages[index_->directory[prefix.base.low >> 16U]] + word_of(prefix.base.low));
  }

  // The table must hold the prefix. A page goes once its last address is set to kNoGroup.
  void set(const Prefix& prefix, GroupId group);

  // The lowest of these IPv4 addresses that is in a group. Only for the thread that updates the table.
  [[nodiscard]] std::optional<Address> first_member(std::uint64_t from, std::uint64_t until) const;

  // The top halves of the /16s that have a page with members in it.
  [[nodiscard]] std::vector<std::uint16_t> ranges() const;

  [[nodiscard]] std::size_t memory_bytes() const { return slabs_.size() * kSlabBytes; }

 private:
  using Word = std::uint64_t;
  static constexpr unsigned kEntryBits = 21;
  static constexpr Word kEntryMask = (Word{1} << kEntryBits) - 1;
  static constexpr std::uint32_t kWordEntries = 3;
  static constexpr std::size_t kPageWords = (kPageAddresses + kWordEntries - 1) / kWordEntries;
  static constexpr std::size_t kSlabBytes = 12 * kPageWords * sizeof(Word);  // A huge page and 64 bytes.
  static_assert(kMaxGroups <= kEntryMask);

  struct Index {
    std::array<std::uint16_t, std::size_t{1} << kPageLength>
        directory;  // By an address's top half; 0 for no page.
    std::array<Word*, std::size_t{1} << kPageLength> pages;
  };

  static std::uint32_t word_of(std::uint64_t address) {
    return static_cast<std::uint16_t>(address) / kWordEntries;
  }
  static std::uint32_t shift_of(std::uint64_t address) {
    return static_cast<std::uint16_t>(address) % kWordEntries * kEntryBits;
  }

  TableMemory index_memory_;
  Index* index_ = nullptr;
  ChangeCount freed_pages_;                  // A freed page may serve another /16 next.
  std::vector<std::size_t> members_ = {0};   // By page: its addresses that are in a group.
  std::vector<std::uint16_t> unused_pages_;  // All zero.
  std::vector<TableMemory> slabs_;
};

inline GroupId DenseTable::find(const Address& address) const {
  const Index* const index = observe(index_);
  if (index == nullptr || address.family != Family::kIpv4) return kNoGroup;
  return freed_pages_.undisturbed([&] {
    const std::uint16_t page = observe(index->directory[address.low >> 16U & 0xffffU]);
    if (page == 0) return kNoGroup;
    return static_cast<GroupId>(
        observe(observe(index->pages[page])[word_of(address.low)]) >> shift_of(address.low) & kEntryMask);
  });
}

// As PrefixTable::Pass.
class DenseTable::Pass {
 public:
  Pass(const DenseTable& table, std::span<const PacketHeader> packets, Charge* charges);

  // ORs the groups into the charges. They are rubbish if it returns false, as a page was freed meanwhile.
  [[nodiscard]] bool finish() const;

 private:
  struct Query {
    const Word* word;
    GroupId* answer;
    std::uint32_t shift;
  };

  const ChangeCount& freed_pages_;
  std::uint64_t freed_before_;
  std::array<Query, 2 * kPacketsPerPass> queries_;
  std::span<Query> open_;
};

}  // namespace tidegate
