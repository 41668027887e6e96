#include "config/tables/group_table.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "config/feed/gap_code.h"
#include "config/state/members.h"
#include "config/state/revision.h"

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

// Group 1 has the address on network 7 throughout, at one rank or another. Group 2 has it at the next.
TEST(GroupTable, AnotherThreadFindsAMemberThatChangesItsScopeInNoOtherGroup) {
  const auto group = [](GroupId id, std::size_t rank) {
    std::vector<Prefix> members(1000);
    for (std::uint64_t n = 0; n < members.size(); ++n)
      members[n] = Prefix::single(Address::ipv6(1, 2 * n).in(Scope::on(7).at_rank(rank + id - 1).value()));
    Group made{.id = id, .limits = {.caps = {kUnlimited, kUnlimited}}};
    made.set_members(members, members);
    return std::make_shared<const Group>(made);
  };
  GroupTable table;
  std::array<GroupPtr, 3> present;
  const auto move_to = [&](std::size_t rank) {
    wire::TableEdit edit;
    for (const GroupId id : {2, 1}) {
      const GroupPtr next = group(id, rank);
      append_edit({std::exchange(present.at(id), next), next}, edit);
    }
    table.edit(edit);
  };
  move_to(0);
  std::atomic<unsigned> looks = 0;
  std::atomic<unsigned> elsewhere = 0;
  const std::jthread worker([&](const std::stop_token& stop) {
    for (Quiescence::Reader reader(table.addresses().quiescence()); !stop.stop_requested(); ++looks) {
      reader.quiescent();
      if (table.addresses().find(Address::ipv6(1, 0).in(Scope::on(7))) != 1) ++elsewhere;
    }
  });
  constexpr std::array kEveryStep = {1, 2, 0, 2, 1, 0};
  for (std::size_t round = 0; round < 200 || looks < 1000; ++round)
    move_to(kEveryStep.at(round % kEveryStep.size()));
  EXPECT_EQ(elsewhere, 0);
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
