#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "packet/address_index.h"
#include "packet/address_table.h"
#include "packet/network_keys.h"

namespace tidegate {

// The inside of an AddressTable: the tables of both families, for the members of one Scope::Rank or for their
// ceilings. That of the plain members leads to all others, and alone has dense pages.
//
// A batch is looked up by the tables' fast passes. If members moved from one place to another meanwhile, it
// is looked up again, an address at a time, by code that is right during such moves. That finds all that it
// needs in the cache.
struct AddressTable::Families : AddressIndex {
  // Moving a /16 to an array takes a few milliseconds, so it is done at most once in this many insertions.
  static constexpr std::size_t kInsertionsPerMove = 4'096;

  // Ceilings are in a second set of tables, made with the first of them.
  std::shared_ptr<Families> ceilings;
  table_arena::Vector<std::uint64_t> parents;

  std::unique_ptr<NetworkKeys> keys;  // Only if its members name their networks.

  // The other ranks, each made with its first member.
  bool has_ranks = false;
  std::array<const Families*, Scope::kRanks> visible_ranks{};
  std::array<std::shared_ptr<Families>, Scope::kRanks> ranks;

  alignas(64) std::uint64_t sequence = 0;                                        // Odd during a move().
  alignas(64) absl::flat_hash_map<std::uint32_t, std::uint32_t> hashed_members;  // By /16.
  std::size_t insertions_since_move = 0;
  std::size_t last_rank_updated = Scope::kPlain;

  explicit Families(bool on_networks)
      : keys(on_networks ? std::make_unique<NetworkKeys>(garbage) : nullptr) {}

  // Fills in the slots that the addresses have at this rank.
  void find_slots(std::span<const PacketHeader> packets, Charge* charges) const {
    find_all(packets, charges);
    if (const auto* const visible = static_cast<const Families*>(observe(visible_ceilings)))
      visible->narrow(packets, charges);
  }

  // Takes the slots of plain members, and leaves those of the lowest rank that has each address.
  [[gnu::noinline]] void add_other_ranks(std::span<const PacketHeader> packets, Charge* charges) const {
    std::array<Charge, kPacketsPerPass> found;
    for (std::size_t rank = 0; rank < Scope::kRanks; ++rank) {
      const Families* const table = observe(visible_ranks[rank]);
      if (table == nullptr) continue;
      table->find_slots(packets, found.data());
      const auto choose = [rank](GroupId first, GroupId second) {
        if (rank < Scope::kPlain) std::swap(first, second);
        return first | (second & -static_cast<GroupId>(first == kNoGroup));
      };
      for (std::size_t i = 0; i < packets.size(); ++i) {
        charges[i].source = choose(charges[i].source, found[i].source);
        charges[i].destination = choose(charges[i].destination, found[i].destination);
      }
    }
  }

  // Whether the member of the lowest rank that has the address names a network.
  [[nodiscard]] bool is_held_on_its_network(const Address& address) const {
    const auto has_at = [&](std::size_t rank) {
      const Families* const table = observe(visible_ranks[rank]);
      return table != nullptr && address.scope.has_network() && table->has_on_network(address);
    };
    return has_at(Scope::kOnNetwork) || (has_at(Scope::kDefaultOnNetwork) && find(address) == kNoGroup);
  }

  [[nodiscard]] bool has_on_network(const Address& address) const {
    if (find(NetworkKeys::short_key(address)) != kNoGroup) return true;
    if (address.family != Family::kIpv6 || !keys->has_stems()) return false;
    const GroupId stem = keys->numbers().find(NetworkKeys::stem_of(address));
    return stem != kNoGroup && find(NetworkKeys::long_key(address, stem)) != kNoGroup;
  }

  void find_all(std::span<const PacketHeader> packets, Charge* charges) const {
    if (keys != nullptr) return look_up_on_networks(packets, charges);
    if (!look_up(packets, charges)) look_up_unmapped(packets, charges);
  }

  [[gnu::noinline]] void look_up_on_networks(std::span<const PacketHeader> packets, Charge* charges) const {
    std::array<PacketHeader, kPacketsPerPass> folded;
    std::array<Charge, kPacketsPerPass> found;
    const auto fold_by = [&](const auto& key_of) {
      for (std::size_t i = 0; i < packets.size(); ++i) {
        folded[i].source = key_of(unmapped(packets[i].source), found[i].source);
        folded[i].destination = key_of(unmapped(packets[i].destination), found[i].destination);
        folded[i].length = packets[i].length;
      }
      return std::span(folded).first(packets.size());
    };
    std::ignore =
        look_up(fold_by([](const Address& one, GroupId) { return NetworkKeys::short_key(one); }), charges);
    if (!keys->has_stems()) return;
    const auto stems = fold_by([](const Address& one, GroupId) { return NetworkKeys::stem_of(one); });
    Ipv6Table::Pass(keys->numbers(), stems, found.data()).finish();
    std::ignore =
        look_up(fold_by([](const Address& one, GroupId stem) { return NetworkKeys::long_key(one, stem); }),
                found.data());
    for (std::size_t i = 0; i < packets.size(); ++i) {
      // An address has both keys only while it moves, and either answer is then right.
      charges[i].source = std::max(charges[i].source, found[i].source);
      charges[i].destination = std::max(charges[i].destination, found[i].destination);
    }
  }

  // The form in which these tables hold a member.
  [[nodiscard]] Prefix stored(const Prefix& member) const {
    return keys ? keys->fold(member) : member.in({});
  }

  void insert_hashed(const Prefix& member, GroupId slot) {
    if (keys) keys->add_stem(member);
    const Prefix key = stored(member);
    key.base.family == Family::kIpv4 ? ipv4.insert(key, slot) : ipv6.insert(key, slot);
  }

  void erase_hashed(const Prefix& member, bool may_shrink) {
    const Prefix key = stored(member);
    key.base.family == Family::kIpv4 ? ipv4.erase(key, may_shrink) : ipv6.erase(key, may_shrink);
  }

  // GCC drops a call that only prefetches, unless it is inlined first.
  [[gnu::always_inline]] void prefetch(const Prefix& key) const {
    if (key.base.family != Family::kIpv4) return ipv6.prefetch(key);
    dense.holds(key) ? dense.prefetch(key) : ipv4.prefetch(key);
  }

  [[nodiscard]] const Families* find_rank(std::size_t rank) const {
    return rank == Scope::kPlain ? this : ranks[rank].get();
  }

  // The tables that the next update goes to. A look-up that would see updates of two ranks starts again.
  Families& turn_to(std::size_t rank) {
    if (std::exchange(last_rank_updated, rank) != rank) regroupings.raise();
    if (rank == Scope::kPlain) return *this;
    if (ranks[rank] == nullptr) {
      ranks[rank] = table_arena::make<Families>(rank != Scope::kDefault);
      publish(visible_ranks[rank], ranks[rank].get());
      publish(visible_defaults, ranks[Scope::kDefault].get());
      publish(has_ranks, true);
    }
    return *ranks[rank];
  }

  // For updates during which one pass may lose an address that another has not found yet. These nest.
  void move(absl::FunctionRef<void()> updates) {
    const bool outermost = sequence % 2 == 0;
    if (outermost) publish(sequence, sequence + 1);
    updates();
    if (outermost) publish(sequence, sequence + 1);
  }

  // Gives up if an address is IPv4-mapped. It checks that while it waits for memory anyway.
  [[nodiscard]] bool look_up(std::span<const PacketHeader> packets, Charge* charges) const {
    const std::uint64_t before = observe(sequence);
    Ipv6Table::Pass ipv6_pass(ipv6, packets, charges);
    Ipv4Table::Pass ipv4_pass(ipv4, packets, charges);
    const DenseTable::Pass dense_pass(dense, packets, charges);
    unsigned mapped = 0;
    for (std::size_t i = 0; i < packets.size(); ++i) {
      charges[i] = {.length = packets[i].length};
      mapped |= static_cast<unsigned>(is_mapped(packets[i].source)) |
                static_cast<unsigned>(is_mapped(packets[i].destination));
    }
    if (mapped != 0) return false;
    ipv6_pass.finish();
    ipv4_pass.finish();
    if (!dense_pass.finish() || before % 2 != 0 || observe(sequence) != before) [[unlikely]] {
      for_each_end(packets, charges,
                   [&](const Address& address, GroupId& answer) { answer = find(address); });
    }
    return true;
  }

  [[gnu::noinline]] void look_up_unmapped(std::span<const PacketHeader> packets, Charge* charges) const {
    std::array<PacketHeader, kPacketsPerPass> plain;
    for (std::size_t i = 0; i < packets.size(); ++i)
      plain[i] = {unmapped(packets[i].source), unmapped(packets[i].destination), packets[i].length};
    std::ignore = look_up(std::span(plain).first(packets.size()), charges);
  }

  Families& make_ceilings() {
    if (ceilings == nullptr) {
      ceilings = table_arena::make<Families>(keys != nullptr);
      ceilings->parents.resize(kMaxGroups / 64 + 1);
      ceilings->parent_bits = ceilings->parents.data();
      publish(visible_ceilings, ceilings.get());
    }
    return *ceilings;
  }

  // For the set of ceilings: puts their slots in place of the groups that were found.
  void narrow(std::span<const PacketHeader> packets, Charge* charges) const {
    std::uint64_t wanted = 0;
    for (std::size_t i = 0; i < packets.size(); ++i)
      wanted |= static_cast<std::uint64_t>(is_parent(charges[i].source) || is_parent(charges[i].destination))
                << i;
    if (wanted != 0) narrow_some(packets, charges, wanted);
  }

  [[gnu::noinline]] void narrow_some(std::span<const PacketHeader> packets, Charge* charges,
                                     std::uint64_t wanted) const {
    static_assert(kPacketsPerPass <= 64);
    std::array<PacketHeader, kPacketsPerPass> some;
    std::array<Charge, kPacketsPerPass> slots;
    std::size_t count = 0;
    for (std::uint64_t rest = wanted; rest != 0; rest &= rest - 1)
      some[count++] = packets[std::countr_zero(rest)];
    find_all(std::span(some).first(count), slots.data());
    const Charge* slot = slots.data();
    for (std::uint64_t rest = wanted; rest != 0; rest &= rest - 1, ++slot) {
      Charge& charge = charges[std::countr_zero(rest)];
      if (slot->source != kNoGroup) charge.source = slot->source;
      if (slot->destination != kNoGroup) charge.destination = slot->destination;
    }
  }

  [[nodiscard]] std::size_t hashed_sections() const { return ipv4.sections() + ipv6.sections(); }

  [[nodiscard]] std::size_t memory_bytes() const {
    return dense.memory_bytes() + ipv4.memory_bytes() + ipv6.memory_bytes() +
           (keys ? keys->memory_bytes() : 0);
  }

  // Calls `visit(tables, rank)` for the members and then the ceilings of each rank.
  void for_each_part(const auto& visit) const {
    for (std::size_t rank = 0; rank < Scope::kRanks; ++rank) {
      for (const Families* part = find_rank(rank); part != nullptr; part = part->ceilings.get())
        visit(*part, rank);
    }
  }

  // The sections of all parts are numbered through. `visit` gets each piece with its scope.
  void visit_hashed(std::size_t section, const auto& visit) const {
    std::size_t first = 0;
    for_each_part([&](const Families& part, std::size_t rank) {
      const std::size_t own = section - std::exchange(first, first + part.hashed_sections());
      if (own >= part.hashed_sections()) return;
      const auto restore = [&](const Prefix& key, GroupId slot) {
        const Prefix piece = part.keys ? part.keys->unfold(key) : key;
        visit(piece.in(piece.base.scope.at_rank(rank).value()), slot);
      };
      own < part.ipv4.sections() ? part.ipv4.visit_section(own, restore)
                                 : part.ipv6.visit_section(own - part.ipv4.sections(), restore);
    });
  }

  void insert_ipv4(const Prefix& prefix, GroupId group) {
    ++insertions_since_move;
    if (dense.holds(prefix)) {
      dense.set(prefix, group);
      return;
    }
    ipv4.insert(prefix, group);
    std::uint32_t& members = hashed_members[prefix.base.low >> 16U];
    if (++members < kDenseMembers || insertions_since_move < kInsertionsPerMove ||
        prefix.length < DenseTable::kPageLength)
      return;
    members = 0;
    insertions_since_move = 0;
    const Prefix range{Address::ipv4(prefix.base.low & 0xffff0000U), DenseTable::kPageLength};
    move([&] {
      dense.add_page(range);
      ipv4.extract(range, [&](const Prefix& block, GroupId holder) { dense.set(block, holder); });
    });
  }

  void erase_ipv4(const Prefix& prefix, bool may_shrink) {
    if (dense.holds(prefix)) {
      dense.set(prefix, kNoGroup);
      return;
    }
    ipv4.erase(prefix, may_shrink);
    std::uint32_t& members = hashed_members[prefix.base.low >> 16U];
    members -= std::min(members, 1U);
  }
};

}  // namespace tidegate
