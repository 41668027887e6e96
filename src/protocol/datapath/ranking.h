#pragma once

#include <algorithm>
#include <cstdint>

#include "base/group.h"
#include "base/within.h"
#include "policy/fairness.h"

// How a packet ranks at its caps, how far it is demand at each, and when it is not worth holding. The control
// thread, the workers and the kernel's program all run this, so it has no state and no floating point. A
// *route* is any range of a packet's Prospects, each ceiling's just before its group's.
namespace tidegate {

// A part of kCertain.
using Chance = std::uint32_t;
inline constexpr unsigned kChanceBits = 24;
inline constexpr Chance kCertain = Chance{1} << kChanceBits;

[[nodiscard]] constexpr Chance to_chance(double part) {
  return static_cast<Chance>(within(part, 0, 1) * kCertain);
}
[[nodiscard]] constexpr float to_part(Chance chance) { return static_cast<float>(chance) / kCertain; }

// So many random bits, by Knuth's linear congruential generator. By default they are a packet's *luck*.
[[nodiscard]] constexpr std::uint32_t roll(std::uint64_t& random, unsigned bits = kChanceBits) {
  random = random * 6'364'136'223'846'793'005U + 1'442'695'040'888'963'407U;
  return random >> (64 - bits);
}

// How a packet's address stands at one of its caps. Without initialisers, as it is made for each packet.
struct Prospect {
  CapId cap;
  Chance chance;   // That the packet is within the address's fair rate.
  Chance passing;  // The part of the address's packets that the cap is likely to pass.
  bool is_full;
  bool is_thinning;  // Some address is beyond the fair rate.
};

// For a caller that knows only the chance. Excess packets fill what the fair ones leave.
[[nodiscard]] constexpr Chance passing_of(Chance chance) {
  constexpr auto kTimesFair = static_cast<std::uint64_t>(kCertain / tuning::kFairPart + 1);
  return std::min<std::uint64_t>(kCertain, chance * kTimesFair >> kChanceBits);
}

// Leaves minimums aside. One `luck` serves all caps, so that they favour the same packets.
[[nodiscard]] constexpr Priority rank(const auto& route, Chance luck) {
  Chance least = kCertain;
  unsigned limits = 0;
  bool is_thinned = false;
  // What a full ceiling passes may be within its group's fair rate. Other members that are within it too,
  // though far busier, must then not go first.
  bool is_past_ceiling = false;
  const Prospect* before = nullptr;
  for (const Prospect& at : route) {
    least = std::min(least, at.chance);
    limits += at.chance < kCertain ? 1 : 0;
    is_thinned |= at.is_thinning;
    is_past_ceiling |= before != nullptr && at.is_thinning && before->is_full && before->chance < kCertain &&
                       direction_of(before->cap) == direction_of(at.cap);
    before = &at;
  }
  const bool is_light = limits == 0 ? is_thinned : limits == 1 && is_past_ceiling;
  // No branch on the luck, which would often be guessed wrong.
  static_assert(Priority{0} == Priority::kExcess && Priority{1} == Priority::kFair &&
                Priority{2} == Priority::kLight);
  return static_cast<Priority>(unsigned{luck < least} << unsigned{is_light});
}

// How much of a bucket's depth such packets may fill. Each rank leaves half of what is left to the higher
// ones.
[[nodiscard]] constexpr Duration room_for(Priority priority, Duration depth) {
  const auto ranks = static_cast<unsigned>(priority);
  return depth - Duration{depth.count() >> (ranks + 1)} * unsigned{priority < Priority::kLight};
}

// A packet is demand at one cap as far as its others are likely to pass it.
[[nodiscard]] constexpr Chance weight_at(const auto& route, const Prospect& here) {
  Chance weight = kCertain;
  for (const Prospect& other : route) weight = &other == &here ? weight : std::min(weight, other.passing);
  return weight;
}

// How often a flood with this chance can be halved at random before it is held. What is left has every packet
// that a pool would be asked for, even if debt has halved the chance.
[[nodiscard]] constexpr std::uint8_t halvings_for(Chance chance) {
  constexpr auto kTimesFair = static_cast<std::uint64_t>(2 * tuning::kAskedTimesFair);
  const std::uint64_t left = kTimesFair * std::max<Chance>(chance, 1);
  unsigned halvings = 0;
  for (unsigned step = 16; step > 0; step /= 2) halvings += left << (halvings + step) <= kCertain ? step : 0;
  return halvings;
}

// The chance of a packet that has come through so many. It never becomes a light address's.
[[nodiscard]] constexpr Chance after_halvings(Chance chance, std::uint8_t halvings) {
  return chance == kCertain ? chance
                            : std::min<std::uint64_t>(kCertain - 1, std::uint64_t{chance} << halvings);
}

}  // namespace tidegate
