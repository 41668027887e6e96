// The address table, read by several threads while one changes it. These are meant for the thread sanitizer
// too.
#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>
#include <vector>

#include "packet/address_table.h"
#include "packet/cuckoo_table.h"

namespace tidegate {
namespace {

// Threads that call `batch` again and again, from before the constructor returns until the destructor.
class Readers {
 public:
  Readers(Quiescence& quiescence, const std::function<void(std::mt19937& random)>& batch) {
    for (unsigned seed = 0; seed < 3; ++seed) {
      threads_.emplace_back([this, &quiescence, batch, seed](const std::stop_token& stop) {
        std::mt19937 random(seed);
        Quiescence::Reader reader(quiescence);
        while (!stop.stop_requested()) {
          reader.quiescent();
          if (!testing::Test::HasFailure()) batch(random);
          if (++batches_ % 16 == 0) reader.offline();
        }
      });
    }
    await_batches();
  }

  void await_batches() const {
    for (const std::uint64_t enough = batches_ + 10; batches_ < enough;) std::this_thread::yield();
  }

 private:
  std::atomic<std::uint64_t> batches_ = 0;
  std::vector<std::jthread> threads_;
};

// An address, and the two groups in which it may be found.
struct Watch {
  Address address;
  GroupId one;
  GroupId other;
};

Readers watch(const AddressTable& table, const std::vector<Watch>& watches) {
  return {table.quiescence(), [&](std::mt19937& random) {
            std::array<const Watch*, 16> asked{};
            std::array<PacketHeader, 16> packets;
            std::array<Charge, 16> charges;
            for (std::size_t i = 0; i < asked.size(); ++i) {
              asked[i] = &watches[random() % watches.size()];
              packets[i].destination = asked[i]->address;
            }
            table.classify(packets, charges);
            for (std::size_t i = 0; i < asked.size(); ++i) {
              const GroupId found = charges[i].destination;
              ASSERT_TRUE(found == asked[i]->one || found == asked[i]->other)
                  << to_string(asked[i]->address) << " in " << found;
            }
          }};
}

// The others make the hash tables evict, grow and shrink, and the IPv4 ranges become arrays.
TEST(SharedTable, MembersStayWhileOthersComeAndGo) {
  constexpr GroupId kAddresses = 50'000;
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const auto nth = [&](GroupId n) {
      return Prefix::single(Address::of(family, Uint128{n} * (n % 2 == 0 ? 2 : 1001)));
    };
    AddressTable table;
    std::vector<Watch> watches;
    for (GroupId n = 1; n <= kAddresses; ++n) {
      if (n % 101 == 0) table.insert(nth(n), n);
      if (n % 101 < 2) watches.push_back({nth(n).base, n, n % 101 == 0 ? n : kNoGroup});
    }
    const Readers readers = watch(table, watches);
    for (const bool adding : {true, false}) {
      for (GroupId n = 1; n <= kAddresses; ++n) {
        if (n % 101 != 0) adding ? table.insert(nth(n), n) : table.erase(nth(n));
      }
      readers.await_batches();
    }
  }
}

// A small, full table, in which each slot soon serves another key and most insertions evict.
TEST(SharedTable, AReusedSlotLendsItsOldKeyNoGroup) {
  for (const char* text : {"10.0.0.0", "10.0.0.0/28", "2001:db8::", "2001:db8::/124"}) {
    const Prefix first = parse_prefix(text).value();
    const auto nth = [&](GroupId n) {
      return Prefix{Address::of(first.base.family, first.base.value() + Uint128{n} * 16), first.length};
    };
    constexpr GroupId kMembers = 900;
    AddressTable table;
    std::vector<Watch> watches;
    for (GroupId n = 1; n <= kMembers; ++n) {
      if (n % 3 == 0) table.insert(nth(n), n);
      watches.push_back({nth(n).base, n, n % 3 == 0 ? n : kNoGroup});
    }
    const Readers readers = watch(table, watches);
    std::mt19937 random(1);
    for (int step = 0; step < (kThreadSanitizer ? 20'000 : 1'000'000); ++step) {
      const GroupId n = 1 + random() % kMembers;
      if (n % 3 != 0) random() % 2 == 0 ? table.insert(nth(n), n) : table.erase(nth(n));
    }
  }
}

TEST(ChangeLog, NamesTheShardsWrittenSinceAStampOrElseAll) {
  using Shards = std::bitset<ChangeLog::kShards>;
  ChangeLog log;
  log.write(1, [] {});
  const std::uint64_t before = log.stamp();
  EXPECT_TRUE(log.is_still(before));
  std::uint64_t during = 0;
  log.write(2, [&] {
    during = log.stamp();
    EXPECT_FALSE(log.is_still(during));
    EXPECT_EQ(log.written_since(during), Shards().set(2));
  });
  log.write(255, [] {});
  EXPECT_FALSE(log.is_still(before));
  EXPECT_EQ(log.written_since(before), Shards().set(2).set(255));
  EXPECT_EQ(log.written_since(during), Shards().set(2).set(255));
  for (std::size_t i = 0; i < ChangeLog::kKept; ++i) log.write(3, [] {});
  EXPECT_TRUE(log.written_since(before).all());
}

// A range goes back and forth between one prefix and its single addresses. The planned array empties on the
// way.
TEST(SharedTable, AnAddressThatMovesIsNeverInNoGroup) {
  for (const char* text : {"10.1.2.0/28", "10.2.2.0/28", "2001:db8::/124"}) {
    const Prefix whole = parse_prefix(text).value();
    AddressTable table;
    std::vector<Prefix> singles;
    std::vector<Watch> watches;
    for (unsigned i = 0; i < 16; ++i) {
      singles.push_back(Prefix::single(Address::of(whole.base.family, whole.base.value() + i)));
      watches.push_back({singles.back().base, 1, 2});
    }
    table.prepare({.dense_ranges = {0x0a01}});
    table.insert(whole, 1);
    const Readers readers = watch(table, watches);
    for (int round = 0; round < 3000; ++round) {
      table.regroup({whole}, [&] {
        table.erase(whole);
        if (round == 0) readers.await_batches();  // They do not wait for an update to end.
        for (const Prefix& single : singles) table.insert(single, 2);
      });
      table.regroup(singles, [&] {
        for (const Prefix& single : singles) table.erase(single);
        table.insert(whole, 1);
      });
    }
  }
}

TEST(SharedTable, AnArrayThatServesAnotherRangeLendsItNoGroup) {
  AddressTable table;
  const std::vector<Watch> watches = {{Address::ipv4(0x0a010001), 1, kNoGroup},
                                      {Address::ipv4(0x0a020001), 2, kNoGroup}};
  const Readers readers = watch(table, watches);
  for (std::uint32_t round = 0; round < 200'000; ++round) {
    const Watch& next = watches[round % 2];
    table.prepare({.dense_ranges = {static_cast<std::uint16_t>(next.address.low >> 16U)}});
    table.insert(Prefix::single(next.address), next.one);
    table.erase(Prefix::single(next.address));
  }
}

TEST(SharedTable, IsReplacedWhole) {
  const std::vector<Watch> watches = {{Address::ipv4(7), 1, 2}, {Address::ipv6(7, 7), 1, 2}};
  const auto fill = [&](AddressTable& table, GroupId group) {
    for (const Watch& each : watches) table.insert(Prefix::single(each.address), group);
  };
  AddressTable table;
  fill(table, 1);
  const Readers readers = watch(table, watches);
  for (GroupId round = 0; round < 500; ++round) {
    AddressTable next;
    fill(next, 1 + round % 2);
    table.replace_with(next);
  }
  EXPECT_EQ(table.find(Address::ipv4(7)), 2);
}

// Four buckets of one shard take every key, so most insertions evict, and some overflow.
struct CrowdedBucket : Ipv6Bucket {
  static std::uint64_t hash(Key key) { return Ipv6Bucket::hash(key) >> 8U; }
};

TEST(SharedTable, KeysAreFoundWhileTheyAreEvicted) {
  constexpr GroupId kStaying = 6;
  constexpr GroupId kKeys = 20;
  const auto key_of = [](GroupId n) { return Uint128{n} << 96U | n; };
  Quiescence quiescence;
  Garbage garbage;
  CuckooTable<CrowdedBucket> table(garbage);
  table.reserve(2000);
  for (GroupId n = 1; n <= kStaying; ++n) table.insert(key_of(n), n);
  const Readers readers(quiescence, [&](std::mt19937& /*random*/) {
    for (GroupId n = 1; n <= kKeys; ++n) {
      const GroupId found = table.find(key_of(n));
      ASSERT_TRUE(found == n || (found == kNoGroup && n > kStaying)) << n << " in " << found;
    }
  });
  std::mt19937 random(1);
  for (int step = 0; step < 200'000; ++step) {
    const GroupId n = kStaying + 1 + random() % (kKeys - kStaying);
    random() % 2 == 0 ? table.insert(key_of(n), n) : table.erase(key_of(n));
    for (Quiescence::Disposal& dispose : std::exchange(garbage, {})) quiescence.retire(std::move(dispose));
  }
}

TEST(Quiescence, FreesOnlyWhatNoReaderCanHold) {
  Quiescence quiescence;
  Quiescence::Reader busy(quiescence);
  Quiescence::Reader sleepy(quiescence);
  int freed = 0;
  const auto retire = [&] { quiescence.retire([&] { ++freed; }); };
  retire();
  EXPECT_EQ(freed, 1);

  busy.quiescent();
  sleepy.quiescent();
  retire();
  busy.quiescent();
  retire();
  EXPECT_EQ(freed, 1);
  sleepy.offline();
  quiescence.reclaim();
  EXPECT_EQ(freed, 2);
  busy.quiescent();
  quiescence.reclaim();
  EXPECT_EQ(freed, 3);
  EXPECT_EQ(quiescence.pending(), 0);
}

}  // namespace
}  // namespace tidegate
