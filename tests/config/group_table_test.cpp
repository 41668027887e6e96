#include "config/group_table.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "config/gap_code.h"
#include "config/members.h"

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

}  // namespace
}  // namespace tidegate
