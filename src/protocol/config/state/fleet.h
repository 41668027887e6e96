#pragma once

#include <optional>

#include "base/region.h"
#include "config/state/catalog.h"
#include "config/state/effects.h"
#include "config/state/refusal.h"
#include "wire/config.pb.h"

namespace tidegate {

[[nodiscard]] wire::RegionSpec to_spec(const Region& region);
[[nodiscard]] Region to_region(const wire::RegionSpec& spec);

// As to_spec(after), but it lists only the servers that differ, and those that have gone without an address.
[[nodiscard]] wire::RegionSpec region_delta(const Region& before, const Region& after);
[[nodiscard]] Region apply_region_delta(const Region& before, const wire::RegionSpec& delta);

// What must hold of every Region.
[[nodiscard]] std::optional<Refusal> check_region(const Region& region);

// The same and more, for a roster that is created or grows. Earlier releases saved some that this refuses.
[[nodiscard]] std::optional<Refusal> check_new_region(const Region& region);

// The Region, and the commands that change it.
struct Fleet {
  Region region;
  ConfigVersion version = 0;  // Of its last change. Zero until it is created.

  [[nodiscard]] std::optional<Refusal> create(const wire::RegionSpec& spec, Effects& effects);
  [[nodiscard]] std::optional<Refusal> change(const wire::ServerChange& change, Effects& effects);
  [[nodiscard]] std::optional<Refusal> change(const wire::ReplicaChange& change, Effects& effects);
  [[nodiscard]] std::optional<Refusal> change(const wire::ZoneChange& change, Effects& effects);
  [[nodiscard]] std::optional<Refusal> change(const wire::LimitsChange& change, const Catalog& groups,
                                              Effects& effects);
  void leap_numbers(Effects& effects);  // For a fork, after which servers load the region anew.
  [[nodiscard]] std::optional<Refusal> raise_level(Level level, Effects& effects);
  [[nodiscard]] std::optional<Refusal> set_outage_policy(OutagePolicy policy, Effects& effects);
};

}  // namespace tidegate
