// A region's limits: what they may be, and how they change.
#pragma once

#include <optional>
#include <string_view>

#include "base/region.h"
#include "config/state/catalog.h"
#include "config/state/refusal.h"
#include "wire/config.pb.h"

namespace tidegate {

[[nodiscard]] std::optional<Refusal> check_zone_name(std::string_view zone);

// What must hold of any limits that `region` obeys.
[[nodiscard]] std::optional<Refusal> check_limits(const Region& region, const RegionLimits& limits);

// Whether the servers that are not leaving can vouch under `limits`, even with so many zones dead.
[[nodiscard]] bool do_enough_stay(const Region& region, const RegionLimits& limits,
                                  std::ptrdiff_t dead_zones = 0);

// Makes `limits` tolerate the death of any one of the zones that the region's servers are in.
[[nodiscard]] std::optional<Refusal> tolerate_a_zone(const Region& region, RegionLimits& limits);

// Begins a change of the limits, calls one off, or finishes one. `groups` must fit a higher minimum cap.
[[nodiscard]] std::optional<Refusal> change_limits(const wire::LimitsChange& change, const Catalog& groups,
                                                   Region& region);

// The value of `tolerated_dead` as an operator writes it: a number, or "zone".
[[nodiscard]] std::string tolerance_of(const RegionLimits& limits);

}  // namespace tidegate
