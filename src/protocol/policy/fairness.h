#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "policy/demand.h"

namespace tidegate {

// A packet's claim on a full cap. Lower ones are dropped first, but only when there is no room: a wrong
// figure costs fairness, and never bandwidth.
enum class Priority : std::uint8_t {
  kExcess,
  kFair,
  kLight,  // Of an address that is under the fair rate.
};

struct Precedence {
  Priority priority = Priority::kFair;
  bool markable = false;  // It may get an ECN mark where an excess packet would be dropped.

  bool operator==(const Precedence&) const = default;
};

// What a busy cap tells its servers: each address's chance that a packet is within its fair rate. One fair
// rate holds for all addresses, over all servers.
struct Fairness {
  MemberParts chances{};
  float others = 1;
  bool full = false;
  bool huge_trains = false;

  // Set only on a *crowded* cap, which has more busy addresses than `chances` can name. Its servers learn
  // each address's rate from the Census, and `others` is for those whose rate they have not heard yet.
  float fair_rate = 0;     // Bytes a second.
  float mean_passing = 1;  // The part of all its demand that passes. Only the owner knows it.

  bool operator==(const Fairness&) const = default;
  [[nodiscard]] float chance(MemberKey key) const { return part_of(chances, key, others); }

  [[nodiscard]] bool is_crowded() const { return fair_rate > 0; }

  // The chance of a crowded cap's address that sends `rate` over all servers.
  [[nodiscard]] float chance_at(double rate) const {
    return static_cast<float>(std::min(1.0, tuning::kFairPart * fair_rate / std::max(1.0, rate)));
  }

  [[nodiscard]] bool is_thinning() const {
    return is_crowded() || others < 1 ||
           std::ranges::any_of(chances, [](MemberPart m) { return m.key != 0 && m.part < 1; });
  }

  // The part of an address's packets that the cap is likely to pass.
  [[nodiscard]] double passing(MemberKey key) const { return std::min(1.0, chance(key) / tuning::kFairPart); }

  // The same for one place's demand, in bytes a second.
  [[nodiscard]] double passing(const Demand& demand) const;

  // Whether servers should be told.
  [[nodiscard]] bool differs_from(const Fairness& told) const;
};

// Names one Fairness of a cap, so that the owner need not remember whom it has told.
using FairnessVersion = std::uint8_t;
inline constexpr FairnessVersion kNoFairness = 0;
inline constexpr FairnessVersion kStaleFairness = 127;  // An earlier owner's.

// Max-min fair between addresses. `capacity` is in bytes a second.
[[nodiscard]] Fairness share_fairly(std::span<const Demand> demands, double capacity);

}  // namespace tidegate
