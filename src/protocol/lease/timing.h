#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "lease/terms.h"

namespace tidegate::lease {

// A server that is leased, vouched for and in touch with an owner leaves out every other heartbeat. So does
// any server of a large roster, and one whose answers are slow. See lease/server/heartbeat_pacer.h.
inline constexpr Duration kHeartbeatGap = kLeaseLength / 8;

// With less than kLowLease left, a server repeats its heartbeats every kHurriedGap. That makes nine tries
// before its echo goes stale, where the plain rate would make two. A large roster allows fewer.
inline constexpr Duration kLowLease = kLeaseLength - 3 * kHeartbeatGap;
inline constexpr Duration kHurriedGap = kLeaseLength / 20;

// A short lease lasts half as long again as the server has lately had to wait for a renewal, from this to L.
// On a quick path, this outlasts one lost heartbeat.
inline constexpr Duration kShortestLease = 170ms;

// A heartbeat counts only if it echoes a stamp younger than this, so a server that sends but cannot hear
// falls silent, and a replayed heartbeat is worthless.
inline constexpr Duration kEchoLife = kLeaseLength * 3 / 4;

// How long after its last word a peer still passes for reachable. It decides routes, never safety.
inline constexpr Duration kLately = 3 * kHeartbeatGap + kHurriedGap;

// What a server asks of its paths to a majority before it renews; see LeaseRenewer::judge_path().
inline constexpr Duration kMaxRoundTrip = kLeaseLength * 3 / 8;
inline constexpr Duration kBriefLease = 5 * kLeaseLength;

// On a lossy path, a server gives up this soon unless it has a lease and has greeted the owner.
inline constexpr Duration kMaxAdrift = 2 * kHeartbeatGap;

// An owner does its work well over round trips up to this.
inline constexpr Duration kQuickRoundTrip = 50ms;

// A change of owner stops the pools for about four round trips. Up to this one that leaves the floor well
// alone, so shards may move just to even out the load.
inline constexpr Duration kCloseRoundTrip = 10ms;

// A server renews only while its configuration is no further behind than this...
inline constexpr Duration kMaxConfigLag = 1s;
// ...and it has had a way to an owner within this time, which outlasts a takeover.
inline constexpr Duration kMaxOwnerless = 600ms;

// A server pledges from this long after its lease has ended, which leaves half the grace to gather pledges.
inline constexpr Duration kPledgeDelay = kGraceLength / 2;
inline constexpr Duration kPledgeLength = 400ms;
inline constexpr Duration kPledgeGap = kPledgeLength / 8;

// A packet must be paid for while the pledges last, so a server whose even share is thin may ask for longer
// ones. Nobody vouches meanwhile, and full service is owed from one second after the allocators' return.
inline constexpr Duration kLongestPledge = 900ms;

// A server's earlier process may have vouched, pledged, and used up a second's worth of its slices.
inline constexpr Duration kServerStartWait =
    at_least(std::max<Duration>({1s, kLeaseLength + kPledgeDelay, kLongestPledge}));

inline constexpr Duration kOwnerLeaseLength = 300ms;
inline constexpr Duration kRollCallGap = 20ms;
inline constexpr Duration kPresenceGap = 200ms;

// A replica gives up on an owner that has been out of touch for twice the longest gap that it has seen
// lately, within these limits. The least outlasts two lost roll calls and a third that is 15 ms late. The
// pools stand still meanwhile, so it does not wait for the moment when a fourth would be due.
inline constexpr Duration kLeastPatience = 3 * kRollCallGap + 15ms;
inline constexpr Duration kMostPatience = 12 * kRollCallGap;

// A server grades its path to each replica by the answers to this many heartbeats.
inline constexpr std::uint32_t kJudgedBeats = 8;

// A replica's earlier process may have promised a ballot, so it stays out until any older owner lease has
// lapsed. Among three, the proposer refuses the older ballot from the start, so that takes one owner lease's
// length. Among more, the promises of one majority may themselves lie an owner lease's length apart.
[[nodiscard]] constexpr Duration replica_start_wait(std::size_t replicas) {
  return at_least(replicas <= 3 ? kOwnerLeaseLength : 2 * kOwnerLeaseLength);
}

// For a replica that cannot yet be sure how many there are.
inline constexpr Duration kLongestStartWait = replica_start_wait(SIZE_MAX);

// By this long after a configuration is saved, no lease or grace rests on an older one.
inline constexpr Duration kSettleTime =
    at_least(std::max<Duration>(2s, kMaxConfigLag + kLeaseLength + kGraceLength));

// A span as it travels: rounded down, never negative, and at most 71 minutes.
[[nodiscard]] constexpr std::uint32_t to_wire(Duration span) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(to_micros(span), 0, UINT32_MAX));
}

// A replica reminds a server of the time from when its heartbeat is overdue: every kReminderGap for a lease's
// length, and then in one round of kRoundsPerLateReminder.
inline constexpr Duration kReminderGap = 20ms;
inline constexpr Duration kRemindAfter = 2 * kHeartbeatGap + kReminderGap;
inline constexpr unsigned kRoundsPerLateReminder = 3;
static_assert(kRemindAfter + 2 * kReminderGap <= kRemindedWithin && kRemindedWithin < kShortestLease,
              "a server must hear that its clock has stood still before anything that it holds is reused");

// A reminder tells of vouches or pledges only if they hold for so much longer, and so still do when it
// arrives.
inline constexpr Duration kReminderMargin = kMaxRoundTrip;

// Whether this node's clock has stood still, as a paused virtual machine's does: a peer has measured
// `their_us` of a span that lasted only `own` here. Drift cannot explain that, and delays only hide it.
[[nodiscard]] constexpr bool shows_stopped_clock(Duration own, std::uint32_t their_us) {
  constexpr Duration kHarmlessStop = 5ms;
  return at_most(micros(their_us)) > own + kHarmlessStop;
}

// When a peer's "for this long" surely still holds, if it spoke no earlier than `asked`.
[[nodiscard]] constexpr Instant holds_until(Instant asked, std::uint32_t span_us) {
  return span_us == 0 ? kLongAgo : asked + at_most(micros(span_us));
}

}  // namespace tidegate::lease
