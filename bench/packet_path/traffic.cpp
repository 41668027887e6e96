#include "traffic.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <random>

namespace tidegate::bench {
namespace {

using Random = std::mt19937_64;

constexpr std::size_t kPackets = std::size_t{1} << 22U;
constexpr std::uint32_t kSmallest = 64;
constexpr std::array<std::uint32_t, 12> kImix = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1500};

Address internet_address(Family family, Random& random) {
  if (family == Family::kIpv4) return Address::ipv4(static_cast<std::uint32_t>(random()));
  return Address::ipv6(0x2000'0000'0000'0000 | random() >> 3U, random());
}

Prefix random_member(Layout layout, std::size_t members, Random& random) {
  if (layout == Layout::kMixed)
    return random_member(random() % 2 == 0 ? Layout::kIpv4 : Layout::kIpv6, members / 2, random);
  const std::uint64_t bits = random();
  if (layout == Layout::kIpv4)
    return Prefix::single(Address::ipv4(0x64400000 + (bits >> (64U - std::bit_width(2 * members)))));
  if (layout == Layout::kIpv4Scattered) return Prefix::single(internet_address(Family::kIpv4, random));
  if (layout == Layout::kIpv6)
    return Prefix::single(Address::ipv6(0x20010db8ULL << 32U | bits >> 32U, random()));

  // Each /24 is cut into pieces of one size, and every /16 has all three kinds.
  const std::uint64_t percentile = random() % 100;
  const std::uint8_t length = percentile < 80 ? 32 : (percentile < 98 ? 28 : 26);
  const auto [first, count] =
      length == 32 ? std::pair{0U, 48U} : (length == 28 ? std::pair{48U, 144U} : std::pair{192U, 64U});
  const auto third_byte = static_cast<std::uint32_t>(first + random() % count);
  const auto address = static_cast<std::uint32_t>(0x0a000000 | (bits & 0xff00ffU) | third_byte << 8U);
  return {Address::ipv4(address >> (32U - length) << (32U - length)), length};
}

// Member i belongs to group 1 + i % kGroups.
std::vector<std::pair<Prefix, GroupId>> generate_members(const Shape& shape, Random& random) {
  std::vector<std::pair<Prefix, GroupId>> members;
  absl::flat_hash_set<Address> taken;
  while (members.size() < shape.members) {
    const Prefix member = random_member(shape.layout, shape.members, random);
    if (taken.insert(member.base).second) members.emplace_back(member, 1 + members.size() % kGroups);
  }
  return members;
}

// Caps run from 10 to 400 Gbps. The server has all of a group's traffic, so an overloaded cap is smaller.
Rate cap_for(double bits_per_second, double overload, Random& random) {
  const double roomy = std::max(1e10 * static_cast<double>(1 + random() % 40), 4 * bits_per_second);
  return {static_cast<std::uint64_t>(overload > 1 ? bits_per_second / overload : roomy)};
}

}  // namespace

Traffic generate(const Shape& shape) {
  Random random(1);
  Traffic traffic{.shape = shape, .members = generate_members(shape, random)};

  std::vector<std::size_t> ranks(kGroups);
  std::iota(ranks.begin(), ranks.end(), 1);
  std::ranges::shuffle(ranks, random);
  std::vector<double> weights(kGroups, 1);
  if (shape.skewed)
    std::ranges::transform(ranks, weights.begin(),
                           [](std::size_t rank) { return 1.0 / static_cast<double>(rank); });
  std::discrete_distribution<std::size_t> pick_group(weights.begin(), weights.end());

  const double mean_bits =
      8.0 * (shape.flooded ? kSmallest : std::accumulate(kImix.begin(), kImix.end(), 0.0) / kImix.size());
  const double rate_each_way = mean_bits / to_seconds(kPacketGap) / (shape.both_ends ? 1 : 2);
  const std::vector<double> shares = pick_group.probabilities();
  traffic.caps.resize(1);
  for (std::size_t i = 0; i < kGroups; ++i) {
    traffic.caps.push_back(
        cap_for(rate_each_way * shares[i], shape.overloaded && ranks[i] <= 10 ? 1.5 : 0, random));
  }

  const auto [victim, victims_group] = traffic.members.front();
  if (shape.flooded) traffic.caps[victims_group] = cap_for(rate_each_way, 10, random);

  const auto member_address = [&] {
    const std::size_t group = pick_group(random);
    const Prefix& member = traffic.members[group + kGroups * (random() % (shape.members / kGroups))].first;
    return Address::of(member.base.family, member.base.value() | (random() & member.host_mask()));
  };
  traffic.packets.resize(kPackets);
  for (PacketHeader& packet : traffic.packets) {
    const Address member = member_address();
    Address other = shape.both_ends ? member_address() : internet_address(member.family, random);
    while (other.family != member.family) other = member_address();
    packet = {other, member, shape.flooded ? kSmallest : kImix.at(random() % kImix.size())};
    if (shape.flooded && random() % 2 == 0) {
      packet.destination = victim.base;
    } else if (random() % 2 != 0) {
      std::swap(packet.source, packet.destination);
    }
  }
  return traffic;
}

}  // namespace tidegate::bench
