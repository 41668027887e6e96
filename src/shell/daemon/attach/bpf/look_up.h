#pragma once

#include "daemon/attach/bpf/kernel.h"
#include "datapath/exemptions.h"

// Runs the daemon's own look-up on the daemon's own table. Its pointers are mere numbers here, which
// observe() turns into offsets.
namespace tidegate {

template <typename Word>
Word observe(const Word& word) {
  const std::byte& place =
      attach::wrapped_at(attach::shared().table, reinterpret_cast<std::uintptr_t>(&word));
  return bpf::load(reinterpret_cast<const Word*>(&place), __ATOMIC_ACQUIRE);
}

inline bool may_go_on(unsigned rounds, unsigned most_in_kernel) {
  if (rounds < most_in_kernel) return true;
  if (attach::CoreMemory* const core = attach::this_core()) core->is_lost.set(true);
  return false;
}

// Exported, or Linux 6.1 would take half of its million steps to verify each round anew.
extern "C" {
[[gnu::noinline]] unsigned probe_ipv4(unsigned long table, unsigned key) {
  return reinterpret_cast<const CuckooTable<Ipv4Bucket>*>(table)->find(key);
}
[[gnu::noinline]] unsigned probe_ipv6(unsigned long table, unsigned long high, unsigned long low) {
  return reinterpret_cast<const CuckooTable<Ipv6Bucket>*>(table)->find(Uint128{high} << 64U | low);
}
}

template <typename Table>
unsigned probe(const Table& table, typename Table::Key key) {
  const auto place = reinterpret_cast<std::uintptr_t>(&table);
  return sizeof key == 4 ? probe_ipv4(place, key) : probe_ipv6(place, Uint128{key} >> 64U, key);
}

namespace attach {

inline constexpr GroupId kUnknownSlot = kMaxGroups;
inline constexpr GroupId kMayHaveDefault = kUnknownSlot + 1;

// The address's slot among the plain members or the default ones. kUnknownSlot if only the daemon can decide
// its packets.
[[nodiscard]] inline GroupId look_up(CoreMemory& core, const Address& address, bool by_default) {
  const AddressIndex* const* const index = shared().index.load();
  if (index == nullptr) return kUnknownSlot;
  const AddressIndex* table = observe(*index);
  if (by_default) table = observe(table->visible_defaults);
  if (table == nullptr) return kUnknownSlot;
  core.is_lost.set(false);
  const GroupId slot = table->slot_of(unmapped(address));
  if (core.is_lost.get() || shared().blocks_outside_table.load() != 0) return kUnknownSlot;
  if (slot == kNoGroup && observe(table->visible_defaults) != nullptr) return kMayHaveDefault;
  return has_pages(slot) ? slot : kUnknownSlot;
}

// Changes whenever a member may have gone from one rank to another.
[[nodiscard]] inline std::uint64_t table_stamp() {
  const AddressIndex* const table = observe(*shared().index.load());
  return (reinterpret_cast<std::uintptr_t>(table) << 32U) + table->regroupings.get();
}

extern "C" {
[[gnu::noinline]] unsigned look_up_slot(unsigned family, unsigned long high, unsigned long low,
                                        int by_default) {
  CoreMemory* const core = this_core();
  return core == nullptr ? kUnknownSlot
                         : look_up(*core, {static_cast<Family>(family), {}, high, low}, by_default != 0);
}

[[gnu::noinline]] unsigned slot_charged_for(unsigned cap, unsigned peer) {
  return charged_slot(kTermsOf, shared().bulletin.exempt_slots.get(), cap, peer);
}

[[gnu::noinline]] unsigned look_up_both_ranks(unsigned family, unsigned long high, unsigned long low) {
  const std::uint64_t before = table_stamp();
  GroupId slot = look_up_slot(family, high, low, /*by_default=*/0);
  if (slot == kMayHaveDefault) slot = look_up_slot(family, high, low, /*by_default=*/1);
  return table_stamp() == before ? slot : kUnknownSlot;
}
}

[[nodiscard]] inline GroupId slot_of(const Address& member) {
  const auto family = static_cast<unsigned>(member.family);
  const GroupId slot = look_up_slot(family, member.high, member.low, /*by_default=*/0);
  return slot == kMayHaveDefault ? look_up_both_ranks(family, member.high, member.low) : slot;
}

[[nodiscard]] inline bool is_member(GroupId slot) { return slot != kNoGroup && slot != kUnknownSlot; }

}  // namespace attach
}  // namespace tidegate
