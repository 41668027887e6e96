#include "packet/arp_limiter.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "absl/hash/hash.h"

namespace tidegate {
namespace {

constexpr std::size_t kBucketsPerKind = 16384;
constexpr std::size_t kKinds = 4;

}  // namespace

bool ArpLimiter::admit(Instant now, const ArpSender& sender) {
  if (full_at_.empty()) full_at_.assign(kKinds * kBucketsPerKind, kLongAgo);
  const auto bucket = [&](std::size_t kind, const auto& name) {
    const auto key = std::make_tuple(sender.tunnel, name);
    return &full_at_[kind * kBucketsPerKind +
                     absl::Hash<std::decay_t<decltype(key)>>{}(key) % kBucketsPerKind];
  };
  const std::array<std::pair<Instant*, int>, kKinds> buckets = {{{bucket(0, sender.mac), kPerHost},
                                                                 {bucket(1, sender.address), kPerHost},
                                                                 {bucket(2, sender.port), kPerPort},
                                                                 {bucket(3, 0), kPerTunnel}}};
  const auto after_one = [now](const std::pair<Instant*, int>& each) {
    return std::max(*each.first, now) + Duration{1s} / each.second;
  };
  if (std::ranges::any_of(buckets, [&](const auto& each) { return after_one(each) > now + 1s; }))
    return false;
  for (const auto& each : buckets) *each.first = after_one(each);
  return true;
}

}  // namespace tidegate
