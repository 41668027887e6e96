#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

// Every number of the core that was chosen rather than derived. None of them bears on an upper bound: those
// are in src/protocol/enforce and src/protocol/ledger. An *arrival* is a packet or a train, and a *lump* is
// its typical size.
namespace tidegate::tuning {

// ---- Estimating demand

inline constexpr Duration kTrainSpan = 300us;  // Packets that come this soon after another are one arrival.
inline constexpr Duration kLongestMemory = 500ms;  // Of a rate, and always of the lump.
inline constexpr Duration kShortestMemory = 20ms;  // Of a dense flow's rate: longer than a server's stalls.
inline constexpr double kMemoryArrivals = 1000;    // Between those; it leaves an error of about 2%.
inline constexpr Duration kScatterBlock = 16ms;    // Jitter cancels out within this time...
inline constexpr double kBlockLumps = 8;           // ...if it holds so many arrivals.
inline constexpr double kRiseLumps = 12;  // Bytes ahead of the rate that prove it has doubled: 1 in 4,000.
inline constexpr Duration kFloodProof =
    800us;                                // It is proved sooner by a flood that lasts longer than a train,
inline constexpr double kFloodRise = 16;  // at so many times the rate.
inline constexpr double kFallLumps = 7;   // Bytes behind it that prove it has gone: 1 in 16,000.
inline constexpr double kSlowerLumps =
    3;  // So many among them, and a last gap under so many, show it goes on.
inline constexpr double kLumpGrowth = 4;           // A lump grows at most so many times...
inline constexpr Duration kLumpGrowthTime = 25ms;  // ...in this time, so that one stall is not a train.
inline constexpr double kFullPacket = 1500;        // Bytes. The lump until more is known.
inline constexpr std::size_t kTopMembers = 4;      // Busy addresses that a cap tells apart.

// ---- Reporting it

inline constexpr double kErrors = 2.5;           // Standard errors that make a change real, or a margin.
inline constexpr double kFinestChange = 0.02;    // Of a rate or a slice: less is not worth a message.
inline constexpr double kMemberChange = 0.15;    // Of a server's demand, moved between addresses.
inline constexpr double kDefaultSliceUse = 0.7;  // A server is silent about less of its default slice.
inline constexpr double kFairnessChange = 0.08;  // Of a chance to pass, before servers are told.

// ---- Sharing a full cap

inline constexpr double kFairPart = 0.9;  // Of the cap, in fair packets. Excess ones fill it, and drop first.
inline constexpr double kDwarfed = 2;     // Beside an address that sends so many times as much,
inline constexpr double kSwing = 5.0 / 3;  // one may have so many times its rate.
inline constexpr double kAskedTimesFair =
    2.5;  // No more packets than so many times the fair ones are asked for,
inline constexpr double kSparingTimesFair = 1.4;  // or this where asks are dear or little needed,
inline constexpr Duration kAskAnyway = 50ms;      // except this often, in case the figure is stale.
inline constexpr int kAnswersPerProbe =
    10;  // A slice stands still behind such an ask, so it waits for so many too.
inline constexpr Duration kThinAskGap = 5ms;  // This often without a slice: a thin flow is no flood.
inline constexpr double kCreditGain = 2;      // Asks beyond those, for each excess packet that a pool takes,
inline constexpr double kMostCreditPackets = 8;   // up to so many at once,
inline constexpr Duration kLongestCredit = 10ms;  // or so much of the cap.
inline constexpr Duration kAdviceLife = 1s;       // Of silence, after which the figure is forgotten.
inline constexpr double kFullLoad = 0.97;         // Of the cap, offered...
inline constexpr Duration kFullProof = 30ms;      // ...for longer than a move counts traffic twice.
inline constexpr double kRoughLoad = 1.3;         // Below this, the asks must bear the reports out.
inline constexpr int kMoveRoundTrips = 4;         // From the pool to a slice, until its server stops asking.
inline constexpr Duration kFullMemory = 400ms;    // A cap that was full so lately may only have had a stall.
inline constexpr double kNoLongerFull = 0.9;      // Of the cap, offered.
inline constexpr double kSurgeRise = 4;           // Demand that grows so many times...
inline constexpr double kSurgeLoad = 0.5;         // ...to this part of a cap that is full already...
inline constexpr Duration kSurgeProof =
    30ms;  // ...may be a pulse for so long, and takes no share that is in use.
inline constexpr double kPulseRise =
    1.25;  // A server whose slice is overloaded keeps such a rise to itself...
inline constexpr Duration kPulseHold = 40ms;      // ...for this long.
inline constexpr Duration kPulseWatch = 250ms;    // It remembers the flow beneath any rise for this long.
inline constexpr Duration kLongestPulse = 150ms;  // If a surge falls again within this time,
inline constexpr Duration kPulseMemory = 1200ms;  // that server takes none for this long.
inline constexpr Duration kLightMemory =
    3s;  // For so long after a light address has asked, the pool keeps...
inline constexpr double kLightRate =
    24'000;  // ...these bytes a second for it, which lends a few full packets at once.
inline constexpr double kSmallPool = 0.05;   // Of the cap. A smaller pool is then for light addresses alone.
inline constexpr double kModestPool = 0.25;  // In one under this, flows with slices leave them...
inline constexpr std::uint32_t kLightBytes = 6000;  // ...these bytes of each second.

// ---- Flows between two full caps

inline constexpr Duration kUseCheck = 100ms;            // What they pass is judged over this time,
inline constexpr double kLimitArrivals = 30;            // or at a slice over so many arrivals,
inline constexpr Duration kLongestLimitMemory = 300ms;  // up to this.
inline constexpr double kLimitRoom = 1.03;              // Times that, for their slice.
inline constexpr double kTakenPart = 0.8;        // Of its demand. No flow gets more of what they leave.
inline constexpr double kWellUsed = 0.95;        // Of a pool. Below this, their asks count for less,
inline constexpr double kIdleGain = 0.7;         // by this part of what lay idle,
inline constexpr double kLeastWeight = 0.05;     // down to this.
inline constexpr double kBusyRegain = 1.01;      // Otherwise they grow back so many times with each check,
inline constexpr double kUnjudgedRegain = 1.05;  // or so many where the pool need not be busy.

// ---- Slices

inline constexpr double kDenseArrivals = 600;  // A second. With fewer, a slice idles for 20 ms after a move.
inline constexpr double kFewestDenseArrivals = 100;  // The bar falls as tokens get dearer, to this,
inline constexpr Duration kCheapRoundTrip = 5ms;     // in proportion to the round trip beyond this.
inline constexpr Duration kHandOver = 50ms;   // The pool has measured a flow so long after its slice is cut.
inline constexpr double kStillDense = 0.6;    // Of that, to keep a slice.
inline constexpr double kMostHeadroom = 1;    // Times the demand, on a cap with room.
inline constexpr double kThinSlice = 3;       // Times a thin flow's demand, on a cap with room for that.
inline constexpr double kPoolReserve = 1.3;   // Times all thin demand, which may move faster than its slices.
inline constexpr double kFarPart = 0.03;      // Of a full cap, for all servers that are too far for tokens.
inline constexpr double kLeastPool = 0.0005;  // Of a cap whose slices are all that its servers get.
inline constexpr double kAllTolerance = 0.005;   // By which such a slice may miss its plan.
inline constexpr double kSparedStretch = 1.015;  // Times the demand, for such a slice of a light address.
inline constexpr double kChurn = 0.015;  // Of a full cap, that may lie idle while shares in use change hands.
inline constexpr Duration kSettlesAfter = 200ms;  // Any may move once a cap has been full for so long,
inline constexpr Duration kSettledAfter = 650ms;  // until this. The floor is owed from 1 s.
inline constexpr int kStayRoundTrips =
    40;  // A flow that ends sooner loses more to a slice's move than to tokens.
inline constexpr double kHoppingPart = 0.5;  // Of a cap's demand. Once so much has, young flows use the pool.
inline constexpr double kChurnLoad = 0.5;    // Of a cap with room, above which that holds too.
inline constexpr double kQuietLoad = 0.15;   // Of the cap. Below it...
inline constexpr Duration kQuietTime = 10s;  // ...for this long, the default slices return.
inline constexpr Duration kPlanTimePerServer = 20us;  // A cap is planned no more often than this allows...
inline constexpr Duration kShortestPlanGap = 500us;   // ...or this...
inline constexpr Duration kLongestPlanGap = 100ms;    // ...and at least this often while its pool is asked.

// ---- Bursts and queues

inline constexpr double kMostLumps = 24;      // Of buffer. They pass random arrivals at 90% of a share.
inline constexpr double kFewestLumps = 4;     // A share that is offered more needs fewer to stay busy:
inline constexpr double kOverloadLumps = 3;   // this many, over the part by which it is overloaded.
inline constexpr Duration kSliceBurst = 2ms;  // More, for late reads.
inline constexpr Duration kPoolBurst = 6ms;   // More, as asks come in batches.
inline constexpr double kLumpy = 0.003;       // Of a second's cap. Larger lumps queue: a burst leaves a hole.
inline constexpr Duration kLongestBurst = 50ms;        // Of a pool. Its hole must not cost the floor.
inline constexpr double kLongestBurstBytes = 300'000;  // Wait at a cap that may not be full after all.
inline constexpr Duration kLongestCatchUp = 20ms;  // Beyond the burst. It returns as a hole a second later.
inline constexpr double kSpreadLoss = 0.03;        // Of a second, to spreading large lumps too little.
inline constexpr double kRepayment = 0.02;  // Of a share, to pay back a burst before the guard does at once.
inline constexpr double kHarmlessHole = 0.04;            // Of a second. A pool queues through one...
inline constexpr double kBridgedHole = 1.5;              // ...that is so many times as long.
inline constexpr Duration kHoleAge = 300ms;              // A burst has ended by then.
inline constexpr Duration kLongestQueue = 240ms;         // For lumps that are not huge.
inline constexpr Duration kLongestDebt = 250ms;          // A share cannot move while it is in debt.
inline constexpr Duration kLongestHeadlessDebt = 800ms;  // 9,000 bytes of a thin even share.
inline constexpr double kSliceQueueBytes = 120'000;      // At the cap's rate. TCP needs some queue...
inline constexpr Duration kShortestSliceQueue = 3ms;     // ...of at least this...
inline constexpr Duration kLongestSliceQueue = 5ms;      // ...and at most this.
inline constexpr Duration kPoolQueue = 2ms;              // For smooth traffic, on top of its round trip.
inline constexpr double kFairLumps = 1.5;  // Kept for fair packets, or a quarter of a short queue if more.
inline constexpr Duration kLightQueue = 15ms;    // More, for light addresses: few enough to delay nobody.
inline constexpr Duration kPriorityLead = 15ms;  // Of a packet that passes trains: more than a run of theirs.
inline constexpr Duration kLongestHold = 280ms;  // The promise is 300 ms; the rest is for late timers.
inline constexpr Duration kTimerSlack = 10ms;    // A packet that is found this much later is not sent.
inline constexpr Duration kBacklogTime = 2ms;    // A packet read so soon after a stall lay unread through it.
inline constexpr Duration kLongestBacklogTime = 500ms;  // Later ones may have lain behind those.
inline constexpr Duration kLongestUnread = 150ms;       // Either time comes off their holds, up to this.
inline constexpr Duration kLongestHugeHold = 960ms;     // Likewise 1 s, for huge trains.
inline constexpr double kHugeLump = 0.03;     // Of a second's cap. Trains over 2.5% are huge; estimates err.
inline constexpr Duration kHugePause = 20ms;  // Unless the excess brings one as often as this.
inline constexpr Duration kShortestRetry = 1ms;  // A waiting packet is looked at again after this...
inline constexpr int kRetriesPerAge = 4;         // ...or a quarter of its age.
inline constexpr std::size_t kMostHeldBytes = std::size_t{30} << 20;  // On one server.

// ---- Shares without a pool

inline constexpr Duration kOverloadMemory = 2s;  // A thin flow's measured rate dips for less than this.
inline constexpr double kPacedLumps = 0.85;  // Of burst. Two packets that leave together are missed together.
inline constexpr double kRefillLumps = 2;    // What is dropped there is replaced within so many lumps' time.
inline constexpr double kLargestHole = 0.095;  // Of a second, beyond one packet. Such a share owes 90%.

// ---- Lanes, in which workers serve themselves

inline constexpr double kSmallestLaneBytes =
    64'000;  // Of a deep bucket. Thinner slices need the Policer's queue.
inline constexpr double kRoomyLaneBytes = 512'000;     // It need be no deeper than this...
inline constexpr Duration kShallowestRoomyLane = 6ms;  // ...and this, which is for a worker's stalls.
inline constexpr double kLaneLumps = 8;                // It must also have room for so many.
inline constexpr double kLaneLoad = 0.93;           // Of a slice, offered, below which it gets a deep bucket.
inline constexpr double kWatchedLoad = 0.4;         // Of a default slice, above which workers report demand.
inline constexpr Duration kLaneRest = 100ms;        // After a deep bucket has been taken back.
inline constexpr double kDensePackets = 25'000;     // A second. A full cap's denser flows need no queue.
inline constexpr double kCheapPackets = 100'000;    // A second. The control thread easily carries fewer.
inline constexpr double kFloodPackets = 2'000'000;  // A second. Denser ones keep their lane whatever happens.
inline constexpr Duration kPressTime =
    2s;  // Dense flows do too, for this long after the control thread has lagged.
inline constexpr Duration kShallowestLane = 2ms;  // A full cap loses its lanes' depth from each second.
inline constexpr Duration kDeepestFullLane = 4ms;
// Three jumbo packets, which such a lane must hold.
inline constexpr double kFullLaneBytes = 27'000;
inline constexpr Duration kDepthCheck = 50ms;  // Such a lane is too shallow if, in this time...
inline constexpr double kMostIdle = 0.04;      // ...it loses this part by lying idle...
inline constexpr double kMostStalls = 1.5;     // ...so often in a second.
inline constexpr Duration kShallowingGap =
    300ms;                                      // One that is deeper than it need be is kept for this long.
inline constexpr Duration kStallMemory = 5s;    // For so long it then has none, or a deeper one.
inline constexpr int kExcessEighths = 4;        // Of such a bucket, that excess packets may fill...
inline constexpr int kFairEighths = 6;          // ...and fair ones.
inline constexpr double kCreditParts = 8;       // All idle credit is at most one such part of a bucket.
inline constexpr double kQuietCreditParts = 2;  // If it is not watched, each worker's is, and all of it this.
inline constexpr double kDrawBytes = 65'536;    // A worker draws this much at once...
inline constexpr Duration kLaneReport = 350us;  // ...but no more demand than this, if it is watched...
inline constexpr Duration kLongestDraw = 80us;  // ...and at least this much.

// ---- Tokens

inline constexpr double kLongestRun = 0.0002;  // Of a second's cap, in one ask. So asks follow the cap.
inline constexpr double kRunsPerTrain = 4;     // Or so many for a lumpy train, if that is fewer.
inline constexpr int kOverdueAnswers = 4;  // A packet that waits so long for one gives up its time at slices.
inline constexpr Duration kTokenLife = 30ms;  // Beyond a slow round trip. Only a lost token costs its life.
inline constexpr Duration kFarRoundTrip = 70ms;       // A token costs the cap its round trip, of each second.
inline constexpr Duration kFarSlowRoundTrip = 130ms;  // Or its frames wait for the slowest among them.
inline constexpr Duration kFarTime = 300ms;           // A jittery path looks short now and then.
inline constexpr Duration kShakyTime = 1500ms;        // No slices for a server that was lately silent...
inline constexpr Duration kLongSilence = 120ms;       // ...for this long.
inline constexpr double kWatchedSlice = 0.1;    // Of a full cap. A server with more is asked for an answer...
inline constexpr Duration kWatchGap = 60ms;     // ...once it has been quiet for this long.
inline constexpr Duration kFlapSilence = 60ms;  // A server flaps if it is twice silent for this long...
inline constexpr Duration kFlapMemory = 3s;     // ...within this time, and for this time.

// ---- The brake on asks

inline constexpr double kMostOpenAsks = 262'144;  // Of a region, on their way to an owner with no backlog.
inline constexpr Duration kAskHalving = 4ms;      // Each so much backlog halves them...
inline constexpr double kFewestOpenAsks = 1024;   // ...down to these.
inline constexpr Duration kUsualBacklog = 10ms;   // A path of this length doubles them.
inline constexpr int kBacklogRounds = 6;          // The backlog is averaged over so many round trips,
inline constexpr Duration kLongestBacklogSample = 100ms;  // each of which counts for this at most.
inline constexpr int kBrakeRelease = 25;                  // The average takes so many times as long to fall.
inline constexpr std::size_t kAsksForReport = 3;          // A report counts as so many,
inline constexpr std::size_t kAsksForFrame = 8;           // and their frame as so many more.
inline constexpr int kFramesPerBacklog = 2;  // A server sends so many in the time of the backlog.
inline constexpr double kLongestBrakedRun =
    0.0025;                                        // Of a second's cap, in one ask of a group that is behind.
inline constexpr Duration kLongestAskWait = 80ms;  // Such a group loses the packets that have waited so long.

// ---- The session

inline constexpr Duration kFrameGapPerServer = 35us;  // So a region sends its owner 30,000 frames a second.
inline constexpr Duration kShortestFrameGap = 500us;
inline constexpr int kFramesPerRoundTrip = 8;  // At most, so that an owner that falls behind gets fewer.
inline constexpr std::size_t kMostFramesInFlight = 24;
inline constexpr Duration kAcknowledgementDelay = 8ms;  // Most find a frame to ride on sooner.
inline constexpr Duration kOverdue = 20ms;    // Beyond a slow round trip, a server counts as not answering.
inline constexpr Duration kLossMemory = 5s;   // Frames are sent in copies for this long after a loss.
inline constexpr double kStallChance = 2e-5;  // That all are lost: once in some minutes.
inline constexpr double kBriefStallChance = 0.005;  // On a short path, where a repeat comes soon.
inline constexpr std::uint32_t kMostCopies = 4;     // They do for a path that loses 5%.
inline constexpr double kLossDatagrams = 256;       // Loss is averaged over so many, to about a point.
inline constexpr double kFailingLoss = 0.12;        // A server is shaky if its path loses this part.
inline constexpr Duration kKnockGap = 10ms;

// ---- The owner's backlog

inline constexpr int kBacklogFrames = 8;            // So many in a row must show it.
inline constexpr Duration kHarmlessBacklog = 5ms;   // This much does not count,
inline constexpr Duration kLongestBacklog = 130ms;  // nor so much that no token could come in time.
inline constexpr int kBacklogFade = 10;             // Its peak is forgotten over so many times its length.
inline constexpr Duration kBacklogMemory = 200ms;   // Of its mean.
inline constexpr int kPathGrowth = 20;      // A delay that lasts for so many times its length is the path's.
inline constexpr int kPlanGapBacklogs = 4;  // A cap is planned once in so many times the mean,
inline constexpr int kAdviceGapBacklogs = 40;  // and its chances change once in so many.

// How much longer anything may wait for its frame in a large region. If acknowledgements did not, each would
// carry asks and draw an answer, and the frame gap would bound nothing.
[[nodiscard]] constexpr Duration leeway(Duration frame_gap) {
  return std::max<Duration>(0s, frame_gap - kAcknowledgementDelay);
}

}  // namespace tidegate::tuning
