#pragma once

#include <algorithm>
#include <span>

#include "config/commands.h"

namespace tidegate::test {

// As RandomChanges, but with ceilings, wide prefixes, dense pages and heavy lists.
class WideChanges {
 public:
  explicit WideChanges(std::uint64_t seed) : random_(seed), names_(below(2) == 0 ? 8 : 40) {}

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

  // Addresses in and around the latest members.
  [[nodiscard]] std::span<const Address> probes() const {
    return std::span(probes_).last(std::min<std::size_t>(probes_.size(), 2'000));
  }

  wire::Command command(const ConfigMachine& machine) {
    wire::GroupChange change = named(name());
    const GroupPtr group = machine.find(change.name());
    const std::uint64_t kind = below(10);
    if (kind < 3 || !group) {
      *change.mutable_put() = any_spec(group);
    } else if (kind < 4) {
      change.set_erase(true);
    } else {
      *change.mutable_patch() = any_patch(*group, machine.find(name()));
    }
    return batch({change}, one_in(3) ? std::to_string(random_()) : "");
  }

  std::vector<ImportRow> rows(const ConfigMachine& machine) {
    std::vector<ImportRow> rows;
    for (std::uint64_t i = 0; i < names_; ++i) {
      const std::string name = fmt::format("g{}", i);
      if (one_in(names_ / 3)) rows.push_back({name, any_spec(machine.find(name))});
    }
    return rows;
  }

 private:
  bool one_in(std::uint64_t n) { return below(n) == 0; }
  std::string name() { return fmt::format("g{}", below(names_)); }
  std::uint64_t cap() { return (10 + below(3)) * kMbps; }

  Prefix around(const Address& address, std::uint64_t host_bits) {
    probes_.push_back(address);
    Prefix prefix{address, static_cast<std::uint8_t>(address_bits(address.family) - host_bits)};
    prefix.base = Address::of(address.family, address.value() & ~prefix.host_mask());
    return prefix;
  }

  Address address() {
    const std::uint64_t kind = below(8);
    if (kind < 3) return Address::ipv4(0x0a000000 + below(256));
    const std::uint64_t high = below(kind < 5 ? 3 : 2);
    if (kind < 5)
      return Address::ipv4(0x64400000 + (high << 16U) + (one_in(2) ? below(256) : 65535 - below(64)));
    return Address::ipv6((0x20010db8ULL << 32U) + high, one_in(2) ? below(128) : ~below(32));
  }

  Prefix prefix() {
    const Address base = address();
    const std::uint64_t widest = base.family == Family::kIpv4 ? 32 : 69;
    Prefix prefix = around(base, one_in(3) ? 0 : below(one_in(25) ? widest + 1 : 7));
    prefix.spelled_length = prefix.host_bits() == 0 && one_in(4);
    return prefix;
  }

  // Mostly a part of one of the members.
  Prefix inside(std::string_view members) {
    const std::vector<Prefix> all = unpack_members(members).value();
    if (all.empty() || one_in(10)) return prefix();
    const Prefix outer = all[below(all.size())];
    const Address address =
        Address::of(outer.base.family, outer.base.value() | (random_() & outer.host_mask()));
    return around(address, one_in(3) ? outer.host_bits() : below(std::min(outer.host_bits(), 8U) + 1));
  }

  std::string few_members() {
    std::string members;
    for (auto count = 1 + below(3); count > 0; --count) append_member(members, prefix());
    return members;
  }

  std::string many_members() {
    const std::uint32_t first = 0x64400000 + (below(12) << 14U) + 304;
    const std::uint64_t kind = below(4);
    std::string members;
    for (std::uint32_t i = (kind == 0 ? 13'000 : 1'000) + below(3'000); i-- > 0;) {
      const std::array<Prefix, 4> kinds = {
          {Prefix::single(Address::ipv4(first + i)),
           {Address::ipv4(first + 4 * i), 30},
           {Address::ipv6(0x20010db9ULL << 32U, (first + 3ULL * i) << 3U), 125},
           Prefix::single(Address::ipv4(first + 3 * i))}};
      append_member(members, kinds.at(kind));
    }
    for (int i = 0; i < 20; ++i) probes_.push_back(Address::ipv4(first + below(16'384)));
    return members;
  }

  void add_ceilings(std::string_view members,
                    google::protobuf::RepeatedPtrField<wire::CeilingSpec>& ceilings) {
    for (auto count = 1 + below(2); count > 0; --count) {
      wire::CeilingSpec& ceiling = *ceilings.Add();
      append_member(*ceiling.mutable_member(), inside(members));
      ceiling.set_ingress_cap(one_in(4) ? 0 : cap());
      ceiling.set_egress_cap(one_in(3) ? kUnlimited.bits_per_second : cap());
    }
  }

  wire::GroupSpec any_spec(const GroupPtr& present) {
    wire::GroupSpec next = spec("", cap());
    if (present && one_in(3)) {
      next = present->spec();
      if (one_in(2)) return next;
      next.clear_ceilings();
    } else if (!one_in(12)) {
      next.set_members(few_members());
      if (one_in(25)) *next.mutable_members() += many_members();
    }
    next.set_loose(one_in(4));
    next.set_shadow(one_in(6));
    if (one_in(8)) {
      next.set_ingress_cap(kUnlimited.bits_per_second);
      next.set_may_be_unlimited(true);
    }
    if (one_in(2)) add_ceilings(next.members(), *next.mutable_ceilings());
    return next;
  }

  wire::GroupPatch any_patch(const Group& group, const GroupPtr& other) {
    wire::GroupPatch patch;
    if (one_in(4)) patch.set_ingress_cap(cap());
    if (one_in(6)) patch.set_loose(one_in(2));
    if (one_in(6)) patch.set_shadow(one_in(2));
    if (one_in(3)) append_member(*patch.mutable_remove(), inside(group.packed_members.bytes()));
    if (one_in(4)) patch.set_add(one_in(30) ? many_members() : few_members());
    if (one_in(16)) patch.set_add(patch.remove());
    if (one_in(6)) patch.set_move(one_in(20) ? many_members() : few_members());
    if (other && one_in(6)) append_member(*patch.mutable_move(), inside(other->packed_members.bytes()));
    if (!group.ceilings.empty() && one_in(3))
      append_member(*patch.mutable_remove_ceilings(), group.ceilings[below(group.ceilings.size())].member);
    if (one_in(3)) {
      add_ceilings(!patch.move().empty() && one_in(2) ? patch.move() : group.packed_members.bytes(),
                   *patch.mutable_set_ceilings());
    }
    return patch;
  }

  std::mt19937_64 random_;
  std::uint64_t names_;
  std::vector<Address> probes_;
};

}  // namespace tidegate::test
