#include "packet/address_table.h"

#include <algorithm>

#include "base/check.h"
#include "packet/families.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kSectionsPerPage = 16;
constexpr std::uint32_t kSectionAddresses = DenseTable::kPageAddresses / kSectionsPerPage;

std::size_t rank_of(const Prefix& member) { return member.base.scope.rank(); }

bool may_be_dense(const Prefix& member) {
  return member.base.family == Family::kIpv4 && member.base.scope.is_plain();
}

}  // namespace

AddressTable::AddressTable()
    : families_(table_arena::make<Families>(/*on_networks=*/false)),
      visible_(table_arena::make<const AddressIndex*>(families_.get())),
      quiescence_(std::make_unique<Quiescence>()) {}
AddressTable::~AddressTable() = default;

void AddressTable::update(Families& families, absl::FunctionRef<void()> change) {
  change();
  for (Quiescence::Disposal& dispose : families.garbage)
    withheld_ != nullptr ? withheld_->push_back(std::move(dispose)) : quiescence_->retire(std::move(dispose));
  families.garbage.clear();
  if (look_) look_();
}

Garbage AddressTable::update_from_afar(absl::FunctionRef<void()> updates) {
  Garbage garbage;
  withheld_ = &garbage;
  updates();
  withheld_ = nullptr;
  return garbage;
}

bool AddressTable::grow_for(const TableRoom& room) {
  bool grew = false;
  for (std::size_t rank = 0; rank < Scope::kRanks && !grew; ++rank) {
    const auto entries = std::span(room.entries).subspan(TableRoom::first_of(rank), 4);
    if (std::ranges::max(entries) == 0) continue;
    Families& table = families_->turn_to(rank);
    update(table, [&] {
      grew = table.ipv4.grow_for(entries[0], entries[1]) || table.ipv6.grow_for(entries[2], entries[3]);
    });
  }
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
  if (plan.on_networks > 0) families_->turn_to(Scope::kOnNetwork).ipv6.reserve(plan.on_networks);
}

void AddressTable::prefetch(const Prefix& prefix) const {
  if (const Families* const table = families_->find_rank(rank_of(prefix)))
    table->prefetch(table->stored(prefix));
}

void AddressTable::insert(const Prefix& prefix, GroupId group) {
  check(group != kNoGroup, "a member belongs to a group");
  Families& table = families_->turn_to(rank_of(prefix));
  update(table, [&] {
    may_be_dense(prefix) ? table.insert_ipv4(prefix, group) : table.insert_hashed(prefix, group);
  });
}

void AddressTable::erase(const Prefix& prefix, bool may_shrink) {
  Families& table = families_->turn_to(rank_of(prefix));
  update(table, [&] {
    may_be_dense(prefix) ? table.erase_ipv4(prefix, may_shrink) : table.erase_hashed(prefix, may_shrink);
  });
}

void AddressTable::insert_ceiling(const Prefix& prefix, GroupId slot, GroupId parent) {
  check(slot != kNoGroup && parent != kNoGroup && parent < kMaxGroups, "a ceiling has a slot and a group");
  Families& ceilings = families_->turn_to(rank_of(prefix)).make_ceilings();
  std::uint64_t& bits = ceilings.parents.at(parent / 64);
  publish(bits, bits | std::uint64_t{1} << parent % 64);
  update(ceilings, [&] { ceilings.insert_hashed(prefix, slot); });
}

void AddressTable::erase_ceiling(const Prefix& prefix) {
  Families& ceilings = families_->turn_to(rank_of(prefix)).make_ceilings();
  update(ceilings, [&] { ceilings.erase_hashed(prefix, /*may_shrink=*/true); });
}

// The lowest rank's bridges end last, so an address never falls back on a member that is leaving too. And a
// ceiling outlasts its member.
// NOLINTNEXTLINE(misc-no-recursion): once for each rank.
void AddressTable::bridge_ranks(std::size_t rank, std::span<Prefix> members, std::span<Prefix> ceilings,
                                absl::FunctionRef<void()> updates) {
  if (members.empty() && ceilings.empty()) return updates();
  const auto is_here = [rank](const Prefix& one) { return rank_of(one) == rank; };
  const std::span later_members = std::ranges::partition(members, is_here);
  const std::span later_ceilings = std::ranges::partition(ceilings, is_here);
  bridge(rank, /*of_ceilings=*/true, {ceilings.begin(), later_ceilings.begin()}, [&] {
    bridge(rank, /*of_ceilings=*/false, {members.begin(), later_members.begin()},
           [&] { bridge_ranks(rank + 1, later_members, later_ceilings, updates); });
  });
}

void AddressTable::bridge(std::size_t rank, bool of_ceilings, std::span<Prefix> leaving,
                          absl::FunctionRef<void()> updates) {
  constexpr std::size_t kLookAhead = 32;
  if (leaving.empty()) return updates();
  Families& families = of_ceilings ? families_->turn_to(rank).make_ceilings() : families_->turn_to(rank);
  for (Prefix& member : leaving) member = families.stored(member);
  std::ranges::sort(leaving);
  const auto old = std::make_shared<AddressIndex::Leaving>();
  old->reserve(leaving.size());
  for (std::size_t i = 0; i < leaving.size(); ++i) {
    if (i + kLookAhead < leaving.size()) families.prefetch(leaving[i + kLookAhead]);
    old->emplace_back(leaving[i], families.find(leaving[i].base));
  }
  update(families, [&] {
    families.move([&] {
      publish(families.leaving, old.get());
      updates();
      families.regroupings.raise();
      // For a look-up that has already been to the ceiling's members, or to another rank.
      families_->turn_to(rank).regroupings.raise();
      families_->regroupings.raise();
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
  if (look_) look_();
}

GroupId AddressTable::find(const Address& address) const {
  const PacketHeader packet{.source = address, .destination = address};
  Charge charge;
  classify({&packet, 1}, {&charge, 1});
  return charge.source;
}

bool AddressTable::has_scopes() const {
  return observe(static_cast<const Families&>(*observe(*visible_)).has_ranks);
}

Address AddressTable::as_member(const Address& address) const {
  const auto& families = static_cast<const Families&>(*observe(*visible_));
  return families.is_held_on_its_network(unmapped(address)) ? address : address.in({});
}

void AddressTable::classify(std::span<const PacketHeader> packets, std::span<Charge> charges) const {
  check(charges.size() >= packets.size(), "there is a charge for each packet");
  const auto& families = static_cast<const Families&>(*observe(*visible_));
  for (std::size_t first = 0; first < packets.size(); first += kPacketsPerPass) {
    const auto pass = packets.subspan(first, std::min(kPacketsPerPass, packets.size() - first));
    for (bool is_done = false; !is_done;) {
      const std::uint64_t before = families.regroupings.get();
      families.find_slots(pass, &charges[first]);
      if (observe(families.has_ranks)) families.add_other_ranks(pass, &charges[first]);
      is_done = families.regroupings.get() == before;
    }
  }
}

TablePlan AddressTable::plan() const {
  const Families* const on_networks = families_->find_rank(Scope::kOnNetwork);
  return {families_->dense.ranges(), static_cast<std::uint32_t>(families_->ipv4.singles()),
          static_cast<std::uint32_t>(families_->ipv6.singles()),
          static_cast<std::uint32_t>(on_networks != nullptr ? on_networks->ipv6.singles() : 0)};
}

std::optional<std::uint32_t> AddressTable::scan(std::uint32_t from, std::size_t limit,
                                                const Visit& visit) const {
  const std::vector<std::uint16_t> ranges = families_->dense.ranges();
  const std::size_t dense_end = ranges.size() * kSectionsPerPage;
  std::size_t end = dense_end;
  families_->for_each_part([&](const Families& part, std::size_t) { end += part.hashed_sections(); });
  std::size_t work = 0;
  const auto take = [&](const Prefix& piece, GroupId group) {
    ++work;
    if (group != kNoGroup) visit(piece, group);
  };
  for (std::uint32_t section = from; section < end; ++section) {
    if (work >= limit) return section;
    if (section >= dense_end) {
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

std::size_t AddressTable::memory_bytes() const { return families_->memory_bytes(); }

}  // namespace tidegate
