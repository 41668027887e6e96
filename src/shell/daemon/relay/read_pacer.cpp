#include "daemon/relay/read_pacer.h"

#include <algorithm>

#include "policy/tuning.h"

namespace tidegate {
namespace {

constexpr Duration kReviewSpan = 10ms;
constexpr std::int64_t kReviewPackets = 256;  // So that a flood does not wait for the span to end.

// A read of more would save little. It grows with the gap.
constexpr std::int64_t kPacketsWorthWaking = 16;

constexpr Duration kTimerSlack = 50us;  // Linux lets any sleep run this long over.
constexpr int kGapPerWait = 10;
constexpr int kSamplesAveraged = 16;

// An idle core of a virtual machine may take this long to wake.
constexpr Duration kHarmlessOversleep = 150us;
constexpr int kRestPerWait = 40;

// A rest gathers no more packets than the smallest buffer of a share takes. More would look like a train, and
// wait in a queue.
constexpr double kMostPacketsPerRest = tuning::kFewestLumps;

// A large region's tokens and timeouts allow for a frame gap anyway, so its sparse servers may rest up to so
// many times as long.
constexpr int kMostStretch = 3;

// A rest that is mostly followed by nothing to do adds a wake-up.
constexpr int kMostRestsPerPacket = 3;

// A machine is full if the mean wait for a core is longer than this. A rest then takes so many times the
// excess, but gathers only so many packets: beside more, a wake-up costs little. See journal/no-cliff.md.
constexpr Duration kFullMachinesWait = 1ms;
constexpr int kRestPerExcessWait = 4;
constexpr double kMostPacketsPerRestWhenFull = 32;

}  // namespace

void ReadPacer::note_read(Instant now, std::size_t packets) {
  last_read_ = now;
  packets_ += static_cast<std::int64_t>(packets);
  ++reads_;
  fruitful_reads_ += packets > 0 ? 1 : 0;
  if (packets > 0) {
    spacing_ += (now - std::max(last_packet_, now - 1s) - spacing_) / kSamplesAveraged;
    packets_per_read_ += (static_cast<double>(packets) - packets_per_read_) / kSamplesAveraged;
    last_packet_ = now;
  }
  if (now < reviewed_at_ + kReviewSpan && packets_ < kReviewPackets) return;
  if (reviewed_at_ != kLongAgo) review(now - reviewed_at_);
  reviewed_at_ = now;
  packets_ = reads_ = fruitful_reads_ = 0;
}

// One long stall says little about the next wake-up.
void ReadPacer::note_oversleep(Duration by) {
  oversleep_ += (std::min(by, kLongestGap) - oversleep_) / kSamplesAveraged;
  long_oversleep_ += (std::min(by, kLongestRestWhenFull) - long_oversleep_) / kSamplesAveraged;
}

Instant ReadPacer::rest_until(Instant woke, Duration frame_gap) const {
  const Duration when_full = std::min({kRestPerExcessWait * (long_oversleep_ - kFullMachinesWait),
                                       kLongestRestWhenFull, time_for(kMostPacketsPerRestWhenFull)});
  const Duration rest = std::max(when_full, sparse_rest(woke, frame_gap));
  return rest > 2 * kUsualGap ? woke + rest : kLongAgo;
}

Duration ReadPacer::time_for(double packets) const {
  return from_seconds(to_seconds(spacing_) * packets / packets_per_read_);
}

Duration ReadPacer::sparse_rest(Instant woke, Duration frame_gap) const {
  const auto stretch = std::clamp<Duration::rep>(frame_gap / kLongestRest, 1, kMostStretch);
  const Duration few_packets = time_for(kMostPacketsPerRest);
  const Duration rest =
      std::min({kRestPerWait * (oversleep_ - kHarmlessOversleep), stretch * kLongestRest,
                few_packets + (stretch - 1) * std::max<Duration>(0s, few_packets - kLongestGap)});
  const Duration sparse = kMostRestsPerPacket * rest;
  return spacing_ < sparse && woke < last_packet_ + sparse ? rest : 0s;
}

// Pacing begins once it would save wake-ups, and ends once most of its reads find nothing. Reads count rather
// than packets, because a train wakes a server only once.
void ReadPacer::review(Duration span) {
  const Duration gap = std::clamp(kGapPerWait * (oversleep_ - kTimerSlack), kUsualGap, kLongestGap);
  const bool busy = paced() ? 2 * fruitful_reads_ > reads_ : fruitful_reads_ * gap > span;
  const std::int64_t worth_waking = kPacketsWorthWaking * gap / kUsualGap;
  gap_ = busy ? std::min(gap, span * worth_waking / packets_) : 0s;
}

}  // namespace tidegate
