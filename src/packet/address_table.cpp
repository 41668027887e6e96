#include "packet/address_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "packet/dense_table.h"
#include "packet/prefix_table.h"

namespace tidegate {
namespace {

using Ipv4Table = PrefixTable<Ipv4Bucket>;
using Ipv6Table = PrefixTable<Ipv6Bucket>;

// Moving a /16 to an array takes a few milliseconds, so it is done at most once in this many insertions.
constexpr std::size_t kInsertionsPerMove = 4'096;

constexpr std::uint32_t kSectionsPerPage = 16;
constexpr std::uint32_t kSectionAddresses = DenseTable::kPageAddresses / kSectionsPerPage;

}  // namespace

// Each IPv4 member is in either `dense` or `ipv4`.
struct AddressTable::Families {
  DenseTable dense;
  Ipv4Table ipv4;
  Ipv6Table ipv6;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> hashed_members;  // By /16.
  std::size_t insertions_since_move = 0;

  void look_up(std::span<const PacketHeader> packets, Charge* charges) const {
    dense.look_up(packets, charges);
    ipv4.look_up(packets, charges);
    ipv6.look_up(packets, charges);
  }

  [[gnu::noinline]] void look_up_unmapped(std::span<const PacketHeader> packets, Charge* charges) const {
    std::array<PacketHeader, kPacketsPerPass> plain;
    for (std::size_t i = 0; i < packets.size(); ++i)
      plain[i] = {.source = unmapped(packets[i].source), .destination = unmapped(packets[i].destination)};
    look_up(std::span(plain).first(packets.size()), charges);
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
    dense.add_page(range);
    ipv4.extract(range, [&](const Prefix& block, GroupId holder) { dense.set(block, holder); });
  }

  void erase_ipv4(const Prefix& prefix) {
    if (dense.holds(prefix)) {
      dense.set(prefix, kNoGroup);
      return;
    }
    ipv4.erase(prefix);
    std::uint32_t& members = hashed_members[prefix.base.low >> 16U];
    members -= std::min(members, 1U);
  }
};

AddressTable::AddressTable() : families_(std::make_unique<Families>()) {}
AddressTable::~AddressTable() = default;
AddressTable::AddressTable(AddressTable&& other) noexcept = default;
AddressTable& AddressTable::operator=(AddressTable&& other) noexcept = default;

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
  if (prefix.base.family == Family::kIpv4) {
    families_->insert_ipv4(prefix, group);
  } else {
    families_->ipv6.insert(prefix, group);
  }
}

void AddressTable::erase(const Prefix& prefix) {
  if (prefix.base.family == Family::kIpv4) {
    families_->erase_ipv4(prefix);
  } else {
    families_->ipv6.erase(prefix);
  }
}

GroupId AddressTable::find(const Address& address) const {
  const PacketHeader packet{.source = address, .destination = address};
  Charge charge;
  classify({&packet, 1}, {&charge, 1});
  return charge.source;
}

void AddressTable::classify(std::span<const PacketHeader> packets, std::span<Charge> charges) const {
  check(charges.size() >= packets.size(), "there is a charge for each packet");
  for (std::size_t first = 0; first < packets.size(); first += kPacketsPerPass) {
    const auto pass = packets.subspan(first, std::min(kPacketsPerPass, packets.size() - first));
    unsigned mapped = 0;
    for (std::size_t i = 0; i < pass.size(); ++i) {
      charges[first + i] = {.length = pass[i].length};
      mapped |= static_cast<unsigned>(is_mapped(pass[i].source)) |
                static_cast<unsigned>(is_mapped(pass[i].destination));
    }
    mapped != 0 ? families_->look_up_unmapped(pass, &charges[first])
                : families_->look_up(pass, &charges[first]);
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
  const std::size_t ipv4_end = dense_end + families_->ipv4.sections();
  std::size_t work = 0;
  const auto take = [&](const Prefix& piece, GroupId group) {
    ++work;
    if (group != kNoGroup) visit(piece, group);
  };
  for (std::uint32_t section = from; section < ipv4_end + families_->ipv6.sections(); ++section) {
    if (work >= limit) return section;
    if (section >= ipv4_end) {
      families_->ipv6.visit_section(section - ipv4_end, take);
    } else if (section >= dense_end) {
      families_->ipv4.visit_section(section - dense_end, take);
    } else {
      const std::uint32_t first = std::uint32_t{ranges[section / kSectionsPerPage]} << 16U |
                                  section % kSectionsPerPage * kSectionAddresses;
      for (std::uint32_t i = 0; i < kSectionAddresses; ++i)
        take(Prefix::single(Address::ipv4(first + i)), families_->dense.find(first + i));
    }
  }
  return std::nullopt;
}

std::size_t AddressTable::memory_bytes() const {
  return families_->dense.memory_bytes() + families_->ipv4.memory_bytes() + families_->ipv6.memory_bytes();
}

}  // namespace tidegate
