#pragma once

#include <set>

namespace tidegate::attach {

// What the tc `mirred` actions of this namespace do.
struct Diversions {
  std::set<int> monitors;  // The devices out of which they mirror packets, and redirect none.
  bool has_redirects = false;
};

// A kernel without tc actions has none.
[[nodiscard]] Diversions list_diversions();

}  // namespace tidegate::attach
