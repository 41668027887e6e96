#include "daemon/attach/kernel_talkers.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "node/talker_sampler.h"

namespace tidegate::attach {
namespace {

constexpr std::uint32_t kLeastQuota = 8;
constexpr std::uint32_t kMostQuota = 2048;
constexpr int kLongestOdds = 30;

}  // namespace

void KernelTalkers::take(const CoreMemory::TalkSample& sample) {
  if (talks_.size() < TalkerSampler::kCapacity)
    talks_.push_back({sample.cap, sample.member, std::ldexp(sample.length, sample.odds), sample.passed});
  Published<std::uint8_t>& odds = shared_.talk_odds[sample.cap % kTalkOdds];
  std::uint32_t& samples = samples_[sample.cap % kTalkOdds];
  if (sample.odds != odds.get() || ++samples < 2 * std::max(quota_, kLeastQuota)) return;
  odds.set(std::min(odds.get() + 1, kLongestOdds));
  samples /= 2;
}

void KernelTalkers::collect(std::vector<Talk>& talks) {
  talks.insert(talks.end(), talks_.begin(), talks_.end());
  talks_.clear();
  const auto busy = std::max<std::size_t>(1, kTalkOdds - std::ranges::count(samples_, 0));
  quota_ = std::clamp<std::uint32_t>(TalkerSampler::kSamplesPerSecond / busy, kLeastQuota, kMostQuota);
  for (std::size_t i = 0; i < kTalkOdds; ++i) {
    const auto doublings = static_cast<int>(std::bit_width(quota_ / (std::exchange(samples_[i], 0) + 1) / 2));
    shared_.talk_odds[i].update(std::max(0, shared_.talk_odds[i].get() - doublings));
  }
}

}  // namespace tidegate::attach
