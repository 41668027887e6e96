#pragma once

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

// Whether a claim gets so few lumps a second that a slice would waste much of itself, and tokens serve it
// better.
[[nodiscard]] bool is_thin(const Claim& claim, double load, Regime regime, bool thin_now);

// How long packets must be able to wait, on a cap at `load`, for a share of `share` to be almost never idle.
[[nodiscard]] Duration overload_patience(double lump, double share, double load);

}  // namespace tidegate
