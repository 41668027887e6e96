#pragma once

#include <random>
#include <span>
#include <vector>

#include "base/address.h"
#include "telemetry/lines.h"

// Which addresses used a cap, and which ceilings inside it dropped packets.
namespace tidegate::telemetry {

inline constexpr std::size_t kTalkersShown = 10;

// An address's bytes, estimated from samples. Or else what a ceiling dropped, which is exact.
struct Talker {
  Key key = 0;  // Of the group's cap.
  Serial ceiling = 0;
  Address address;
  std::uint64_t forwarded = 0;
  std::uint64_t dropped = 0;
  std::uint64_t samples = 0;  // 0 in a ceiling, and in the sum of the addresses that were left out.

  bool operator==(const Talker&) const = default;
  [[nodiscard]] std::uint64_t offered() const { return forwarded + dropped; }
};

// One second of a server, merged, sorted by key, and cut to a size that is worth storing.
[[nodiscard]] std::vector<Talker> condense(std::vector<Talker> talkers, std::minstd_rand& random);

// A server's answer about one group: the largest sums of its seconds, and the rest as one.
[[nodiscard]] std::vector<Talker> largest(std::vector<Talker> talkers);

struct Ranking {
  std::vector<Talker> addresses;  // Most offered first, and only those with enough samples to be believed.
  std::vector<Talker> ceilings;
};

// Takes all servers' answers for one cap. Its exact `forwarded` bytes correct the estimates.
[[nodiscard]] Ranking rank(std::vector<Talker> talkers, std::uint64_t forwarded);

[[nodiscard]] std::string pack(std::span<const Talker> talkers);
[[nodiscard]] std::optional<std::vector<Talker>> unpack_talkers(std::string_view packed);

}  // namespace tidegate::telemetry
