#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/address.h"
#include "packet/cuckoo_table.h"
#include "packet/pass.h"

namespace tidegate {

// Disjoint prefixes of one family.
//
// A prefix is stored as the one to eight aligned blocks of 16^level addresses that make it up, so a look-up
// is one exact probe for each level. A small filter says which levels occur in each part of the address
// space: usually one or two in the provider's own ranges, and none for the rest of the Internet.
template <typename Bucket>
class PrefixTable {
 public:
  using Key = typename Bucket::Key;
  using Levels = std::conditional_t<sizeof(Key) == 4, std::uint8_t, std::uint32_t>;  // A bit for each.

  void insert(const Prefix& prefix, GroupId group) {
    if (filter_.empty()) filter_.resize(std::size_t{1} << kFilterIndexBits);
    for_each_block(prefix, [&](Key base, unsigned level) {
      Levels& levels = level * kStride > kBits - kFilterKeyBits ? everywhere_ : filter_[filter_index(base)];
      levels |= Levels{1} << level;
      tables_[level != 0].insert(block_key(base, level), group);
    });
  }

  // As CuckooTable::reserve(), for single addresses.
  void reserve(std::size_t singles) { tables_[0].reserve(singles); }

  // Starts reading what an update of a single address will need. GCC drops a call that only prefetches,
  // unless it is inlined first.
  [[gnu::always_inline]] void prefetch(const Prefix& prefix) const {
    if (tables_[0].empty()) return;
    for (const Bucket* bucket : tables_[0].places(static_cast<Key>(prefix.base.value())))
      __builtin_prefetch(bucket);
  }

  // The filter keeps its bits: a stale one costs a probe, never a wrong answer.
  void erase(const Prefix& prefix) {
    for_each_block(prefix,
                   [&](Key base, unsigned level) { tables_[level != 0].erase(block_key(base, level)); });
  }

  // Removes every block within one entry of the IPv4 filter, and passes each to `take` with its group.
  template <typename Take>
  void extract(const Prefix& range, const Take& take) {
    static_assert(kFilterKeyBits == kFilterIndexBits);
    const auto first = static_cast<Key>(range.base.low);
    for (Levels levels = std::exchange(filter_[filter_index(first)], 0); levels != 0; levels &= levels - 1U) {
      const auto level = static_cast<unsigned>(std::countr_zero(levels));
      Table& table = tables_[level != 0];
      for (Key offset = 0; offset <= range.host_mask(); offset += Key{1} << (level * kStride)) {
        constexpr Key kLookAhead = 16;
        std::ignore = table.fetch(block_key(first + offset + (kLookAhead << (level * kStride)), level));
        const Key key = block_key(first + offset, level);
        const GroupId group = table.find(key, table.places(key));
        if (group == kNoGroup) continue;
        table.erase(key);
        take(Prefix{Address::ipv4(first + offset), static_cast<std::uint8_t>(kBits - level * kStride)},
             group);
      }
    }
  }

  // ORs the group of each address that it holds into its charge. Takes at most kPacketsPerPass.
  [[gnu::flatten]] void look_up(std::span<const PacketHeader> packets, Charge* charges) const {
    if (tables_[0].empty() && tables_[1].empty()) return;
    std::array<Query, kMaxQueries> queries;
    Query* end = queries.data();
    std::uint32_t all_levels = 0;
    for_each_end(
        packets, charges,
        [&, filter = filter_.data(), everywhere = everywhere_](const Address& address, GroupId& answer) {
          const auto key = static_cast<Key>(address.value());
          const std::uint32_t levels = (filter[filter_index(key)] | everywhere) &
                                       -static_cast<std::uint32_t>(address.family == Bucket::kFamily);
          *end = {key, &answer, levels};
          end += levels != 0;
          all_levels |= levels;
        });
    std::span<Query> open(queries.data(), end);
    if (all_levels == 1) return probe_singles(open);
    while (!open.empty()) open = open.first(probe_next_level(open));
  }

  [[nodiscard]] std::size_t singles() const { return tables_[0].size(); }

  // As in CuckooTable. `visit` gets each block as a prefix, with its group.
  [[nodiscard]] std::size_t sections() const { return tables_[0].sections() + tables_[1].sections(); }

  template <typename Visit>
  void visit_section(std::size_t section, const Visit& visit) const {
    const bool blocks = section >= tables_[0].sections();
    tables_[blocks].visit_section(section - (blocks ? tables_[0].sections() : 0), [&](Key key,
                                                                                      GroupId group) {
      unsigned host_bits = 0;
      while (blocks && (key >> host_bits++ & 1U) == 0) continue;
      const Key base = blocks ? key & (key - 1) : key;
      visit(Prefix{Address::of(Bucket::kFamily, base), static_cast<std::uint8_t>(kBits - host_bits)}, group);
    });
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    return filter_.size() * sizeof(Levels) + tables_[0].memory_bytes() + tables_[1].memory_bytes();
  }

 private:
  using Table = CuckooTable<Bucket>;

  struct Query {
    Key address;
    GroupId* answer;
    std::uint32_t levels;  // Those not yet probed.
  };

  static constexpr std::size_t kMaxQueries = 2 * kPacketsPerPass;
  static constexpr std::size_t kLead = 16;
  static constexpr unsigned kBits = 8 * sizeof(Key);
  static constexpr unsigned kStride = 4;
  static constexpr unsigned kFilterKeyBits = kBits == 32 ? 16 : 32;
  static constexpr unsigned kFilterIndexBits = kBits == 32 ? 16 : 12;

  static std::size_t filter_index(Key address) {
    const auto top = static_cast<std::uint32_t>(address >> (kBits - kFilterKeyBits));
    return kFilterKeyBits == kFilterIndexBits ? top : (top * 0x9e3779b1U) >> (32 - kFilterIndexBits);
  }

  // The highest host bit is set, so that blocks of different levels never share a key.
  static Key block_key(Key address, unsigned level) {
    const Key size = Key{1} << (level * kStride);
    return (address & -size) | size >> 1U;
  }

  template <typename Visit>
  static void for_each_block(const Prefix& prefix, const Visit& visit) {
    const unsigned level = std::min(prefix.host_bits(), kBits - 1) / kStride;
    const unsigned blocks = 1U << (prefix.host_bits() - level * kStride);
    for (unsigned block = 0; block < blocks; ++block) {
      visit(static_cast<Key>(prefix.base.value()) + (Key{block} << (level * kStride)), level);
    }
  }

  // Calls `begin` for each index, and `end` for each some way behind. A core has room for only so many
  // reads from memory. Starting them all first would stall it, and then leave the memory idle while it
  // compares.
  template <typename Begin, typename End>
  [[gnu::always_inline]] static void staggered(std::size_t count, const Begin& begin, const End& end) {
    const std::size_t lead = std::min<std::size_t>(count, kLead);
    for (std::size_t i = 0; i < lead; ++i) begin(i);
    for (std::size_t i = lead; i < count; ++i) {
      begin(i);
      end(i - lead);
    }
    for (std::size_t i = count - lead; i < count; ++i) end(i);
  }

  // The usual batch needs no masks and no second round.
  [[gnu::flatten]] void probe_singles(std::span<const Query> queries) const {
    std::array<typename Table::Places, kMaxQueries> places;
    staggered(
        queries.size(), [&](std::size_t i) { places[i] = tables_[0].fetch(queries[i].address); },
        [&](std::size_t i) { *queries[i].answer |= tables_[0].find(queries[i].address, places[i]); });
  }

  // Branches on no result. Moves the queries that are still open to the front, and returns their number.
  [[gnu::flatten]] std::size_t probe_next_level(std::span<Query> queries) const {
    struct Probe {
      Key key;
      const Table* table;
      typename Table::Places places;
    };
    std::array<Probe, kMaxQueries> probes;
    const auto begin = [&](std::size_t i) {
      const auto level = static_cast<unsigned>(std::countr_zero(queries[i].levels));
      const Key key = block_key(queries[i].address, level);
      const Table& table = tables_[level != 0];
      probes[i] = {key, &table, table.fetch(key)};
    };
    std::size_t open = 0;
    const auto end = [&](std::size_t i) {
      const GroupId group = probes[i].table->find(probes[i].key, probes[i].places);
      const std::uint32_t rest = queries[i].levels & (queries[i].levels - 1U);
      *queries[i].answer |= group;
      queries[open] = {queries[i].address, queries[i].answer, rest};
      open += static_cast<std::size_t>(group == kNoGroup) & static_cast<std::size_t>(rest != 0);
    };
    staggered(queries.size(), begin, end);
    return open;
  }

  std::array<Table, 2> tables_;  // Single addresses, then blocks.
  std::vector<Levels> filter_;
  Levels everywhere_ = 0;  // Levels of blocks that span several entries of the filter.
};

}  // namespace tidegate
