#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "base/time.h"
#include "packet/header.h"

namespace tidegate::bench {

inline constexpr GroupId kGroups = 30'000;
inline constexpr int kServers = 96;

// Meters run on a made-up clock, so that every path sees the same 20 million packets a second (54 Gbps).
inline constexpr Duration kPacketGap = 50ns;

enum class Layout : std::uint8_t {
  kIpv4,           // Single addresses at random places in one /10, or more for more members.
  kIpv4Scattered,  // Single addresses all over the address space, among those of the Internet.
  kIpv6,           // Single addresses at random places in one /32.
  kMixed,          // Half as in kIpv4 and half as in kIpv6, in every group.
  kPrefixes,       // In one /8: 80% single addresses, 18% /28s and 2% /26s.
};

struct Shape {
  const char* name = "";
  Layout layout = Layout::kIpv4;
  bool skewed = false;     // Groups by Zipf's law rather than evenly.
  bool both_ends = false;  // Both addresses are members. Otherwise one is, at random, and the other is not.
  bool overloaded =
      false;  // The ten busiest groups, a quarter of the packets, are offered 1.5 times their caps.
  bool flooded = false;  // All packets have 64 bytes. Half go to one address, at ten times its group's cap.
  bool changing =
      false;  // Another thread adds other members to tidegate's table and removes them, without a pause.
  std::size_t members = 1'500'000;
};

struct Traffic {
  Shape shape;
  std::vector<std::pair<Prefix, GroupId>> members;
  std::vector<Rate> caps;  // By GroupId, in each direction.
  std::vector<PacketHeader> packets;
};

[[nodiscard]] Traffic generate(const Shape& shape);

}  // namespace tidegate::bench
