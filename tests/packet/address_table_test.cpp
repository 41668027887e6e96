#include "packet/address_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <random>
#include <vector>

#include "packet/cuckoo_table.h"

namespace tidegate {
namespace {

struct SlowTable {
  std::vector<std::pair<Prefix, GroupId>> entries;

  [[nodiscard]] GroupId find(const Address& address) const {
    for (const auto& [prefix, group] : entries) {
      if (prefix.contains(address)) return group;
    }
    return kNoGroup;
  }

  [[nodiscard]] bool overlaps(const Prefix& other) const {
    return std::ranges::any_of(entries, [&](const auto& entry) { return entry.first.overlaps(other); });
  }
};

// Of every length, and often at the very bottom or top of the address space.
Prefix random_prefix(std::mt19937_64& random) {
  const Family family = random() % 2 == 0 ? Family::kIpv4 : Family::kIpv6;
  const unsigned bits = address_bits(family);
  Uint128 value = (Uint128{random()} << 64U | random()) >> (random() % 2 == 0 ? 0 : random() % 128);
  if (random() % 2 == 0) value = ~value;
  Prefix prefix{Address::of(family, value >> (128 - bits)),
                static_cast<std::uint8_t>(random() % 3 == 0 ? bits : random() % (bits + 1))};
  prefix.base = Address::of(family, prefix.base.value() & ~prefix.host_mask());
  return prefix;
}

Address neighbour(const Address& address, int step) {
  const Uint128 mask = Prefix{{address.family}, 0}.host_mask();
  return Address::of(address.family, (address.value() + static_cast<Uint128>(step)) & mask);
}

void expect_same(const AddressTable& table, const SlowTable& slow, const std::vector<Prefix>& around) {
  std::vector<PacketHeader> packets;
  for (const Prefix& prefix : around) {
    packets.push_back({prefix.base, neighbour(prefix.last(), 1), 64});
    packets.push_back({neighbour(prefix.base, -1), prefix.last(), 1500});
  }
  std::vector<Charge> charges(packets.size(), {7, 7, 7});
  table.classify(packets, charges);
  for (std::size_t i = 0; i < packets.size(); ++i) {
    ASSERT_EQ(charges[i].source, slow.find(unmapped(packets[i].source))) << to_string(packets[i].source);
    ASSERT_EQ(charges[i].destination, slow.find(unmapped(packets[i].destination)))
        << to_string(packets[i].destination);
    ASSERT_EQ(charges[i].length, packets[i].length);
  }
}

TEST(AddressTable, AgreesWithALinearSearch) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    AddressTable table;
    SlowTable slow;
    std::vector<Prefix> seen;
    for (int step = 1; step <= 600; ++step) {
      seen.push_back(random_prefix(random));
      if (!slow.overlaps(seen.back())) {
        slow.entries.emplace_back(seen.back(), 1 + random() % (kMaxGroups - 1));
        table.insert(seen.back(), slow.entries.back().second);
      } else if (random() % 3 == 0) {
        std::swap(slow.entries[random() % slow.entries.size()], slow.entries.back());
        table.erase(slow.entries.back().first);
        slow.entries.pop_back();
      }
      if (step % 150 != 0) continue;
      expect_same(table, slow, seen);
      // During an update, the look-up takes its other way.
      if (!slow.entries.empty())
        table.regroup({slow.entries[0].first}, [&] { expect_same(table, slow, seen); });
    }
  }
}

TEST(AddressTable, KeepsEveryAddressWhileItGrowsAndShrinks) {
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    constexpr GroupId kCount = 400'000;
    const auto nth = [&](GroupId n) { return Address::of(family, Uint128{n} * 64); };
    AddressTable table;
    for (GroupId n = 1; n <= kCount; ++n) {
      table.insert(Prefix::single(nth(n)), n);
      if (n % 10 == 0) table.erase(Prefix::single(nth(n / 2)));
      ASSERT_EQ(table.find(nth(n / 2 + 1)), n / 2 + 1);
    }
    for (GroupId n = 1; n <= kCount; ++n)
      ASSERT_EQ(table.find(nth(n)), n % 5 == 0 && n <= kCount / 2 ? kNoGroup : n);
    EXPECT_LT(table.memory_bytes(), kCount * (family == Family::kIpv4 ? 13 : 36));
    for (GroupId n = 100; n <= kCount; ++n) table.erase(Prefix::single(nth(n)));
    EXPECT_EQ(table.find(nth(99)), 99);
    EXPECT_LT(table.memory_bytes(), 1'000'000);
  }
}

// Fills four /16s far enough for them to become arrays, empties them, and covers them with one wide prefix.
TEST(AddressTable, AgreesWithAnArrayAsRangesFillAndEmpty) {
  constexpr std::uint32_t kFirst = 0xfffc0000;
  const Prefix whole{Address::ipv4(kFirst), 14};
  std::vector<GroupId> expected(1U << 18U);
  const auto part = [&](const Prefix& prefix) {
    return std::span(expected).subspan(prefix.base.low - kFirst, std::size_t{1} << prefix.host_bits());
  };
  AddressTable table;
  const auto set = [&](const Prefix& prefix, GroupId group) {
    group == kNoGroup ? table.erase(prefix) : table.insert(prefix, group);
    std::ranges::fill(part(prefix), group);
  };
  const auto expect_agreement = [&] {
    for (std::uint32_t i = 0; i < expected.size(); ++i)
      ASSERT_EQ(table.find(Address::ipv4(kFirst + i)), expected[i]) << i;
  };
  std::mt19937 random(1);
  for (int round = 0; round < 2; ++round) {
    std::vector<Prefix> members;
    while (members.size() < 70'000) {
      const unsigned host_bits = random() % 50 == 0 ? random() % 7 : 0;
      const Prefix prefix{Address::ipv4((kFirst | random()) >> host_bits << host_bits),
                          static_cast<std::uint8_t>(32 - host_bits)};
      if (std::ranges::any_of(part(prefix), std::identity{})) continue;
      set(members.emplace_back(prefix), 1 + random() % (kMaxGroups - 1));
      if (members.size() % 10'000 == 0) expect_agreement();
    }
    for (; !members.empty(); members.pop_back()) {
      if (members.size() % 30'000 == 0) expect_agreement();
      set(members.back(), kNoGroup);
    }
    set(whole, 7);
    expect_agreement();
    set(whole, kNoGroup);
  }
}

TEST(AddressTable, APlannedTableNeverGrows) {
  std::vector<Prefix> members;
  for (std::uint32_t n = 0; n < 40'000; ++n) {
    for (const Address& address :
         {Address::ipv4(0x0a000000 + n), Address::ipv4(0x0b000000 + n * 64), Address::ipv6(n, 1)})
      members.push_back(Prefix::single(address));
  }
  TableCensus census;
  for (const Prefix& member : members) census.add(member);
  AddressTable table;
  table.prepare(census.plan());
  for (GroupId n = 0; n < 3; ++n) table.insert(members[n], n + 1);  // Each family's first brings its filter.
  const std::size_t planned_bytes = table.memory_bytes();
  for (GroupId n = 0; n < members.size(); ++n) {
    table.insert(members[n], n + 1);
    ASSERT_EQ(table.memory_bytes(), planned_bytes);
  }
  for (GroupId n = 0; n < members.size(); ++n) ASSERT_EQ(table.find(members[n].base), n + 1);
}

TEST(AddressTable, AnArrayThatWasPlannedInVainHidesNoWiderPrefix) {
  AddressTable table;
  table.prepare({.dense_ranges = {0x0a01}});
  table.insert(parse_prefix("10.0.0.0/8").value(), 3);
  EXPECT_EQ(table.find(parse_address("10.1.2.3").value()), 3);
}

TEST(AddressTable, GivesAPrefixToAnotherGroup) {
  AddressTable table;
  table.insert(parse_prefix("10.0.0.0/23").value(), 1);
  table.insert(parse_prefix("10.0.0.0/23").value(), 2);
  EXPECT_EQ(table.find(parse_address("10.0.1.9").value()), 2);
  EXPECT_EQ(table.find(parse_address("::a00:109").value()), kNoGroup);
}

// The tables of each family see the other's addresses too.
TEST(AddressTable, AnIpv6AddressNeverMatchesTheIpv4OneThatItEndsIn) {
  constexpr std::uint32_t kDense = 0x0a000001;
  constexpr std::uint32_t kHashed = 0x0b000001;
  AddressTable table;
  for (std::uint32_t n = 0; n < 20'000; ++n) table.insert(Prefix::single(Address::ipv4(kDense + n)), 1);
  table.insert(Prefix::single(Address::ipv4(kHashed)), 2);
  table.insert(Prefix::single(Address::ipv6(0, kHashed + 1)), 4);
  EXPECT_EQ(table.find(Address::ipv4(kDense)), 1);
  EXPECT_EQ(table.find(Address::ipv6(0, kDense)), kNoGroup);
  EXPECT_EQ(table.find(Address::ipv6(0, kHashed)), kNoGroup);
  EXPECT_EQ(table.find(Address::ipv4(kHashed + 1)), kNoGroup);
}

struct CollidingBucket : Ipv4Bucket {
  static std::uint64_t hash(Key) { return 0; }
};

TEST(CuckooTable, HoldsKeysThatAllCollideWithoutBallooning) {
  Garbage garbage;
  CuckooTable<CollidingBucket> table(garbage);
  for (GroupId key = 1; key <= 2000; ++key) table.insert(key, key);
  for (GroupId key = 2; key <= 2000; key += 2) table.erase(key);
  for (GroupId key = 1; key <= 2000; ++key) ASSERT_EQ(table.find(key), key % 2 == 0 ? kNoGroup : key);
  EXPECT_LT(table.memory_bytes(), 200'000);
}

TEST(AddressTable, ChargesAMappedAddressToItsIpv4Group) {
  AddressTable table;
  table.insert(parse_prefix("100.64.0.1").value(), 1);
  table.insert(parse_prefix("::/0").value(), 2);
  const PacketHeader packet{Address::ipv6(0, 0xffff64400001), Address::ipv6(1, 1), 100};
  Charge charge;
  table.classify({&packet, 1}, {&charge, 1});
  EXPECT_EQ(charge.source, 1);
  EXPECT_EQ(charge.destination, 2);
  EXPECT_EQ(charge.length, 100);
}

TEST(AddressTable, AnotherThreadMakesRoomAndUpdatesWhileThisOneLooksUp) {
  // Dense and hashed IPv4, and IPv6 blocks. Some of the rounds begin while a table grows.
  const auto member = [](std::uint32_t i) {
    if (i % 3 == 2)
      return Prefix{Address::ipv6(1, std::uint64_t{i} << 8U), static_cast<std::uint8_t>(120 + i % 9)};
    return Prefix::single(Address::ipv4(i % 3 == 0 ? i : 0x10000000 + i * 1001));
  };
  AddressTable table;
  std::uint32_t count = 0;
  while (count < 90'000) {
    for (const std::uint32_t end = count + 9'001; count < end; ++count)
      table.insert(member(count), count + 1);
    std::vector<Prefix> coming;
    for (std::uint32_t i = count; i < count + 9'000; ++i) coming.push_back(member(i));
    auto garbage = std::async(std::launch::async, [&] {
      return table.update_from_afar([&] {
        TableRoom room;
        for (const Prefix& prefix : coming) room.add(prefix);
        while (table.grow_for(room)) continue;
        for (std::uint32_t i = 0; i < coming.size(); ++i) table.insert(coming[i], count + i + 1);
      });
    });
    for (std::uint32_t i = 0; i < count; ++i) ASSERT_EQ(table.find(member(i).last()), i + 1);
    for (Quiescence::Disposal& dispose : garbage.get()) table.quiescence().retire(std::move(dispose));
    count += coming.size();
  }
  for (std::uint32_t i = 0; i < count; ++i) ASSERT_EQ(table.find(member(i).last()), i + 1);
}

// A server must write the largest change within a second to keep its lease, and the entries are that work.
TEST(AddressTable, APrefixOfAnyLengthTakesAtMostTwoEntriesAndTheRoomThatWasMade) {
  for (const Address& zero : {Address::ipv4(0), Address::ipv6(0, 0)}) {
    const auto bits = static_cast<std::uint8_t>(address_bits(zero.family));
    for (std::uint8_t length = 1; length <= bits; ++length) {
      const Prefix prefix{zero, length};
      AddressTable table;
      table.insert(prefix, 1);
      std::size_t entries = 0;
      EXPECT_FALSE(table.scan(0, SIZE_MAX, [&](const Prefix&, GroupId) { ++entries; }));
      EXPECT_LE(entries, 2) << to_string(prefix);
      TableRoom room;
      room.add(prefix);
      EXPECT_EQ(std::ranges::max(room.entries), entries) << to_string(prefix);
    }
  }
}

TEST(AddressTable, FindsACeilingInPlaceOfItsGroupUntilItIsErased) {
  const auto prefix = [](const char* text) { return parse_prefix(text).value(); };
  AddressTable table;
  table.insert(prefix("10.0.0.0/8"), 1);
  table.insert(prefix("2001:db8::/32"), 2);
  table.insert(prefix("11.0.0.1"), 3);
  table.insert_ceiling(prefix("10.0.0.8/29"), 4, 1);
  table.insert_ceiling(prefix("2001:db8::1"), 5, 2);
  const std::array<std::pair<Address, GroupId>, 7> cases = {{{prefix("10.0.0.15").base, 4},
                                                             {prefix("10.0.0.16").base, 1},
                                                             {Address::ipv6(0, 0xffff0a000009), 4},
                                                             {prefix("2001:db8::1").base, 5},
                                                             {prefix("2001:db8::2").base, 2},
                                                             {prefix("11.0.0.1").base, 3},
                                                             {prefix("11.0.0.2").base, kNoGroup}}};
  std::vector<PacketHeader> packets(200);
  for (std::size_t i = 0; i < packets.size(); ++i)
    packets[i] = {cases[i % 7].first, cases[i / 7 % 7].first, 100};
  std::vector<Charge> charges(packets.size());
  table.classify(packets, charges);
  for (std::size_t i = 0; i < packets.size(); ++i) {
    EXPECT_EQ(charges[i].source, cases[i % 7].second) << i;
    EXPECT_EQ(charges[i].destination, cases[i / 7 % 7].second) << i;
  }
  table.erase_ceiling(prefix("10.0.0.8/29"));
  EXPECT_EQ(table.find(cases[0].first), 1);
}

}  // namespace
}  // namespace tidegate
