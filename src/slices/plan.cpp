#include "slices/plan.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace tidegate {
namespace {

// Of what demand leaves over, this much goes into the slices as headroom. The rest stays with the owner.
constexpr double kHeadroomPart = 0.7;

// Small demands get several times the margin that they need, which saves reports as they wander.
constexpr double kMostMargins = 10;

// A slice with less than this part of its margin overflows so often that tokens serve it better.
constexpr double kLeastMargins = 0.12;

// Each halving of a slice's lumps makes it need this much more of that.
constexpr double kThinnerNeedsMore = 1.35;

// Spare room goes first to a queue that is about to drop.
constexpr double kBacklogMargins = 10;

// Leaving the desk costs a little of the cap, so a claim must be thick by at least this much.
constexpr double kPromotionMargin = 0.3;

// Lumps a second, above which a slice of a full cap is used well.
constexpr double kThickLumps = 140;

// A cap that carries fewer lumps a second than the first needs more of them in a slice. What one slice idles
// by chance is then a large part of the cap, and asking for all of them costs little. Above the second, the
// reverse holds, down to a least weight.
constexpr double kSmoothCapLumps = 1200;
constexpr double kDenseCapLumps = 6000;
constexpr double kLeastWeight = 0.32;

[[nodiscard]] double weighed_lump(const Claim& claim) {
  return claim.lump *
         std::max(kSmoothCapLumps * claim.lump, std::clamp(kDenseCapLumps * claim.lump, kLeastWeight, 1.0));
}

[[nodiscard]] double margin(const Claim& claim) {
  if (claim.demand <= 0) return 0;
  return claim.demand * (0.3 + claim.error) + 3 * std::sqrt(claim.demand * claim.lump) + 3 * claim.lump +
         kBacklogMargins * claim.backlog;
}

double divide_with_headroom(std::span<Claim> claims, Pressure pressure, double budget) {
  const double spare = std::max(0.0, budget - pressure.demand);
  const double margins = std::min(kMostMargins, kHeadroomPart * spare / std::max(pressure.margin, 1e-12));
  for (Claim& claim : claims) {
    claim.target = claim.demand + margins * margin(claim);
    claim.low = claim.demand + std::min(1.0, 0.4 * margins) * margin(claim);
    claim.high = std::numeric_limits<double>::infinity();
  }
  return spare * 0.12;
}

// Shares follow demand, so that a flow sees the same loss on whichever server it lands.
void divide_in_proportion(std::span<Claim> claims, Pressure pressure, double budget) {
  constexpr double kLeastTolerance = 0.01;
  const double load = std::max(pressure.demand, 1e-9) / budget;
  const double tolerance = std::clamp((load - 1) / 3, kLeastTolerance, 0.08);
  for (Claim& claim : claims) {
    claim.target = claim.demand / load;
    const double band = (claim.coupled ? kLeastTolerance : tolerance) + claim.error / 2;
    claim.low = claim.target * (1 - band);
    claim.high = claim.target * (1 + band);
  }
}

}  // namespace

Pressure measure(std::span<const Claim> claims) {
  Pressure pressure;
  for (const Claim& claim : claims) {
    pressure.demand += claim.demand;
    pressure.margin += margin(claim);
  }
  return pressure;
}

bool is_roomy(Pressure pressure, double budget) {
  return pressure.demand < 0.7 * budget && pressure.demand + 0.6 * pressure.margin < budget;
}

Regime choose_regime(Pressure pressure, double budget, Regime present) {
  if (pressure.demand <= 0) return Regime::kRoomy;
  const double load = pressure.demand / std::max(budget, 1e-9);
  if (load > (present == Regime::kOver ? 1.17 : 1.25)) return Regime::kOver;
  if (load > (present >= Regime::kFull ? 0.94 : 0.97)) return Regime::kFull;
  return load > (present >= Regime::kTight ? 0.55 : 0.7) ? Regime::kTight : Regime::kRoomy;
}

double divide(std::span<Claim> claims, Pressure pressure, double budget, Regime regime) {
  if (regime < Regime::kFull) return divide_with_headroom(claims, pressure, budget);
  divide_in_proportion(claims, pressure, std::max(budget, 1e-9));
  return 0;
}

double fewest_lumps(int level) { return level == 0 ? 0 : kThickLumps / (1 << (kTopThinLevel - level)); }

void add_margin(const Claim& claim, ThinMargins& margins) {
  int level = kTopThinLevel;
  while (claim.demand < fewest_lumps(level) * weighed_lump(claim)) --level;
  margins.at(level) += margin(claim) * std::pow(kThinnerNeedsMore, std::max(0, kTopThinLevel - 1 - level));
}

int thin_level(const ThinMargins& margins, double spare) {
  double sum = margins.back();
  for (int level = kTopThinLevel; level > 0; --level) {
    sum += margins.at(level - 1);
    if (sum * kLeastMargins > spare) return level;
  }
  return 0;
}

bool is_thin(const Claim& claim, double load, int level, bool thin_now) {
  if (claim.demand <= 0 || (thin_now && claim.error > 0.75)) return thin_now;
  const double lumps = claim.demand / std::max(1.0, load) / weighed_lump(claim);
  const double fewest = fewest_lumps(level);
  return thin_now ? lumps * (1 - std::max(kPromotionMargin, claim.error)) < fewest
                  : lumps * (1 + claim.error / 2) < 0.7 * fewest;
}

Duration overload_patience(double lump, double share, double load) {
  // A queue fed `excess` too fast empties with a chance that falls exponentially with its length.
  constexpr double kIdlePart = 0.002;
  // Asks and grants come in waves, and a few more packets in hand fill the pauses between them.
  constexpr double kCushionGaps = 60;
  constexpr double kLongestCushion = 0.025;
  // Where lumps are large, one chance pause can cost much of a second.
  constexpr double kCushionLumps = 3;
  const double gap = lump / std::max(share, 1e-9);
  const double excess = std::max(0.02, load - 1);
  const double gaps = std::log(std::max(1.0, gap / (excess * kIdlePart))) / (2 * std::log1p(excess));
  // A move loses most of a long queue. Only where single lumps are a large part of the cap is one worth that.
  constexpr double kLongestUsual = 0.1;
  constexpr double kLongestLumps = 30;
  constexpr double kClearOverload = 1.03;  // Below this, a queue drains again by itself.
  const double longest = load < kClearOverload ? 1 : std::max(kLongestUsual, kLongestLumps * lump);
  const double wait = 0.004 + std::max(std::min(kLongestCushion, kCushionGaps * gap), kCushionLumps * lump) +
                      gap * std::min(gaps, 40.0);
  return std::min(kLongestHold, from_seconds(std::min({1.0, wait, longest})));
}

}  // namespace tidegate
