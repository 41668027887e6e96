#include "packet/neighbour_limiter.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace tidegate {
namespace {

constexpr std::size_t kBucketsPerKind = 16384;
constexpr std::size_t kKinds = 4;

// A name has room for twice this long at its rate, and a use fades over this long. So a customer that is
// alone must leave half of the room, and has this much as its burst.
constexpr Duration kBurst = 1s;

// SplitMix64's finalizer, of the two together.
std::uint64_t mix(std::uint64_t hash, std::uint64_t word) {
  hash ^= word;
  hash = (hash ^ hash >> 30U) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ hash >> 27U) * 0x94d049bb133111eb;
  return hash ^ hash >> 31U;
}

std::uint64_t mix(std::uint64_t hash, const Address& address) {
  return mix(
      mix(mix(hash, std::uint64_t{address.scope.bits()} << 8U | address_bits(address.family)), address.high),
      address.low);
}

}  // namespace

double NeighbourLimiter::Use::left_at(Instant now) const {
  return packets == 0 ? 0 : packets * std::exp(std::chrono::duration<double>(at - now) / kBurst);
}

NeighbourLimiter::NeighbourLimiter(std::uint64_t key)
    : key_(key), full_at_(kKinds * kBucketsPerKind, kLongAgo), uses_(2 * kKinds * kBucketsPerKind) {}

bool NeighbourLimiter::admit(Instant now, const NeighbourSender& sender) {
  struct Limit {
    Instant& full_at;
    std::array<Use*, 4> uses;  // Two for the customer, and two for its target.
    Duration each;
  };
  const std::uint64_t tunnel = mix(sender.address.family == Family::kIpv4 ? key_ : ~key_, sender.tunnel);
  const auto limit = [&](std::size_t kind, const auto& name, int rate) {
    const std::size_t first = kind * kBucketsPerKind;
    const std::size_t hash = mix(tunnel, name);
    const auto use = [&](std::size_t row, std::size_t origin, GroupId customer) {
      const std::size_t places = kBucketsPerKind - row;  // So no two customers share both of theirs.
      return &uses_[2 * (first + (origin % places + customer) % places) + row];
    };
    const auto [customer, target] = sender.party;
    const std::size_t own = mix(hash, customer);
    return Limit{full_at_[first + hash % kBucketsPerKind],
                 {use(0, hash, customer), use(1, hash, customer), use(0, own, target), use(1, own, target)},
                 Duration{1s} / rate};
  };
  const std::array<Limit, kKinds> limits = {limit(0, sender.mac, kPerHost),
                                            limit(1, sender.address, kPerHost),
                                            limit(2, sender.port, kPerPort), limit(3, 0, kPerTunnel)};
  const auto after_one = [now](const Limit& one) { return std::max(one.full_at, now) + one.each; };
  const auto has_room = [&](const Limit& one) {
    const double used = std::midpoint(std::min(one.uses[0]->left_at(now), one.uses[1]->left_at(now)),
                                      std::min(one.uses[2]->left_at(now), one.uses[3]->left_at(now)));
    return now + 2 * kBurst - after_one(one) >= one.each * (used + 1);
  };
  if (!std::ranges::all_of(limits, has_room)) return false;
  for (const Limit& one : limits) {
    one.full_at = after_one(one);
    for (Use* use : one.uses) *use = {now, use->left_at(now) + 1};
  }
  return true;
}

}  // namespace tidegate
