#include <gmock/gmock.h>

#include "audit/planted_run.h"

namespace tidegate::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A group of 20 Mbps. Row 0 offers 60 to an address with a ceiling of 10, and row 1 goes to another address.
class Ceilings : public testing::Test {
 protected:
  void offer_the_other(Rate rate) {
    scenario::Group& group = run.scenario.groups.at(run.add_busy_group());
    const Prefix other = Prefix::single(Address::ipv4(0x0a000001));
    group.ceilings = {{Prefix::single(run.scenario.rows[0].destination), {mbps(10), kUnlimited}}};
    group.members.push_back(other);
    scenario::Row row = run.scenario.rows[0];
    row.destination = other.base;
    row.rate = rate;
    run.scenario.rows.push_back(row);
  }

  Report pass(double ceiling_mbps, double other_mbps) {
    std::array<Limiter, 2> limiters;
    return run.forward([&](const TimedPacket& packet) {
      return limiters.at(packet.row).pass(packet, 1e6 * (packet.row == 0 ? ceiling_mbps : other_mbps));
    });
  }

  PlantedRun run;
};

TEST_F(Ceilings, WhatACeilingHoldsBackIsNotOwedToItsGroup) {
  offer_the_other(mbps(2));
  const Report report = pass(10, 1000);
  EXPECT_THAT(broken(report), IsEmpty());
  EXPECT_LT(report.shortfall.total.short_bytes, 0.002 * report.shortfall.total.ideal_bytes);
}

TEST_F(Ceilings, ALeakPastOneIsABreachThoughTheGroupKeepsItsCap) {
  offer_the_other(mbps(2));
  const Report report = pass(10.3, 1000);
  ASSERT_THAT(broken(report), ElementsAre(Promise::kStrictCap));
  EXPECT_EQ(report.breaches[0].place.group, "acme " + to_string(run.scenario.rows[0].destination));
}

TEST_F(Ceilings, OneIsOwedItsFloorWhileItsGroupHasRoom) {
  offer_the_other(mbps(2));
  const Report report = pass(8.5, 1000);
  ASSERT_THAT(broken(report), ElementsAre(Promise::kFloor, Promise::kFloor)) << "its group lacks as much";
  EXPECT_NE(report.breaches[0].place.group, report.breaches[1].place.group);
}

TEST_F(Ceilings, InAFullGroupOnlyTheGroupIsOwedItsFloor) {
  offer_the_other(mbps(60));
  EXPECT_THAT(broken(pass(5, 15)), IsEmpty());
  EXPECT_THAT(broken(pass(5, 12)), ElementsAre(Promise::kFloor));
  EXPECT_THAT(broken(pass(10, 11)), ElementsAre(Promise::kStrictCap));
}

TEST_F(Ceilings, OneEndsWhenItsAddressLeavesAndNotWhenItsGroupsCapChanges) {
  offer_the_other(mbps(2));
  run.cap_change(3s, 0, kUnlimited);
  run.change(8s, {.action = scenario::ChangeAction::kRemoveMember,
                  .members = {run.scenario.groups[0].ceilings[0].member}});
  const auto limit_until = [&](Duration end) {
    Limiter limiter;
    return run.forward([&](const TimedPacket& packet) {
      return packet.row == 1 || packet.at > end || limiter.pass(packet, 10e6);
    });
  };
  EXPECT_THAT(broken(limit_until(8100ms)), IsEmpty());
  EXPECT_THAT(broken(limit_until(6s)), testing::Contains(Promise::kStrictCap));
}

}  // namespace
}  // namespace tidegate::audit
