#include "policy/fairness.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

namespace tidegate {
namespace {

// Some addresses that are offered about as much each.
struct Peers {
  double rate = 0;
  double addresses = 0;
};

// The rate that shares out `capacity`, if those who want less get what they want. If there is room for all,
// the busiest could have what is left over.
[[nodiscard]] double water_level(std::span<Peers> all, double capacity) {
  std::ranges::sort(all, std::greater{}, [](const Peers& peers) { return peers.rate / peers.addresses; });
  double lighter = 0;
  for (const Peers& peers : all) lighter += peers.rate;
  // Each step supposes that those so far are held to the level, and that the lighter ones pass whole. A wrong
  // supposition can only give too low a level.
  double held = 0;
  double level = 0;
  for (const Peers& peers : all) {
    lighter -= peers.rate;
    held += peers.addresses;
    level = std::max(level, (capacity - lighter) / held);
  }
  return level;
}

[[nodiscard]] bool differ(float one, float other, double part) {
  return std::max(one, other) > std::min(one, other) * std::exp(part);
}

}  // namespace

double Fairness::passing(const Demand& demand) const {
  if (fair_rate == 0) return demand.rate * unlisted_part;
  const double rest = demand.beyond_minimums();
  double sum = (demand.rate - rest) * guaranteed_part;
  if (demand.bands.empty()) return sum + rest * unlisted_part;
  for (const AddressBand& band : demand.bands)
    sum += std::min<double>(band.part * rest, band.addresses * fair_rate);
  return sum;
}

// An address gets its fair rate exactly, while chances only say what is worth asking for.
bool Fairness::differs_from(const Fairness& told) const {
  return full != told.full || huge_trains != told.huge_trains || is_shared != told.is_shared ||
         differ(chance, told.chance, tuning::kFairnessChange) ||
         (is_shared && differ(fair_rate, told.fair_rate, tuning::kFairnessChange / 2)) ||
         (*this == Fairness{} && told != Fairness{});
}

Fairness share_fairly(std::span<const Demand> demands, double capacity) {
  double total = 0;
  double unlisted = 0;
  double guaranteed = 0;
  absl::InlinedVector<Peers, 16> all;
  for (const Demand& demand : demands) {
    if (demand.rate <= 0) continue;
    total += demand.rate;
    const double rest = demand.beyond_minimums();
    guaranteed += demand.rate - rest;
    if (rest == 0) continue;
    if (demand.bands.empty()) unlisted += rest;
    for (const AddressBand& band : demand.bands) all.push_back({band.part * rest, band.addresses});
  }
  if (total <= std::max(0.0, capacity) * tuning::kFullLoad) return {};
  capacity = std::max(1.0, capacity);
  if (unlisted > 0) all.push_back({unlisted, 1});
  const double level = all.empty() ? 1 : water_level(all, std::max(1.0, capacity - guaranteed));
  return {.chance = static_cast<float>(std::min(1.0, tuning::kFairPart * capacity / total)),
          .fair_rate = static_cast<float>(level),
          .unlisted_part = static_cast<float>(level < unlisted ? level / unlisted : 1),
          .guaranteed_part = static_cast<float>(capacity / std::max(capacity, guaranteed))};
}

}  // namespace tidegate
