#pragma once

#include <cstdint>
#include <span>

#include "policy/demand.h"

namespace tidegate {

// A packet's claim on a full cap. Lower ones are dropped first, but only when there is no room: a wrong
// figure costs fairness, and never bandwidth.
enum class Priority : std::uint8_t {
  kExcess,
  kFair,
  kLight,       // Of an address that keeps within the fair rate, while busier ones do not.
  kGuaranteed,  // Within its address's minimum.
};

struct Precedence {
  Priority priority = Priority::kFair;
  bool markable = false;  // It may get an ECN mark where an excess packet would be dropped.
  bool is_tcp = false;
  bool is_overdrawn = false;  // Its address is deep in debt: see AddressShares. Pools are not told.

  bool operator==(const Precedence&) const = default;
  [[nodiscard]] bool is_favoured() const { return priority >= Priority::kLight; }
};

// What a busy cap tells its servers. One fair rate holds for all addresses, over all servers.
struct Fairness {
  float chance = 1;  // That a packet is within the cap, if its address is not taken into account.
  float fair_rate =
      0;  // The most bytes a second that the cap can give each address, beyond its minimum. 0 for no limit.
  bool is_shared = false;  // More than one address has traffic, so servers list theirs: see Census.
  bool full = false;
  bool huge_trains = false;
  float unlisted_part = 1;    // What passes of demand whose addresses are not known. Servers are not told.
  float guaranteed_part = 1;  // Likewise, of what lies within minimums.

  bool operator==(const Fairness&) const = default;
  [[nodiscard]] bool is_thinning() const { return chance < 1; }

  // The bytes a second of one place's demand that the cap is likely to pass.
  [[nodiscard]] double passing(const Demand& demand) const;

  // Whether servers should be told.
  [[nodiscard]] bool differs_from(const Fairness& told) const;
};

// Names one Fairness of a cap, so that the owner need not remember whom it has told.
using FairnessVersion = std::uint8_t;
inline constexpr FairnessVersion kNoFairness = 0;
inline constexpr FairnessVersion kStaleFairness = 127;  // An earlier owner's.

// Minimums come first, and the rest is max-min fair between addresses. All demand whose addresses are not
// known counts as one address. `capacity` is in bytes a second.
[[nodiscard]] Fairness share_fairly(std::span<const Demand> demands, double capacity);

}  // namespace tidegate
