#include "audit/report.h"

#include <algorithm>

namespace tidegate::audit {

std::string_view to_string(Promise promise) {
  constexpr std::array<std::string_view, kPromiseCount> kNames = {"strict_cap", "loose_excess", "safe_share",
                                                                  "changes",    "floor",        "wait"};
  return kNames.at(static_cast<std::size_t>(promise));
}

std::string_view to_string(Cause cause) {
  constexpr std::array<std::string_view, 3> kNames = {"traffic", "fault", "change"};
  return kNames.at(static_cast<std::size_t>(cause));
}

bool Report::held(Promise promise) const {
  return std::ranges::count(breaches, promise, &Breach::promise) == 0;
}

}  // namespace tidegate::audit
