// Members that name a network, and default members.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "packet/address_table.h"

namespace tidegate {
namespace {

// Few enough addresses and scopes that members often lie over one another.
class RandomMembers {
 public:
  Address address() {
    constexpr std::array kNetworks = {Scope(), Scope::on(0), Scope::on(7), Scope::on(Scope::kHighestNetwork)};
    const Address bare = below(2) == 0
                             ? Address::ipv4(random_() & 0x8101'0107U)
                             : Address::ipv6(random_() & 0x8000'0001'8000'0001U, random_() & 0x1'8000'0003U);
    return bare.in(kNetworks.at(below(kNetworks.size())));
  }

  Prefix member() {
    const Address base = address();
    const unsigned bits = address_bits(base.family);
    Prefix prefix{base, static_cast<std::uint8_t>(bits - below(2) * below(bits + 1))};
    prefix.base = Address::of(base.family, base.value() & ~prefix.host_mask(),
                              below(3) == 0 ? base.scope.by_default() : base.scope);
    return prefix;
  }

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

 private:
  std::mt19937_64 random_{1};
};

using Members = std::map<Prefix, GroupId>;

GroupId slow_find(const Members& members, const Address& address) {
  for (const Scope scope : {address.scope, Scope(), address.scope.by_default(), Scope().by_default()}) {
    for (const auto& [member, group] : members) {
      if (member.contains(address.in(scope))) return group;
    }
  }
  return kNoGroup;
}

void expect_same(const AddressTable& table, const Members& members, RandomMembers& random) {
  std::vector<PacketHeader> packets(100);
  for (PacketHeader& packet : packets) packet = {random.address(), random.address(), 100};
  std::vector<Charge> charges(packets.size());
  table.classify(packets, charges);
  for (std::size_t i = 0; i < packets.size(); ++i) {
    ASSERT_EQ(charges[i].source, slow_find(members, packets[i].source)) << to_string(packets[i].source);
    ASSERT_EQ(charges[i].destination, slow_find(members, packets[i].destination));
    ASSERT_EQ(charges[i].length, 100);
  }
}

void replace_with_copy(AddressTable& table) {
  AddressTable copy;
  copy.prepare(table.plan());
  for (std::optional<std::uint32_t> next = 0; next;)
    next = table.scan(*next, 10, [&](const Prefix& piece, GroupId group) { copy.insert(piece, group); });
  table.replace_with(copy);
}

TEST(ScopedTable, AndItsCopiesAgreeWithASlowSearch) {
  RandomMembers random;
  AddressTable table;
  Members members;
  for (GroupId step = 1; step <= 3000 && !HasFailure(); ++step) {
    const Prefix member = random.member();
    std::erase_if(members, [&](const auto& entry) {
      if (entry.first.overlaps(member)) table.erase(entry.first);
      return entry.first.overlaps(member);
    });
    if (random.below(2) == 0) table.insert(member, members[member] = step);
    if (step % 100 == 0) replace_with_copy(table);
    if (step % 5 == 0) expect_same(table, members, random);
  }
}

TEST(ScopedTable, AppliesACeilingOnlyWithItsOwnMember) {
  const auto member = [](const char* text) { return parse_member(text).value(); };
  AddressTable table;
  table.insert(member("2001:db8::/64"), 1);
  table.insert_ceiling(member("2001:db8::1"), 2, 1);
  table.insert(member("2001:db8::/64@7"), 3);
  table.insert_ceiling(member("2001:db8::2@7"), 4, 3);
  table.insert(member("10.0.0.1@7"), 5);
  EXPECT_EQ(table.find(member("2001:db8::1@8").base), 2);
  EXPECT_EQ(table.find(member("2001:db8::1@7").base), 3);
  EXPECT_EQ(table.find(member("2001:db8::2@8").base), 1);
  EXPECT_EQ(table.find(member("2001:db8::2@7").base), 4);
  EXPECT_EQ(table.find(Address::ipv6(0, 0xffff'0a00'0001).in(Scope::on(7))), 5);
}

}  // namespace
}  // namespace tidegate
