#include "sim/world.h"

#include <algorithm>

namespace tidegate::sim {

void World::report(Violation violation) {
  if (std::ranges::count(violations_, violation.check, &Violation::check) != 0) return;
  trace("BROKEN {}: {}", violation.check, violation.detail);
  violations_.push_back(std::move(violation));
}

}  // namespace tidegate::sim
