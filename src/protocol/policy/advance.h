#pragma once

#include <span>

#include "policy/plan.h"

// How a cap with room pays for its thin flows in advance, so that their packets need not ask. Rates are in
// bytes a second.
namespace tidegate {

struct ThinFlow {
  const Claim* claim = nullptr;
  double slice = 0;  // What it holds, and then what it should. A default slice counts as none.
};

// Divides `left`, the part of a cap that dense flows and default slices leave, between thin flows and the
// pool.
//
// A flow's *swing* is how far it typically runs ahead of its mean. Each slice covers the mean and a margin,
// of as many swings for one flow as for another. The pool keeps enough for what still overflows. If the cap
// has too little room for all margins, the flows with the fewest arrivals stay with the pool.
void pay_in_advance(const Situation& situation, std::span<ThinFlow> flows, double left);

}  // namespace tidegate
