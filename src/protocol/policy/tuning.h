#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

// Every number of the core that was chosen. Those that follow from them are in derived.h, or beside their one
// use. None bears on an upper bound: those are in src/protocol/enforce and src/protocol/ledger. An *arrival*
// is a packet or a train, and a *lump* is its typical size.
namespace tidegate::tuning {

// ---- Estimating demand

// Packets that come this soon after another count as one arrival.
inline constexpr Duration kTrainSpan = 300us;
// The longest time over which a rate is averaged. The lump is always averaged over this.
inline constexpr Duration kLongestMemory = 500ms;
// A busy server's usual stalls are shorter than this. So no rate is averaged over less, and packets that were
// held up may run this far beyond their burst.
inline constexpr Duration kUsualStall = 20ms;
// From this many arrivals in `kUsualStall`, noise is measured over blocks of that length, in which jitter
// cancels out.
inline constexpr double kBlockLumps = 8;
// A flow has doubled once it is this many lumps ahead of its rate. False alarms: 1 in 4,000.
inline constexpr double kRiseLumps = 12;
// A flood is believed sooner, once it has run for `kFloodProof` at `kFloodRise` times the old rate.
inline constexpr Duration kFloodProof = 800us;
inline constexpr double kFloodRise = 16;
// A flow has fallen once it is this many lumps behind its rate. False alarms: 1 in 16,000.
inline constexpr double kFallLumps = 7;
// A lump grows by at most this factor in `kUsualStall`, so that one stall is not taken for a train.
inline constexpr double kLumpGrowth = 4;
// Bytes in a full-sized packet. It is the lump until more is known.
inline constexpr double kFullPacket = 1500;

// ---- Reporting demand

// A change counts as real beyond this many standard errors. Safety margins are as wide.
inline constexpr double kErrors = 2.5;
// A smaller relative change of a rate or a slice is not worth a message.
inline constexpr double kFinestChange = 0.02;
// An estimate that may be wrong by more than this part is too rough to say how large its lumps are.
inline constexpr double kRoughEstimate = 0.15;
// A server reports nothing while it uses less than this part of its default slice.
inline constexpr double kDefaultSliceUse = 0.7;
// Servers are told when a packet's chance to pass has changed by this part.
inline constexpr double kFairnessChange = 0.08;

// ---- Sharing a full cap

// The part of a cap that fair packets take. Excess packets fill the rest, and are dropped first.
inline constexpr double kFairPart = 0.9;
// An address's rate is averaged over this time, and it may be so far ahead of its fair rate, or behind.
inline constexpr Duration kAddressSpan = 100ms;
// A steady flow's measured rate stays within this factor. An address is light up to so many times the fair
// rate, and a larger rise may be a pulse.
inline constexpr double kSteadySwing = 1.25;
// An idle address is forgotten after this long. Until then, the pool keeps room for a light one.
inline constexpr Duration kAddressMemory = 4s;
// A server asks for at most this many times the fair packets.
inline constexpr double kAskedTimesFair = 2.5;
// The same limit for a server that has a slice, or a slow owner.
inline constexpr double kSparingTimesFair = 1.4;
// A server with a slice asks beyond that limit this often, in case its advice is stale.
inline constexpr Duration kAskAnyway = 50ms;
// One without a slice does so this often, and forgets that a cap is full after this long without traffic.
inline constexpr Duration kAdviceLife = 1s;
// Each excess packet that a pool grants earns credit to ask for this many more.
inline constexpr double kCreditGain = 2;
// A cap or a pool is full at this load.
inline constexpr double kFullLoad = 0.97;
// A rise of its load is believed after this long. A move counts traffic twice for less than double that time.
inline constexpr Duration kLoadProof = 30ms;
// The round trips that a flow takes to move from the pool to a slice and stop asking.
inline constexpr int kMoveRoundTrips = 4;
// A cap that was full this recently may only have had a stall.
inline constexpr Duration kFullMemory = 400ms;
// A full cap stops being full below this load.
inline constexpr double kNoLongerFull = 0.9;
// A surge is demand on one server that grows by this factor, to this part of a cap that is full already. It
// takes no share that is in use before `kLoadProof`.
inline constexpr double kSurgeRise = 4;
inline constexpr double kSurgeLoad = 0.5;
// A server whose slice is overloaded keeps a rise beyond `kSteadySwing` to itself for this long.
inline constexpr Duration kPulseHold = 40ms;
// A rise that ends within this time was a pulse. Its server goes back to the estimate from before it.
inline constexpr Duration kLongestPulse = 150ms;
// If it was a surge, that server takes no share in use for this long.
inline constexpr Duration kPulseMemory = 1200ms;
// In a pool under this part of its cap, flows with slices leave a buffer for light addresses.
inline constexpr double kModestPool = 0.25;

// ---- Flows between two full caps

// What such a flow passes is judged over this time.
inline constexpr Duration kUseCheck = 100ms;
// At a slice it is judged over this many arrivals, if they take longer.
inline constexpr double kLimitArrivals = 30;
// What it leaves goes to other flows, up to this part of their demand.
inline constexpr double kTakenPart = 0.8;
// While a pool lies idle, such a flow's asks count for less there, down to this part.
inline constexpr double kLeastWeight = 0.05;

// ---- Slices

// A flow is dense from this many arrivals a second. A thinner one's slice idles for 20 ms after a move.
inline constexpr double kDenseArrivals = 600;
// That bar falls in proportion as the round trip grows past `kCheapRoundTrip`, down to this.
inline constexpr double kFewestDenseArrivals = 100;
// A round trip, or a backlog at the owner, up to this length costs a token next to nothing.
inline constexpr Duration kCheapRoundTrip = 5ms;
// A cap is shared for this long after a second server has had traffic. Otherwise it is its one server's.
inline constexpr Duration kSharedMemory = 3s;
// The pool takes this long to measure a flow whose slice has been cut.
inline constexpr Duration kHandOver = 50ms;
// A flow keeps a slice or a lane down to this part of what it needs to get one.
inline constexpr double kStillDense = 0.6;
// On a cap with room, a dense flow's slice exceeds its demand by at most this part.
inline constexpr double kMostHeadroom = 1;
// The margins of thin flows' slices take this part of a cap's room. The rest is for what overflows them.
inline constexpr double kAdvancePart = 2.0 / 3;
// The limits of such a margin, in swings. One packet in twenty overflows the narrowest, and none the widest.
inline constexpr double kFewestSwings = 0.5;
inline constexpr double kMostSwings = 5;
// Dense flows and default slices leave this many times all thin demand.
inline constexpr double kPoolReserve = 1.3;
// The least part of a full cap for all servers that are too far for tokens, and for unsteady demand.
inline constexpr double kFarPart = 0.03;
// The pool's part of a cap whose slices are all that its servers get.
inline constexpr double kLeastPool = 0.0005;
// Such a slice may differ from its plan by this part.
inline constexpr double kAllTolerance = 0.005;
// The part of a full cap that may lie idle while shares in use change hands.
inline constexpr double kChurn = 0.015;
// For this long after a cap turns full, any share may move. The floor is owed from 1 s.
inline constexpr Duration kSettledAfter = 650ms;
// A flow that ends within this many round trips loses more to a slice's move than to tokens.
inline constexpr int kStayRoundTrips = 40;
// Once this part of a cap's demand has moved on so soon, young flows use the pool.
inline constexpr double kHoppingPart = 0.5;
// The default slices return once the load has been below this for this long.
inline constexpr double kQuietLoad = 0.15;
inline constexpr Duration kQuietTime = 10s;
// A cap's plans are at least this far apart for each server with a claim.
inline constexpr Duration kPlanTimePerServer = 20us;
// A cap is planned at least this often while its pool is asked.
inline constexpr Duration kLongestPlanGap = 100ms;

// ---- Bursts and queues

// The largest buffer, in lumps. It passes random arrivals at 90% of a share.
inline constexpr double kMostLumps = 24;
// The smallest buffer, in lumps.
inline constexpr double kFewestLumps = 4;
// Between the two, the buffer is this many lumps divided by the part by which the share is overloaded.
inline constexpr double kOverloadLumps = 3;
// A slice allows this much more burst, for packets that are read late. No lane is shallower.
inline constexpr Duration kSliceBurst = 2ms;
// Asks, and the packets of a busy server, come in batches up to this far apart. A pool allows so much more
// burst, and a lane with room is at least so deep.
inline constexpr Duration kBatchSpan = 6ms;
// Lumps over this part of a second's cap are queued, since a burst leaves a hole a second later.
inline constexpr double kLumpy = 0.003;
// This many bytes may wait at a cap that looks full but may not be.
inline constexpr double kLongestBurstBytes = 300'000;
// The part of a second that may be lost by spreading large lumps too little.
inline constexpr double kSpreadLoss = 0.03;
// The part of a share that pays back a burst gradually, before the meter would at once.
inline constexpr double kRepayment = 0.02;
// A hole of `kHarmlessHole` seconds does no harm. A pool queues through one that is `kBridgedHole` times as
// long.
inline constexpr double kHarmlessHole = 0.04;
inline constexpr double kBridgedHole = 1.5;
// Lumps that are queued may wait this long. Those that come at random times get a longer queue: all of it
// once their randomness, times this margin, is 1.
inline constexpr Duration kShortQueue = 18ms;
inline constexpr double kRandomMargin = 2;
// The longest debt without a lease. It lets a thin even share pay for 9,000 bytes.
inline constexpr Duration kLongestHeadlessDebt = 800ms;
// The queue at a slice: the time that the whole cap takes for these bytes, or this time if it is longer.
inline constexpr double kSliceQueueBytes = 120'000;
inline constexpr Duration kShortestSliceQueue = 3ms;
// The queue for TCP at a full cap. While it is full, the traffic counts as this part more demand.
inline constexpr Duration kTcpQueue = 20ms;
inline constexpr double kTcpPressure = 0.3;
// How long smooth traffic may wait at a pool, on top of its round trip.
inline constexpr Duration kPoolQueue = 2ms;
// Lumps of buffer that are kept for fair packets, or a quarter of a short queue if that is more.
inline constexpr double kFairLumps = 1.5;
// Packets of light addresses may wait this much longer, and those that overtake trains may run so far ahead.
// They are too few to delay others.
inline constexpr Duration kLightQueue = 15ms;
// A packet that is found this long after the end of its hold is dropped.
inline constexpr Duration kTimerSlack = 10ms;
// A packet that is read this soon after a stall lay unread through it.
inline constexpr Duration kBacklogTime = 2ms;
// Packets may lie behind those that came during a stall for up to this long.
inline constexpr Duration kLongestBacklogTime = 500ms;
// Trains over this part of a second's cap count as huge, unless `kShortQueue` bridges their pauses. The
// promise says 2.5%, and estimates err.
inline constexpr double kHugeLump = 0.03;
// A waiting packet is looked at again after `kShortestRetry`, or its age divided by `kRetriesPerAge` if that
// is longer.
inline constexpr Duration kShortestRetry = 1ms;
inline constexpr int kRetriesPerAge = 4;
// The most that one server holds.
inline constexpr std::size_t kMostHeldBytes = std::size_t{30} << 20;

// ---- Shares without a pool

// A share, or a control thread, counts as overloaded for this long, since its load dips for less.
inline constexpr Duration kOverloadMemory = 2s;
// Its burst, in lumps. Two packets that leave together would be missed together a second later.
inline constexpr double kPacedLumps = 0.85;
// A packet that it drops is replaced within the time of this many lumps.
inline constexpr double kRefillLumps = 2;

// ---- Lanes, in which workers serve themselves

// The smallest bucket of a slice with room. Thinner slices need the Policer's queue.
inline constexpr double kSmallestLaneBytes = 64'000;
// A lane that has been taken back stays closed for this long, and one that is too deep stays open.
inline constexpr Duration kLaneRest = 100ms;
// From this many packets a second, a flow on a full cap needs no queue.
inline constexpr double kDensePackets = 25'000;
// The control thread easily carries fewer packets a second than this. TCP on a slice that could carry more
// full packets waits at its workers instead.
inline constexpr double kCheapPackets = 100'000;
// A flow with more packets a second keeps its lane whatever happens.
inline constexpr double kFloodPackets = 2'000'000;
// The most depth of a dense flow's lane on a full cap, which loses that depth from each second.
inline constexpr Duration kDeepestFullLane = 4ms;
// Such a lane must hold three jumbo packets.
inline constexpr double kFullLaneBytes = 27'000;
// It is too shallow if it lies idle for `kHarmlessHole` of a `kDepthCheck`, `kMostStalls` times a second.
inline constexpr Duration kDepthCheck = 50ms;
inline constexpr double kMostStalls = 1.5;
// For this long after a lane was too shallow, its cap has none, or a deeper one.
inline constexpr Duration kStallMemory = 5s;
// A draw of credit is at most the bucket divided by this, and by the number of workers if they report demand.
inline constexpr double kCreditParts = 8;
// The most credit that a worker usually draws at once.
inline constexpr double kDrawBytes = 65'536;

// ---- Tokens

// One ask covers at most this part of a second's cap.
inline constexpr double kLongestRun = 0.001;
// A lumpy train is covered by this many asks, if that is fewer.
inline constexpr double kRunsPerTrain = 4;
// A packet that has waited this many answer times for a token gives up its time at slices.
inline constexpr int kOverdueAnswers = 4;
// A token lives this much longer than a slow round trip. Only a lost one costs the cap that time.
inline constexpr Duration kTokenLife = 30ms;
// A server is too far for tokens if its usual round trip is longer than this, or its slow one twice as long.
// A token costs the cap its round trip, out of each second.
inline constexpr Duration kFarRoundTrip = 70ms;
// A silence of this length counts against a server. One that is watched is asked for a sign of life after as
// long.
inline constexpr Duration kSilence = 60ms;
// After one of twice that length, it gets no slices for this long.
inline constexpr Duration kShakyTime = 1500ms;
// It flaps if it has two within this time, and counts as flapping for as long again.
inline constexpr Duration kFlapMemory = 3s;

// ---- The window on asks

// A region's most asks on their way to one of the owners' threads, beyond those that it has lately taken.
inline constexpr double kOpenAsks = 1024;
// A path with this round trip doubles that.
inline constexpr Duration kUsualBacklog = 10ms;
// What a frame costs the owner, in asks.
inline constexpr std::size_t kAsksForFrame = 8;
// A server sends this many frames in the time of the backlog.
inline constexpr int kFramesPerBacklog = 2;
// One ask of a group that is behind covers at most this part of a second's cap.
inline constexpr double kLongestLateRun = 0.0025;
// Such a group loses the packets that have waited this long for an ask.
inline constexpr Duration kLongestAskWait = 80ms;

// ---- The session

// The gap between a server's frames, for each server of the region. An owner then gets 30,000 a second.
inline constexpr Duration kFrameGapPerServer = 35us;
// The least gap between frames, and so between a cap's plans.
inline constexpr Duration kShortestFrameGap = 500us;
// The most frames of news in one round trip, so that an owner that falls behind gets fewer.
inline constexpr int kFramesPerRoundTrip = 8;
// A sender keeps its news while this many frames are unacknowledged.
inline constexpr std::size_t kMostFramesInFlight = 24;
// An acknowledgement waits this long for a frame to ride on.
inline constexpr Duration kAcknowledgementDelay = 8ms;
// Frames are sent in copies for this long after a loss.
inline constexpr Duration kLossMemory = 5s;
// The chance that is allowed of losing every copy: once in some minutes.
inline constexpr double kStallChance = 2e-5;
// The same on a short path, where a repeat comes soon.
inline constexpr double kBriefStallChance = 0.005;
// This many copies do for a path that loses 5%.
inline constexpr std::uint32_t kMostCopies = 4;
// Loss is averaged over this many datagrams, to about one point.
inline constexpr double kLossDatagrams = 256;
// A server gets no slices if its path loses this part.
inline constexpr double kFailingLoss = 0.12;
// A server without a session asks for one this often.
inline constexpr Duration kKnockGap = 10ms;

// ---- The owner's backlog

// This many frames in a row must show a backlog.
inline constexpr int kBacklogFrames = 8;
// It is forgotten over this many times its length. A delay that lasts so long belongs to the path.
inline constexpr int kBacklogFade = 10;
// Changes of a cap's advice are at least this many backlogs apart.
inline constexpr int kAdviceGapBacklogs = 20;

// How much longer anything may wait for its frame in a large region. If acknowledgements did not, each would
// carry asks and draw an answer, and the frame gap would bound nothing.
[[nodiscard]] constexpr Duration leeway(Duration frame_gap) {
  return std::max<Duration>(0s, frame_gap - kAcknowledgementDelay);
}

}  // namespace tidegate::tuning
