#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "audit/account.h"

namespace tidegate::audit {

// One token bucket, full at first, 1% of a second deep and at least two packets.
class IdealBucket {
 public:
  explicit IdealBucket(std::uint16_t largest_packet) : least_depth_(2.0 * largest_packet) {}

  void refill(Duration now, double bytes_per_second) {
    const double depth = std::max(least_depth_, kIdealDepthSeconds * bytes_per_second);
    tokens_ = std::min(depth, tokens_ + to_seconds(now - refilled_) * bytes_per_second);
    refilled_ = now;
  }
  // How many of these packets it has room for.
  [[nodiscard]] std::uint16_t room(const PacketCount& count) const {
    return tokens_ >= count.bytes ? count.packets
                                  : static_cast<std::uint16_t>(tokens_ / count.bytes * count.packets);
  }
  void take(std::uint32_t bytes) { tokens_ -= bytes; }

 private:
  double least_depth_;
  double tokens_ = 0;
  Duration refilled_ = -kForever;
};

// Rows whose packets compete, directly or through other rows, for the same caps. A packet between two groups
// must pass both buckets, so their ideal policers cannot be replayed apart.
struct Tangle {
  std::vector<std::uint32_t> rows;  // In order of starting.
};

// Every row is in exactly one.
[[nodiscard]] std::vector<Tangle> find_tangles(const Run& run);

// Replays the tangle's packets, sorted by sending time, through the ideal policer. Gives an account for each
// of its groups and directions.
[[nodiscard]] std::vector<Account> open_accounts(const Run& run, const Tangle& tangle,
                                                 std::span<const PacketCount> packets);

[[nodiscard]] std::uint16_t largest_packet(const Run& run, const Account& account);

}  // namespace tidegate::audit
