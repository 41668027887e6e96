// Stamps can be ordered only within an hour, and a span on the wire holds 71.6 minutes.

#include <gtest/gtest.h>

#include "lease/fleet.h"
#include "lease/timing.h"
#include "lease/voter/version_bound.h"

namespace tidegate::lease {
namespace {

constexpr NodeId kS0 = server_id(0);

// How many new leases s0 takes in that time.
std::uint64_t lapses_in(Fleet& fleet, Duration span) {
  EXPECT_EQ(fleet.lease_state(0), LeaseState::kLeased);
  const std::uint64_t lease = fleet.server(0).terms().lease;
  fleet.run(span);
  return fleet.server(0).terms().lease - lease;
}

TEST(LongRun, AHealthyServerKeepsItsLeaseForOverAnHour) {
  Fleet fleet({.servers = 1});
  fleet.run(2s);
  EXPECT_EQ(lapses_in(fleet, 73min), 0);
}

// Each stop that is noticed moves the server's stamps ten minutes ahead.
TEST(LongRun, AServerKeepsItsLeaseAfterSevenShortStopsOfItsClock) {
  Fleet fleet({});
  fleet.run(2s);
  for (int stop = 0; stop < 7; ++stop) {
    fleet.pause_machine(kS0, 200ms);
    fleet.run(3s);
  }
  EXPECT_EQ(lapses_in(fleet, 10s), 0);
}

// The replica's own clock shows it no silence. What its messages bring up on waking is too old to count.
void expect_renewals_by_a_replica_that_slept(Duration stop, bool server_restarts) {
  Fleet fleet({.servers = 1});
  fleet.run(2s);
  fleet.cut(allocator_id(1), kS0);
  fleet.cut(allocator_id(1), allocator_id(0));
  fleet.pause_machine(allocator_id(1), stop);
  if (server_restarts) fleet.start(kS0);
  fleet.run(stop);
  fleet.heal();
  fleet.run(3s);
  fleet.kill(allocator_id(2));
  EXPECT_EQ(lapses_in(fleet, 10s), 0);
}

TEST(LongRun, AReplicaWhoseClockStoodStillRenewsTheLeaseOfAServerThatRestartedMeanwhile) {
  expect_renewals_by_a_replica_that_slept(3s, true);
}

TEST(LongRun, AReplicaWhoseClockStoodStillForOverAnHourRenewsLeases) {
  expect_renewals_by_a_replica_that_slept(61min, false);
}

// One that took the roll calls for replays would ask for pre-votes without end.
TEST(LongRun, AReplicaFollowsAnOwnerThatItHasNotHeardForOverAnHour) {
  Fleet fleet({.servers = 1});
  const auto messages_in_ten_seconds = [&] {
    const std::uint64_t before = fleet.messages;
    fleet.run(10s);
    return static_cast<double>(fleet.messages - before);
  };
  fleet.run(5s);
  const Ballot ballot = fleet.owner_lease(0).ballot;
  const double usual = messages_in_ten_seconds();
  fleet.cut(allocator_id(2), allocator_id(0));
  fleet.cut(allocator_id(2), allocator_id(1));
  fleet.run(61min);
  fleet.heal();
  fleet.run(5s);
  EXPECT_NEAR(messages_in_ten_seconds(), usual, usual / 50);
  EXPECT_EQ(fleet.owner_lease(0).ballot, ballot);
}

TEST(LongRun, AVersionBoundNeverArrivesYoungerThanItIs) {
  const VersionBound bound{7, Instant{1s}};
  for (const Duration age : {Duration{1s}, Duration{71min}, Duration{72min}, Duration{26h}}) {
    wire::VersionBound sent;
    bound.write(bound.as_of + age, sent);
    const VersionBound read = VersionBound::read(bound.as_of + age, sent);
    EXPECT_LE(read.as_of, bound.as_of);
    EXPECT_EQ(read.version, age <= 71min ? 7 : 0);
  }
}

}  // namespace
}  // namespace tidegate::lease
