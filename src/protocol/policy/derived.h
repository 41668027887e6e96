#pragma once

#include "enforce/bucket.h"
#include "policy/tuning.h"

// The numbers that follow from the promises, or from those of tuning.h, and have several users.
namespace tidegate::tuning {

// ---- From the promised holds

inline constexpr Duration kPromisedHold = 300ms;
inline constexpr Duration kPromisedHugeHold = 1s;

// The longest hold of a packet. Its timer may be late, and so may the thread that sends it.
inline constexpr Duration kLongestHold = kPromisedHold - 2 * kTimerSlack;
// A pool's longest queue, unless its trains are huge. It leaves room for a stall each of the server and the
// owner. So a burst has ended after this long.
inline constexpr Duration kLongestQueue = kLongestHold - 2 * kUsualStall;
// Under huge trains, one limit serves as both the hold and the pool's queue.
inline constexpr Duration kLongestHugeHold = kPromisedHugeHold - 2 * kUsualStall;

// ---- From the promised floor

inline constexpr double kFloor = 0.9;

// The part of a share that may be lost without missing the floor. A thin share leaves no larger hole, beyond
// one packet. A larger slice or pool of a full cap is watched, in case it lies idle.
inline constexpr double kFloorMargin = 1 - kFloor - kAllTolerance;
// A pool's longest burst. Its hole may take half of what the floor leaves.
inline constexpr Duration kLongestBurst = (1s - from_seconds(kFloor)) / 2;

// ---- From other numbers

// The longest that a packet or a burst may take to pay for, whether a meter or a bucket has the debt. A share
// cannot move meanwhile.
inline constexpr Duration kLongestDebt = kDeepestSlowBucket;
// A node counts as not answering once it is later than a usual stall explains.
inline constexpr Duration kOverdue = kUsualStall;
// A packet that would wait longer at a slice might as well wait for a token.
inline constexpr Duration kLongestSliceQueue = kCheapRoundTrip;
// The slice of a flow between two full caps is so many times what the other lets through, and so just full.
inline constexpr double kLimitRoom = 1 / kFullLoad;
// Workers report demand so far apart that each report is an arrival of its own, even if it is a little early.
inline constexpr Duration kLaneReport = kTrainSpan * 7 / 6;

}  // namespace tidegate::tuning
