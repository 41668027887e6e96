#include "config/tables/group_table.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "config/feed/gap_code.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

// The members are many, so that an edit erases the first long before it inserts it again.
TEST(GroupTable, AnotherThreadFindsAMovingMemberInOneOfItsGroups) {
  std::vector<Prefix> members(1000);
  for (std::uint64_t n = 0; n < members.size(); ++n) members[n] = Prefix::single(Address::ipv6(1, 2 * n));
  GroupTable table;
  const auto move_to = [&](GroupId id) {
    wire::TableEdit edit;
    edit.add_removed(to_gaps(pack_members(members)));
    edit.add_groups()->set_id(id);
    edit.mutable_groups(0)->set_added_gaps(to_gaps(pack_members(members)));
    table.edit(edit);
  };
  move_to(1);
  std::atomic<unsigned> looks = 0;
  std::atomic<unsigned> in_none = 0;
  const std::jthread worker([&](const std::stop_token& stop) {
    for (Quiescence::Reader reader(table.addresses().quiescence()); !stop.stop_requested(); ++looks) {
      reader.quiescent();
      if (table.addresses().find(members.front().base) == kNoGroup) ++in_none;
    }
  });
  for (GroupId round = 0; round < 200 || looks < 1000; ++round) move_to(1 + round % 2);
  EXPECT_EQ(in_none, 0);
}

// Each time it also moves to a group that has never had a ceiling. Ceilings have the odd slots.
TEST(GroupTable, AnotherThreadFindsAnAddressWhoseCeilingIsReplacedUnderOneOfThem) {
  std::vector<Prefix> members(1000);
  for (std::uint64_t n = 0; n < members.size(); ++n) members[n] = Prefix::single(Address::ipv6(1, 2 * n));
  GroupTable table;
  const auto put_under = [&](GroupId ceiling) {
    wire::TableEdit edit;
    append_member(*edit.mutable_removed_ceilings(), members.front());
    edit.add_removed(to_gaps(pack_members(members)));
    edit.add_groups()->set_id(ceiling - 1);
    edit.mutable_groups(0)->set_added_gaps(to_gaps(pack_members(members)));
    wire::GroupEdit& added = *edit.add_groups();
    added.set_id(ceiling);
    added.set_parent(ceiling - 1);
    added.set_ingress_cap(10'000'000);
    added.set_added_gaps(to_gaps(pack_members({members.data(), 1})));
    table.edit(edit);
  };
  put_under(3);
  std::atomic<unsigned> looks = 0;
  std::atomic<unsigned> under_none = 0;
  const std::jthread worker([&](const std::stop_token& stop) {
    for (Quiescence::Reader reader(table.addresses().quiescence()); !stop.stop_requested(); ++looks) {
      reader.quiescent();
      if (table.addresses().find(members.front().base) % 2 == 0) ++under_none;
    }
  });
  for (GroupId round = 0; round < 200 || looks < 1000; ++round) put_under(5 + 2 * (round % 10'000));
  EXPECT_EQ(under_none, 0);
}

}  // namespace
}  // namespace tidegate
