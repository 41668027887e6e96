#include "policy/demand.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace tidegate {
namespace {

// A rate is averaged over so many arrivals that a change which servers must hear of is real.
constexpr double kMemoryArrivals =
    (tuning::kErrors / tuning::kFairnessChange) * (tuning::kErrors / tuning::kFairnessChange);

// The rates, over the present one, that best tell it from twice and from a quarter as much.
constexpr double kRiseReference = 1 / std::numbers::ln2;
constexpr double kFallReference = 0.75 / (2 * std::numbers::ln2);

// Hardly anything is remembered after it.
constexpr Duration kLongestGap = 4 * tuning::kLongestMemory;

// Close to exp(-x), and never negative.
[[nodiscard]] double fade(double x) { return 1 / (1 + x * (1 + x * (0.5 + x / 6))); }

}  // namespace

void DemandEstimator::add(Instant now, double bytes, bool arrives) {
  if (arrives) {
    close_arrival();
    gap_ = std::min<Duration>(now - std::exchange(arrived_at_, now), kLongestGap);
  }
  arrival_ += bytes;
}

void DemandEstimator::subtract(double rate) {
  rate_ = std::max(0.0, rate_ - rate);
  bytes_ = rate_ * seconds_;
  arrival_ = 0;
  rise_ = fall_ = {};
}

void DemandEstimator::resume(const Demand& earlier) {
  lump_ = earlier.lump;
  train_ = earlier.train;
  peak_ = std::max(train_, tuning::kFullPacket);
  largest_arrival_ = tuning::kLumpGrowth * peak_;
  arrival_ = 0;
  const double seconds = to_seconds(tuning::kLongestMemory) / 4;
  restart({.bytes = earlier.rate * seconds, .seconds = seconds});
  weight_ = bytes_;
  train_weight_ = bytes_ * train_;
}

void DemandEstimator::update(Instant now) {
  if (now < silent_at()) return;
  // Arrivals that have only grown rarer add up to the same proof.
  const Evidence slower{.bytes = fall_.bytes + arrival_, .seconds = fall_.seconds + to_seconds(gap_)};
  const double missed = slower.bytes * to_seconds(now - arrived_at_);
  // It has slowed, not ended, if half of `kFallLumps` came meanwhile, and fewer are missing since the last.
  const double half = tuning::kFallLumps / 2 * lump_;
  const bool goes_on = fall_.level > 0 && slower.bytes >= half && missed < half * slower.seconds;
  restart(goes_on ? slower : Evidence{});
  if (goes_on) gap_ = {};
  arrival_ = 0;
}

Instant DemandEstimator::silent_at() const {
  if (rate_ <= 0) return kNever;
  const double behind = std::max(0.0, fall_.level + kFallReference * rate_ * to_seconds(gap_) - arrival_);
  const double seconds = (threshold(tuning::kFallLumps) - behind) / (kFallReference * rate_);
  return arrived_at_ + from_seconds(std::min(seconds, to_seconds(kLongestGap)));
}

Demand DemandEstimator::demand() const {
  Demand demand{.rate = rate_, .lump = lump_, .train = train_};
  if (rate_ <= 0) return demand;
  demand.scatter = scatter_;
  demand.noise = std::sqrt(lasting_scatter() / (rate_ * memory_seconds()));
  return demand;
}

double DemandEstimator::error() const {
  return bytes_ <= 0 ? 0 : std::sqrt(lasting_scatter() / bytes_) + lump_ / bytes_;
}

// Books the last arrival with the gap before it, so that a stall and its backlog cancel out.
void DemandEstimator::close_arrival() {
  const double bytes = std::exchange(arrival_, 0);
  if (bytes <= 0) return;
  // How long the silence lasted says nothing about the traffic that ends it.
  const double gap = to_seconds(bytes_ > 0 ? gap_ : std::min(gap_, tuning::kLongestMemory / 4));
  const double expected = rate_ * gap;

  const double largest =
      std::max(largest_arrival_, tuning::kLumpGrowth * rate_ * to_seconds(tuning::kTrainSpan));
  const double counted = std::min(bytes, largest);
  const double faded = fade(to_seconds(gap_) / to_seconds(tuning::kLongestMemory));
  const double surprise = std::min(std::abs(bytes - expected), largest);
  weight_ = weight_ * faded + counted;
  lump_ += (counted - lump_) * counted / weight_;
  train_weight_ = train_weight_ * faded * faded + counted * counted;
  train_ += (counted - train_) * counted * counted / train_weight_;
  scatter_ += (surprise * surprise - scatter_ * counted) / weight_;
  count_block(bytes, gap, largest);
  peak_ = std::max({peak_ * faded, counted, tuning::kFullPacket});
  if (arrived_at_ >= largest_set_at_ + tuning::kUsualStall) {
    largest_arrival_ = tuning::kLumpGrowth * peak_;
    largest_set_at_ = arrived_at_;
  }

  const double kept = fade(gap / memory_seconds());
  bytes_ = bytes_ * kept + bytes;
  seconds_ = seconds_ * kept + gap;
  rate_ = bytes_ / std::max<double>(seconds_, grain_);

  // The arrival that begins a test's evidence only dates it: the gap before it was at the old rate.
  const auto weigh = [&](Evidence& evidence, double level) {
    evidence = evidence.level > 0 ? Evidence{level, evidence.bytes + bytes, evidence.seconds + gap}
                                  : Evidence{level};
    evidence.level = std::max(0.0, level);
  };
  weigh(rise_, rise_.level + counted - kRiseReference * expected);
  weigh(fall_, fall_.level - bytes + kFallReference * expected);
  // Arrivals are clipped in case they are a stall's backlog. A flood that outweighs all before it is none.
  const bool flood = rise_.seconds > to_seconds(tuning::kFloodProof) &&
                     rise_.bytes > threshold(tuning::kRiseLumps) && rise_.bytes > bytes_ / 2 &&
                     rise_.bytes > tuning::kFloodRise * rate_ * rise_.seconds;
  // A window of TCP comes at the speed of its link, and a pause follows it.
  if (flood || rise_.level > threshold(tuning::kRiseLumps))
    restart({.bytes = rise_.bytes, .seconds = std::max<double>(rise_.seconds, swing_)});
  if (fall_.level > threshold(tuning::kFallLumps)) restart(fall_);
}

void DemandEstimator::count_block(double bytes, double gap, double largest) {
  blocks_.surprise += bytes - rate_ * gap;
  blocks_.bytes += bytes;
  blocks_.seconds += gap;
  if (blocks_.seconds < to_seconds(tuning::kUsualStall)) return;
  const double kept = fade(blocks_.seconds / to_seconds(tuning::kLongestMemory));
  const double surprise = std::min(std::abs(blocks_.surprise), largest);
  blocks_ = {.squares = blocks_.squares * kept + surprise * surprise,
             .weight = blocks_.weight * kept + blocks_.bytes};
}

// What bears on the average. A few blocks may be calm by chance, so the arrivals' scatter counts as one more.
double DemandEstimator::lasting_scatter() const {
  const double block = rate_ * to_seconds(tuning::kUsualStall);
  if (block < tuning::kBlockLumps * lump_) return scatter_;
  return std::min(scatter_, (blocks_.squares + scatter_ * block) / (blocks_.weight + block));
}

void DemandEstimator::restart(Evidence evidence) {
  bytes_ = evidence.bytes;
  seconds_ = evidence.seconds;
  rate_ = bytes_ / std::max<double>(seconds_, grain_);
  scatter_ = std::min(scatter_, lump_);
  weight_ = std::min(weight_, tuning::kRiseLumps * peak_);
  rise_ = fall_ = {};
  blocks_ = {};
  ++restarts_;
}

double DemandEstimator::memory_seconds() const {
  return std::clamp(std::max(kMemoryArrivals * scatter_ / std::max(1.0, rate_), 4.0 * swing_),
                    to_seconds(tuning::kUsualStall), to_seconds(tuning::kLongestMemory));
}

}  // namespace tidegate
