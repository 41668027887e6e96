#include "packet/address_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "packet/address_index.h"

namespace tidegate {
namespace {

// Moving a /16 to an array takes a few milliseconds, so it is done at most once in this many insertions.
constexpr std::size_t kInsertionsPerMove = 4'096;

constexpr std::uint32_t kSectionsPerPage = 16;
constexpr std::uint32_t kSectionAddresses = DenseTable::kPageAddresses / kSectionsPerPage;

}  // namespace

// A batch is looked up by the tables' fast passes. If members moved from one place to another meanwhile, it
// is looked up again, an address at a time, by code that is right during such moves. That finds all that it
// needs in the cache.
struct AddressTable::Families : AddressIndex {
  // Ceilings are in a second set of tables, made with the first of them. It has no dense pages.
  std::shared_ptr<Families> ceilings;
  table_arena::Vector<std::uint64_t> parents;

  alignas(64) std::uint64_t sequence = 0;                                        // Odd during a move().
  alignas(64) absl::flat_hash_map<std::uint32_t, std::uint32_t> hashed_members;  // By /16.
  std::size_t insertions_since_move = 0;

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
      ceilings = table_arena::make<Families>();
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
    if (const auto pass = std::span(some).first(count); !look_up(pass, slots.data()))
      look_up_unmapped(pass, slots.data());
    const Charge* slot = slots.data();
    for (std::uint64_t rest = wanted; rest != 0; rest &= rest - 1, ++slot) {
      Charge& charge = charges[std::countr_zero(rest)];
      if (slot->source != kNoGroup) charge.source = slot->source;
      if (slot->destination != kNoGroup) charge.destination = slot->destination;
    }
  }

  [[nodiscard]] std::size_t hashed_sections() const { return ipv4.sections() + ipv6.sections(); }

  void visit_hashed(std::size_t section, const auto& visit) const {
    section < ipv4.sections() ? ipv4.visit_section(section, visit)
                              : ipv6.visit_section(section - ipv4.sections(), visit);
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    return dense.memory_bytes() + ipv4.memory_bytes() + ipv6.memory_bytes();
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

AddressTable::AddressTable()
    : families_(table_arena::make<Families>()),
      visible_(table_arena::make<const AddressIndex*>(families_.get())),
      quiescence_(std::make_unique<Quiescence>()) {}
AddressTable::~AddressTable() = default;

void AddressTable::update(Families& families, absl::FunctionRef<void()> change) {
  change();
  for (Quiescence::Disposal& dispose : families.garbage)
    withheld_ != nullptr ? withheld_->push_back(std::move(dispose)) : quiescence_->retire(std::move(dispose));
  families.garbage.clear();
}

Garbage AddressTable::update_from_afar(absl::FunctionRef<void()> updates) {
  Garbage garbage;
  withheld_ = &garbage;
  updates();
  withheld_ = nullptr;
  return garbage;
}

bool AddressTable::grow_for(const TableRoom& room) {
  const auto& entries = room.entries;
  bool grew = false;
  update([&] {
    grew =
        families_->ipv4.grow_for(entries[0], entries[1]) || families_->ipv6.grow_for(entries[2], entries[3]);
  });
  return grew;
}

// It changes no answer, so it is not an update().
void AddressTable::prepare(const TablePlan& plan) {
  for (const std::uint32_t top : plan.dense_ranges) {
    const Prefix range{Address::ipv4(top << 16U), DenseTable::kPageLength};
    if (!families_->dense.holds(range) && !families_->hashed_members.contains(top))
      families_->dense.add_page(range);
  }
  families_->ipv4.reserve(plan.hashed_ipv4);
  families_->ipv6.reserve(plan.hashed_ipv6);
}

void AddressTable::prefetch(const Prefix& prefix) const {
  if (prefix.base.family == Family::kIpv6) return families_->ipv6.prefetch(prefix);
  families_->dense.holds(prefix) ? families_->dense.prefetch(prefix) : families_->ipv4.prefetch(prefix);
}

void AddressTable::insert(const Prefix& prefix, GroupId group) {
  check(group != kNoGroup, "a member belongs to a group");
  update([&] {
    prefix.base.family == Family::kIpv4 ? families_->insert_ipv4(prefix, group)
                                        : families_->ipv6.insert(prefix, group);
  });
}

void AddressTable::erase(const Prefix& prefix, bool may_shrink) {
  update([&] {
    prefix.base.family == Family::kIpv4 ? families_->erase_ipv4(prefix, may_shrink)
                                        : families_->ipv6.erase(prefix, may_shrink);
  });
}

void AddressTable::insert_ceiling(const Prefix& prefix, GroupId slot, GroupId parent) {
  check(slot != kNoGroup && parent != kNoGroup && parent < kMaxGroups, "a ceiling has a slot and a group");
  Families& ceilings = families_->make_ceilings();
  update(ceilings, [&] {
    prefix.base.family == Family::kIpv4 ? ceilings.ipv4.insert(prefix, slot)
                                        : ceilings.ipv6.insert(prefix, slot);
  });
  expect_ceilings(parent);
}

void AddressTable::expect_ceilings(GroupId parent) {
  std::uint64_t& bits = families_->make_ceilings().parents.at(parent / 64);
  publish(bits, bits | std::uint64_t{1} << parent % 64);
}

void AddressTable::erase_ceiling(const Prefix& prefix) {
  Families& ceilings = families_->make_ceilings();
  update(ceilings, [&] {
    prefix.base.family == Family::kIpv4 ? ceilings.ipv4.erase(prefix, /*may_shrink=*/true)
                                        : ceilings.ipv6.erase(prefix, /*may_shrink=*/true);
  });
}

void AddressTable::regroup_ceilings(std::vector<Prefix> leaving, absl::FunctionRef<void()> updates) {
  if (leaving.empty()) return updates();
  bridge(families_->make_ceilings(), std::move(leaving), updates);
}

void AddressTable::bridge(Families& families, std::vector<Prefix> leaving,
                          absl::FunctionRef<void()> updates) {
  if (leaving.empty()) return updates();
  constexpr std::size_t kLookAhead = 32;
  std::ranges::sort(leaving);
  const auto old = std::make_shared<AddressIndex::Leaving>();
  old->reserve(leaving.size());
  for (std::size_t i = 0; i < leaving.size(); ++i) {
    if (i + kLookAhead < leaving.size()) prefetch(leaving[i + kLookAhead]);
    old->emplace_back(leaving[i], families.find(leaving[i].base));
  }
  update(families, [&] {
    families.move([&] {
      publish(families.leaving, old.get());
      updates();
      families.regroupings.raise();
      publish(families.leaving, nullptr);
    });
    families.garbage.emplace_back([old] {});
  });
}

void AddressTable::replace_with(AddressTable& next) {
  std::swap(families_, next.families_);
  publish(*visible_, families_.get());
  *next.visible_ = next.families_.get();
  quiescence_->retire([old = next.families_] {});
}

GroupId AddressTable::find(const Address& address) const {
  const PacketHeader packet{.source = address, .destination = address};
  Charge charge;
  classify({&packet, 1}, {&charge, 1});
  return charge.source;
}

void AddressTable::classify(std::span<const PacketHeader> packets, std::span<Charge> charges) const {
  check(charges.size() >= packets.size(), "there is a charge for each packet");
  const auto& families = static_cast<const Families&>(*observe(*visible_));
  for (std::size_t first = 0; first < packets.size(); first += kPacketsPerPass) {
    const auto pass = packets.subspan(first, std::min(kPacketsPerPass, packets.size() - first));
    if (!families.look_up(pass, &charges[first])) families.look_up_unmapped(pass, &charges[first]);
    if (const auto* const ceilings = static_cast<const Families*>(observe(families.visible_ceilings)))
      ceilings->narrow(pass, &charges[first]);
  }
}

TablePlan AddressTable::plan() const {
  return {families_->dense.ranges(), static_cast<std::uint32_t>(families_->ipv4.singles()),
          static_cast<std::uint32_t>(families_->ipv6.singles())};
}

std::optional<std::uint32_t> AddressTable::scan(std::uint32_t from, std::size_t limit,
                                                const Visit& visit) const {
  const std::vector<std::uint16_t> ranges = families_->dense.ranges();
  const std::size_t dense_end = ranges.size() * kSectionsPerPage;
  const std::size_t hashed_end = dense_end + families_->hashed_sections();
  const std::size_t end = hashed_end + (families_->ceilings ? families_->ceilings->hashed_sections() : 0);
  std::size_t work = 0;
  const auto take = [&](const Prefix& piece, GroupId group) {
    ++work;
    if (group != kNoGroup) visit(piece, group);
  };
  for (std::uint32_t section = from; section < end; ++section) {
    if (work >= limit) return section;
    if (section >= hashed_end) {
      families_->ceilings->visit_hashed(section - hashed_end, take);
    } else if (section >= dense_end) {
      families_->visit_hashed(section - dense_end, take);
    } else {
      const std::uint32_t first = std::uint32_t{ranges[section / kSectionsPerPage]} << 16U |
                                  section % kSectionsPerPage * kSectionAddresses;
      for (std::uint32_t i = 0; i < kSectionAddresses; ++i)
        take(Prefix::single(Address::ipv4(first + i)), families_->dense.find(Address::ipv4(first + i)));
    }
  }
  return std::nullopt;
}

std::size_t AddressTable::memory_bytes() const {
  return families_->memory_bytes() + (families_->ceilings ? families_->ceilings->memory_bytes() : 0);
}

}  // namespace tidegate
