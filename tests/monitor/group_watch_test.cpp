#include "watch/group_watch.h"

#include <gtest/gtest.h>

namespace tidegate::monitor {
namespace {

class GroupWatchTest : public testing::Test, public Outbox {
 protected:
  void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}

  telemetry::Hub& open_hub() {
    return hub.emplace(allocator_id(0), database, *this, 1,
                       [](const telemetry::StorageError& error) { ADD_FAILURE() << error.what(); });
  }

  telemetry::Database database{":memory:"};
  std::optional<telemetry::Hub> hub;
  GroupWatch watch;
};

TEST_F(GroupWatchTest, NamesTheUsageOfAGroupThatCameAndWentUnseen) {
  wire::Statement statement;
  statement.set_from(1000);
  statement.set_until(1001);
  *statement.mutable_tallies() = telemetry::to_wire({{telemetry::key_of(7, Direction::kIngress), 100}});
  telemetry::UsageBook(database).add(0, statement);
  ASSERT_EQ(open_hub().name_of(7), "#7");

  ConfigView view{.version = 9, .last_serial = 8};
  view.departures.append({"long-expired", 6});
  view.departures.append({"brief", 7});
  watch.observe(Instant{}, std::move(view), /*serving=*/true, *hub);
  watch.observe(Instant{}, std::nullopt, /*serving=*/true, *hub);
  EXPECT_EQ(hub->name_of(7), "brief");
  EXPECT_EQ(hub->name_of(6), "#6");
}

// Under 0.4.0, "row" had serial 7 and "later" had 8.
TEST(GroupWatch, BillsHaveAGapSinceADoubtedImportIfItsReplayRenumbersAGroup) {
  struct Nowhere : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}
  } nowhere;
  const auto has_gap = [&](const std::vector<telemetry::NamedGroup>& replayed) {
    constexpr telemetry::Second kImported = 1'800'000'000;
    telemetry::Database database(":memory:");
    telemetry::Hub hub(allocator_id(0), database, nowhere, 1, [](const auto&) {});
    hub.name_groups({{{7, "row"}, {8, "later"}}});
    ConfigView view{.version = 9, .last_serial = 9, .doubted_since_unix_ms = 1000 * kImported};
    view.region.level = kFirstLevel;
    view.region.replicas = {{allocator_id(0)}};
    for (GroupId id = 1; const auto& [serial, name] : replayed) {
      view.groups.set(id, std::make_shared<Group>(Group{name, id, {.serial = serial}}));
      ++id;
    }
    hub.set_region(view.region);
    Instant now{100s};
    hub.clock().set_wall_clock(now, kImported * 1s + 1h);
    for (int step = 0; step < 100; ++step) hub.tick(now += 100ms);
    GroupWatch watch;
    watch.observe(now, std::move(view), /*serving=*/true, hub);
    EXPECT_EQ(watch.version(), 9);
    return telemetry::UsageBook(database).lost_history().seconds_in(kImported).all();
  };
  EXPECT_FALSE(has_gap({{7, "row"}, {8, "later"}}));
  EXPECT_FALSE(has_gap({{9, "row"}}));
  EXPECT_TRUE(has_gap({{6, "row"}}));
  EXPECT_TRUE(has_gap({{7, "newcomer"}}));
}

TEST_F(GroupWatchTest, GivesTheNamesOfALargeImportBeforeTheyAreStored) {
  constexpr GroupId kGroups = 50'001;
  ConfigView view{.version = 9, .last_serial = kGroups};
  for (GroupId id = 1; id <= kGroups; ++id)
    view.groups.set(id, std::make_shared<Group>(Group{"g" + std::to_string(id), id, {.serial = id}}));
  open_hub().set_pending_names(std::bind_front(&GroupWatch::untold_name, &watch));
  watch.observe(Instant{}, std::move(view), /*serving=*/true, *hub);
  ASSERT_GT(watch.unnamed(), 0);
  EXPECT_EQ(hub->name_of(1), "g1");
  EXPECT_EQ(hub->name_of(kGroups), "g50001");
}

}  // namespace
}  // namespace tidegate::monitor
