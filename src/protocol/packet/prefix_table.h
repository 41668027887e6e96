#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>

#include "base/address.h"
#include "packet/block_stride.h"
#include "packet/cuckoo_table.h"
#include "packet/pass.h"

namespace tidegate {

// Disjoint prefixes of one family.
//
// A prefix is stored as the one or two aligned blocks of 4^level addresses that make it up, so a look-up
// is one exact probe for each level. A small filter says which levels occur in each part of the address
// space: usually one or two in the provider's own ranges, and none for the rest of the Internet.
template <typename Bucket>
class PrefixTable {
 public:
  using Key = typename Bucket::Key;
  using Levels = std::conditional_t<sizeof(Key) == 4, std::uint16_t, std::uint64_t>;  // A bit for each.

  class Pass;

  explicit PrefixTable(Garbage& garbage) : tables_{Table(garbage), Table(garbage)} {}

  // Right on any thread, also during an update.
  [[nodiscard]] GroupId find(const Address& address) const {
    const Levels* const filter = observe(visible_filter_);
    if (filter == nullptr || address.family != Bucket::kFamily) return kNoGroup;
    const auto key = static_cast<Key>(address.value());
    Levels levels = observe(filter[filter_index(key)]) | observe(everywhere_);
    for (unsigned rounds = 0; levels != 0 && may_go_on(rounds, 16); ++rounds, levels &= levels - 1U) {
      const auto level = static_cast<unsigned>(std::countr_zero(levels));
      if (const GroupId group = probe(tables_[level != 0], block_key(key, level)); group != kNoGroup)
        return group;
    }
    return kNoGroup;
  }

  void insert(const Prefix& prefix, GroupId group) {
    if (filter_.empty()) {
      filter_.resize(std::size_t{1} << kFilterIndexBits);
      publish(visible_filter_, filter_.data());
    }
    for_each_block(prefix, [&](Key base, unsigned level) {
      Levels& levels = level * kStride > kBits - kFilterKeyBits ? everywhere_ : filter_[filter_index(base)];
      if ((levels >> level & 1U) == 0) publish(levels, levels | Levels{1} << level);
      tables_[level != 0].insert(block_key(base, level), group);
    });
  }

  // As in CuckooTable.
  void reserve(std::size_t singles) { tables_[0].reserve(singles); }
  bool grow_for(std::size_t singles, std::size_t blocks) {
    return tables_[0].grow_for(singles) || tables_[1].grow_for(blocks);
  }

  // Starts reading what an update will need. GCC drops a call that only prefetches, unless it is inlined
  // first.
  [[gnu::always_inline]] void prefetch(const Prefix& prefix) const {
    for_each_block(prefix, [&](Key base, unsigned level) __attribute__((always_inline)) {
      std::ignore = tables_[level != 0].layout().fetch(block_key(base, level));
    });
  }

  // The filter keeps its bits: a stale one costs a probe, never a wrong answer.
  void erase(const Prefix& prefix, bool may_shrink) {
    for_each_block(prefix, [&](Key base, unsigned level) {
      tables_[level != 0].erase(block_key(base, level), may_shrink);
    });
  }

  // Passes every block within one entry of the IPv4 filter to `take` with its group, and then removes it.
  template <typename Take>
  void extract(const Prefix& range, const Take& take) {
    static_assert(kFilterKeyBits == kFilterIndexBits);
    const auto first = static_cast<Key>(range.base.low);
    for (Levels levels = filter_[filter_index(first)]; levels != 0; levels &= levels - 1U) {
      const auto level = static_cast<unsigned>(std::countr_zero(levels));
      Table& table = tables_[level != 0];
      for (Key offset = 0; offset <= range.host_mask(); offset += Key{1} << (level * kStride)) {
        constexpr Key kLookAhead = 16;
        std::ignore =
            table.layout().fetch(block_key(first + offset + (kLookAhead << (level * kStride)), level));
        const Key key = block_key(first + offset, level);
        const GroupId group = table.find(key);
        if (group == kNoGroup) continue;
        take(Prefix{Address::ipv4(first + offset), static_cast<std::uint8_t>(kBits - level * kStride)},
             group);
        table.erase(key);
      }
    }
    publish(filter_[filter_index(first)], 0);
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

  static constexpr unsigned kBits = 8 * sizeof(Key);
  static constexpr unsigned kStride = kBlockStride;
  static constexpr unsigned kFilterKeyBits = kBits == 32 ? 16 : 32;
  static constexpr unsigned kFilterIndexBits = kBits == 32 ? 16 : 12;

  static std::size_t filter_index(Key address) {
    const auto top = static_cast<std::uint32_t>(address >> (kBits - kFilterKeyBits));
    return kFilterKeyBits == kFilterIndexBits ? top : (top * 0x9e3779b1U) >> (32 - kFilterIndexBits);
  }

  // The highest host bit is set, so that blocks of different levels never share a key.
  static Key block_key(Key address, unsigned level) {
    // In two steps, as BPF cannot shift 128 bits by a variable.
    const Uint128 bit = std::uint64_t{1} << (level * kStride % 64);
    const auto size = static_cast<Key>(kBits > 64 && level * kStride >= 64 ? bit << 64U : bit);
    return (address & -size) | size >> 1U;
  }

  template <typename Visit>
  [[gnu::always_inline]] static void for_each_block(const Prefix& prefix, const Visit& visit) {
    const unsigned level = std::min(prefix.host_bits(), kBits - 1) / kStride;
    const unsigned blocks = 1U << (prefix.host_bits() - level * kStride);
    for (unsigned block = 0; block < blocks; ++block) {
      visit(static_cast<Key>(prefix.base.value()) + (Key{block} << (level * kStride)), level);
    }
  }

  std::array<Table, 2> tables_;  // Single addresses, then blocks.
  table_arena::Vector<Levels> filter_;
  const Levels* visible_filter_ = nullptr;
  Levels everywhere_ = 0;  // Levels of blocks that span several entries of the filter.
};

// A look-up of at most kPacketsPerPass packets. Making it starts all of its first reads from memory, so that
// one wait serves them all. Its answers are rubbish if extract() overlaps it.
template <typename Bucket>
class PrefixTable<Bucket>::Pass {
 public:
  [[gnu::flatten]] Pass(const PrefixTable& table, std::span<const PacketHeader> packets, Charge* charges)
      : tables_(table.tables_), stamps_{tables_[0].changes().stamp(), tables_[1].changes().stamp()} {
    if (tables_[0].empty() && tables_[1].empty()) return;
    Query* end = queries_.data();
    Mask all_levels = 0;
    for_each_end(packets, charges,
                 [&, filter = observe(table.visible_filter_), everywhere = observe(table.everywhere_)](
                     const Address& address, GroupId& answer) {
                   const Mask levels =
                       (observe(filter[filter_index(static_cast<Key>(address.value()))]) | everywhere) &
                       -static_cast<Mask>(address.family == Bucket::kFamily);
                   end->address = &address;
                   end->answer = &answer;
                   end->levels = levels;
                   end += levels != 0;
                   all_levels |= levels;
                 });
    open_ = {queries_.data(), end};
    singles_ = all_levels == 1 && tables_[0].stash().empty();
    singles_ ? fetch_singles() : fetch_next_level();
  }

  // Puts the group of each address that the table holds into its charge, which must have none.
  [[gnu::flatten]] void finish() {
    if (singles_) {
      compare_singles();
      return mend();
    }
    for (; !open_.empty(); fetch_next_level()) {
      compare_level();
      mend();
      keep_open();
    }
  }

 private:
  using Mask = std::common_type_t<Levels, std::uint32_t>;

  struct Query {
    const Address* address;
    GroupId* answer;
    Mask levels;  // Those not yet compared.
    typename Table::Places places;

    [[nodiscard]] unsigned level() const { return static_cast<unsigned>(std::countr_zero(levels)); }
    [[nodiscard]] Key key(unsigned level) const {
      return block_key(static_cast<Key>(address->value()), level);
    }
  };

  // The usual batch needs no masks and no second round.
  void fetch_singles() {
    const auto fetch_all = [&](const typename Table::Layout layout) {
      for (Query& query : open_) {
        query.places = layout.places(query.key(0));
        __builtin_prefetch(query.places[0]);
        if constexpr (!Bucket::kOneAtATime) __builtin_prefetch(query.places[1]);
      }
    };
    // The compiler makes a shorter loop for a table that is not being resized.
    const typename Table::Layout& layout = tables_[0].layout();
    layout.moved_shards > 0 ? fetch_all(layout) : fetch_all({.extents = {layout.extents[0]}});
  }

  void compare_singles() {
    if constexpr (Bucket::kOneAtATime) {
      std::array<const Query*, 2 * kPacketsPerPass> missed;
      std::size_t count = 0;
      for (const Query& query : open_) {
        const GroupId group = *query.answer = group_in(query.places[0]->match(query.key(0)));
        __builtin_prefetch(query.places[group == kNoGroup]);
        missed[count] = &query;
        count += group == kNoGroup;
      }
      for (const Query* query : std::span(missed).first(count))
        *query->answer = group_in(query->places[1]->match(query->key(0)));
    } else {
      for (const Query& query : open_) *query.answer = Table::peek(query.key(0), query.places);
    }
  }

  void fetch_next_level() {
    const std::array layouts = {&tables_[0].layout(), &tables_[1].layout()};
    for (Query& query : open_) query.places = layouts[query.level() != 0]->fetch(query.key(query.level()));
  }

  void compare_level() {
    for (const Query& query : open_) {
      const Key key = query.key(query.level());
      const Stash& stash = tables_[query.level() != 0].stash();
      *query.answer = Table::peek(key, query.places) | (stash.empty() ? kNoGroup : stash.find(key));
    }
  }

  // Asks again, by the slow code that is right during updates, wherever one has overlapped the pass.
  void mend() {
    for (const bool blocks : {false, true}) {
      if (!open_.empty() && !tables_[blocks].changes().is_still(stamps_[blocks])) [[unlikely]]
        mend(blocks);
    }
  }

  [[gnu::noinline]] void mend(bool blocks) {
    const auto written = tables_[blocks].changes().written_since(stamps_[blocks]);
    for (const Query& query : open_) {
      const Key key = singles_ ? query.key(0) : query.key(query.level());
      if (written[Table::shard_of(key)] && (query.level() != 0) == blocks)
        *query.answer = tables_[blocks].find(key);
    }
  }

  // Branches on no result.
  void keep_open() {
    Query* end = queries_.data();
    for (const Query& query : open_) {
      const Mask rest = query.levels & (query.levels - 1U);
      end->address = query.address;
      end->answer = query.answer;
      end->levels = rest;
      end += static_cast<std::size_t>(*end->answer == kNoGroup) & static_cast<std::size_t>(rest != 0);
    }
    open_ = {queries_.data(), end};
  }

  const std::array<Table, 2>& tables_;
  std::array<std::uint64_t, 2> stamps_;
  std::array<Query, 2 * kPacketsPerPass> queries_;
  std::span<Query> open_;
  bool singles_ = true;
};

}  // namespace tidegate
