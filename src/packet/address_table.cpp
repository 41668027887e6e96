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

// Sorts addresses by family without a branch: each goes to the end of both lists, and only one list grows.
class Queries {
 public:
  void add(const Address& address, GroupId& answer) {
    answer = kNoGroup;
    ipv4_[ipv4_count_] = {static_cast<std::uint32_t>(address.low), &answer};
    ipv6_[ipv6_count_] = {address.value(), &answer};
    ipv4_count_ += address.family == Family::kIpv4;
    ipv6_count_ += address.family == Family::kIpv6;
  }

  void answer(const Ipv4Table& ipv4, const Ipv6Table& ipv6) {
    ipv4.find({ipv4_.data(), ipv4_count_});
    ipv6.find({ipv6_.data(), ipv6_count_});
  }

 private:
  std::array<Ipv4Table::Query, Ipv4Table::kMaxQueries> ipv4_;
  std::array<Ipv6Table::Query, Ipv6Table::kMaxQueries> ipv6_;
  std::size_t ipv4_count_ = 0;
  std::size_t ipv6_count_ = 0;
};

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
  GroupId group = kNoGroup;
  Queries queries;
  queries.add(address, group);
  queries.answer(families_->ipv4, families_->ipv6);
  return group;
}

void AddressTable::classify(std::span<const PacketHeader> packets, std::span<Charge> charges) const {
  check(charges.size() >= packets.size(), "there is a charge for each packet");
  for (std::size_t first = 0; first < packets.size(); first += kPacketsPerPass) {
    Queries queries;
    for (std::size_t i = first; i < std::min(first + kPacketsPerPass, packets.size()); ++i) {
      queries.add(packets[i].source, charges[i].source);
      queries.add(packets[i].destination, charges[i].destination);
      charges[i].length = packets[i].length;
    }
    queries.answer(families_->ipv4, families_->ipv6);
  }
}

std::size_t AddressTable::memory_bytes() const {
  return families_->ipv4.memory_bytes() + families_->ipv6.memory_bytes();
}

}  // namespace tidegate
