#pragma once

#include <endian.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "packet/pass.h"
#include "packet/table_memory.h"

namespace tidegate {

// Those IPv4 /16s that are full enough to be plain arrays, of three bytes for each address. A look-up in one
// is a single read, with no hashing.
class DenseTable {
 public:
  static constexpr std::uint8_t kPageLength = 16;
  static constexpr std::size_t kPageAddresses = std::size_t{1} << 16U;

  // Whether the prefix lies within a page.
  [[nodiscard]] bool holds(const Prefix& prefix) const {
    return !directory_.empty() && prefix.length >= kPageLength && directory_[prefix.base.low >> 16U] != 0;
  }

  // Gives a /16 an empty page.
  void add_page(const Prefix& range);

  // Starts reading what set() will need. The table must hold the prefix.
  [[gnu::always_inline]] void prefetch(const Prefix& prefix) const {
    __builtin_prefetch(pages_[directory_[prefix.base.low >> 16U]].entries +
                       (prefix.base.low & 0xffffU) * kEntryBytes);
  }

  // The table must hold the prefix. A page goes once its last address is set to kNoGroup.
  void set(const Prefix& prefix, GroupId group);

  // ORs the group of each address that it holds into its charge. Takes at most kPacketsPerPass.
  void look_up(std::span<const PacketHeader> packets, Charge* charges) const;

  // The top halves of the /16s that have a page with members in it.
  [[nodiscard]] std::vector<std::uint16_t> ranges() const;

  // The table must hold the address.
  [[nodiscard]] GroupId find(std::uint32_t address) const {
    return read(pages_[directory_[address >> 16U]].entries + (address & 0xffffU) * kEntryBytes);
  }

  [[nodiscard]] std::size_t memory_bytes() const { return slabs_.size() * kSlabBytes; }

 private:
  static constexpr std::size_t kEntryBytes = 3;
  static constexpr std::size_t kSlabBytes = std::size_t{2} << 20U;  // A huge page.
  static_assert(kMaxGroups < 1U << (8 * kEntryBytes));

  struct Page {
    std::byte* entries = nullptr;
    std::size_t members = 0;  // Its addresses that are in a group.
  };

  // Reads one byte too many, for which every slab has room.
  static GroupId read(const std::byte* entry) {
    std::uint32_t word = 0;
    std::memcpy(&word, entry, sizeof word);
    return le32toh(word) & 0xffffffU;
  }

  std::vector<std::uint16_t> directory_;  // By an address's top half: an index into pages_, or 0 for none.
  std::vector<Page> pages_ = {{}};
  std::vector<std::uint16_t> unused_pages_;  // All zero.
  std::vector<TableMemory> slabs_;
};

}  // namespace tidegate
