#pragma once

#include <array>
#include <span>

#include "police/terms.h"

// How a cap should be divided. Nothing here bears on safety: the ledger refuses whatever does not fit.
// All quantities are fractions of the cap, and sizes are fractions of one second's worth.
namespace tidegate {

// One server's, or the token desk's, call on a cap.
struct Claim {
  double demand = 0;
  double lump = 0;
  double error = 0;  // The standard error of `demand`, relative to it.
  double held = 0;
  double backlog = 0;    // What would send its waiting packets before they are dropped, where that is known.
  bool coupled = false;  // Its traffic passes another full cap too, so any difference is lost.

  // Filled in by divide(). Between `low` and `high`, a share is left alone unless another needs it.
  double target = 0;
  double low = 0;
  double high = 0;
};

struct Pressure {
  double demand = 0;
  double margin = 0;  // What all claims would like beyond their demand, so that no packet ever waits.
};

[[nodiscard]] Pressure measure(std::span<const Claim> claims);

// Whether `budget` covers the demand with room to spare.
[[nodiscard]] bool is_roomy(Pressure pressure, double budget);

// Changes from `present` only on a clear difference.
[[nodiscard]] Regime choose_regime(Pressure pressure, double budget, Regime present);

// Returns what should stay unallotted, for newcomers and bursts.
double divide(std::span<Claim> claims, Pressure pressure, double budget, Regime regime);

// A slice that gets only a few lumps a second wastes much of itself, while tokens cost a message for each
// lump. So the thinnest claims go to the token desk, as many as the cap's spare room requires. A level says
// how thin: 0 is none, and each further level doubles the lumps a second that a slice needs.
inline constexpr int kTopThinLevel = 5;

[[nodiscard]] double fewest_lumps(int level);

// The margins that claims would want as slices, by the highest level at which each would get one.
using ThinMargins = std::array<double, kTopThinLevel + 1>;
void add_margin(const Claim& claim, ThinMargins& margins);

// The lowest level at which the margins of the remaining slices fit into `spare`.
[[nodiscard]] int thin_level(const ThinMargins& margins, double spare);

// Changes from `thin_now` only on a clear difference.
[[nodiscard]] bool is_thin(const Claim& claim, double load, int level, bool thin_now);

// How long packets must be able to wait, on a cap at `load`, for a share of `share` to be almost never idle.
[[nodiscard]] Duration overload_patience(double lump, double share, double load);

}  // namespace tidegate
