#include "node/talker_sampler.h"

#include <algorithm>
#include <cmath>

namespace tidegate {
namespace {

constexpr std::uint32_t kLeastQuota = 8;

}  // namespace

TalkerSampler::TalkerSampler(Instant now, std::uint64_t seed) : next_adaptation_(now + 1s), random_(seed) {}

void TalkerSampler::admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                          std::span<const Decision> decisions) {
  if (now >= next_adaptation_) adapt(now);
  for (std::size_t i = 0; i < packets.size(); ++i) {
    const auto count = [&](GroupId group, Direction direction, const Address& address) {
      const CapId cap = cap_id(group, direction);
      const std::uint32_t length = charges[i].length * static_cast<std::uint32_t>(group != kNoGroup);
      std::int64_t& left = bytes_left_[cap % kCountdowns];
      left -= length;
      if (left < 0) [[unlikely]]
        take(cap, address, length, decisions[i]);
    };
    count(charges[i].source, Direction::kEgress, packets[i].source);
    count(charges[i].destination, Direction::kIngress, packets[i].destination);
  }
}

void TalkerSampler::take(CapId cap, const Address& address, std::uint32_t length, Decision decision) {
  Pace& pace = paces_[cap % kCountdowns];
  const double chance = -std::expm1(-(length / pace.gap_bytes));
  const Sample sample{.address_high = address.high,
                      .address_low = address.low,
                      .bytes = static_cast<float>(length / chance),
                      .cap = cap,
                      .ipv6 = address.family == Family::kIpv6,
                      .passed = passes(decision.verdict)};
  if (decision.verdict == Verdict::kHold) {
    const std::size_t place = 2 * decision.ticket + cap % 2;
    is_held_[place] = true;
    held_[place] = sample;
  } else {
    ring_.push(sample);
  }

  pace.bytes += sample.bytes;
  if (++samples_ % kSamplesPerSecond == 0) share_budget();
  // Past twice its quota, a countdown halves its rate again and again, so a sudden flood costs few samples.
  if (++pace.samples >= 2 * quota_) {
    pace.gap_bytes = std::max(2 * pace.gap_bytes, pace.bytes / (2 * quota_));
    pace.samples = 2 * quota_ - quota_ / 4;
  }
  draw(cap % kCountdowns);
}

void TalkerSampler::release(std::span<const Decision> released) {
  for (const Decision& decision : released) {
    for (const std::size_t place : {2 * decision.ticket, 2 * decision.ticket + 1}) {
      if (!is_held_[place]) continue;
      is_held_[place] = false;
      held_[place].passed = passes(decision.verdict);
      ring_.push(held_[place]);
    }
  }
}

void TalkerSampler::share_budget() {
  const auto busy = std::ranges::count_if(paces_, [](const Pace& pace) { return pace.samples > 0; });
  quota_ = std::clamp<std::uint32_t>(kSamplesPerSecond / std::max<std::ptrdiff_t>(busy, 1), kLeastQuota,
                                     kMostQuota);
}

void TalkerSampler::adapt(Instant now) {
  const double seconds = to_seconds(now - next_adaptation_ + 1s);
  share_budget();
  for (std::size_t countdown = 0; countdown < kCountdowns; ++countdown) {
    Pace& pace = paces_[countdown];
    if (pace.samples == 0 && pace.gap_bytes == 1) continue;
    // Without a sample, all that is known is that less than about one gap went by.
    pace = {.gap_bytes = std::max(1.0, std::max(pace.bytes, pace.gap_bytes) / seconds / quota_)};
    draw(countdown);
  }
  samples_ = 0;
  next_adaptation_ = now + 1s;
}

// Exponential gaps have no memory, so drawing again at any time adds no bias, and no rhythm in the traffic
// can fall into step with them.
void TalkerSampler::draw(std::size_t countdown) {
  const double gaps = std::exponential_distribution<double>()(random_);
  bytes_left_[countdown] = static_cast<std::int64_t>(gaps * paces_[countdown].gap_bytes);
}

void TalkerSampler::drain(std::vector<Talk>& talks) {
  ring_.consume_all([&](const Sample& sample) {
    talks.push_back({.cap = sample.cap,
                     .address = {sample.ipv6 ? Family::kIpv6 : Family::kIpv4,
                                 {},
                                 sample.address_high,
                                 sample.address_low},
                     .bytes = sample.bytes,
                     .passed = sample.passed != 0});
  });
}

}  // namespace tidegate
