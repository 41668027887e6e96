#include "config/tables/table_builder.h"

#include <gtest/gtest.h>

#include <deque>

#include "config/commands.h"
#include "config/feed/gap_code.h"
#include "config/state/revision.h"

namespace tidegate::test {
namespace {

wire::TableEdit edit_giving(GroupId id, const std::string& members) {
  wire::TableEdit edit;
  append_limits(id, {{Rate{1'000'000}, Rate{1'000'000}}}, edit).set_added_gaps(to_gaps(packed(members)));
  return edit;
}

class Building : public testing::Test {
 protected:
  void run_job() {
    jobs.front()();
    jobs.pop_front();
  }

  std::deque<std::function<void()>> jobs;
  ConfigUpdate update;
  std::optional<TableBuilder> builder{std::in_place,
                                      [this](std::function<void()> job) { jobs.push_back(std::move(job)); }};
};

TEST_F(Building, ReportsTheOldestEditThatIsNotDone) {
  builder->add(7, edit_giving(1, "10.0.0.1"), update);
  builder->add(9, edit_giving(2, "10.0.0.1"), update);
  EXPECT_EQ(builder->backlog(), 7);
  run_job();
  EXPECT_EQ(builder->backlog(), 9);
  run_job();
  ASSERT_EQ(builder->backlog(), std::nullopt);
  EXPECT_EQ(builder->table().addresses().find(parse_address("10.0.0.1").value()), 2);
}

TEST_F(Building, SkipsTheEditsOfATableThatWasGivenUpAndLeavesItToTheLastJob) {
  const GroupTable& table = builder->table();
  builder->add(7, edit_giving(1, "10.0.0.1"), update);
  builder.reset();
  run_job();
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_EQ(table.limits(1), GroupLimits{});
}

}  // namespace
}  // namespace tidegate::test
