#include "packet/address_table.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "packet/prefix_table.h"

namespace tidegate {
namespace {

using Ipv4Table = PrefixTable<Ipv4Bucket>;
using Ipv6Table = PrefixTable<Ipv6Bucket>;

constexpr std::size_t kPacketsPerPass = Ipv4Table::kMaxQueries / 2;

}  // namespace

struct AddressTable::Families {
  Ipv4Table ipv4;
  Ipv6Table ipv6;
};

AddressTable::AddressTable() : families_(std::make_unique<Families>()) {}
AddressTable::~AddressTable() = default;
AddressTable::AddressTable(AddressTable&& other) noexcept = default;
AddressTable& AddressTable::operator=(AddressTable&& other) noexcept = default;

void AddressTable::insert(const Prefix& prefix, GroupId group) {
  check(group != kNoGroup, "a member belongs to a group");
  if (prefix.base.family == Family::kIpv4) {
    families_->ipv4.insert(prefix, group);
  } else {
    families_->ipv6.insert(prefix, group);
  }
}

void AddressTable::erase(const Prefix& prefix) {
  if (prefix.base.family == Family::kIpv4) {
    families_->ipv4.erase(prefix);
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
  const Ipv4Table& ipv4 = families_->ipv4;
  const Ipv6Table& ipv6 = families_->ipv6;
  std::array<Ipv4Table::Query, Ipv4Table::kMaxQueries> ipv4_queries;
  std::array<Ipv6Table::Query, Ipv6Table::kMaxQueries> ipv6_queries;
  for (std::size_t first = 0; first < packets.size(); first += kPacketsPerPass) {
    Ipv4Table::Query* ipv4_end = ipv4_queries.data();
    Ipv6Table::Query* ipv6_end = ipv6_queries.data();
    const auto start = [&](const Address& address, GroupId& answer) {
      if (address.family == Family::kIpv4) {
        ipv4.start(static_cast<std::uint32_t>(address.low), answer, ipv4_end);
      } else {
        ipv6.start(address.value(), answer, ipv6_end);
      }
    };
    for (std::size_t i = first; i < std::min(first + kPacketsPerPass, packets.size()); ++i) {
      start(packets[i].source, charges[i].source);
      start(packets[i].destination, charges[i].destination);
      charges[i].length = packets[i].length;
    }
    ipv4.finish({ipv4_queries.data(), ipv4_end});
    ipv6.finish({ipv6_queries.data(), ipv6_end});
  }
}

std::size_t AddressTable::memory_bytes() const {
  return families_->ipv4.memory_bytes() + families_->ipv6.memory_bytes();
}

}  // namespace tidegate
