#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tidegate {

// What a server does while it can prove nothing. The region stores these values, and heartbeats carry them.
// All but the first keep traffic flowing when the control network fails. Off, as they waive caps and leave
// gaps in bills. Turn one on if a leak costs less than an outage. See journal/outage-policy.md.
enum class OutagePolicy : std::uint8_t {
  kStop = 0,
  kPassUncapped = 1,  // It passes what has no cap in the table that it has.
  kEvenShares = 2,    // It also takes cap / N of each cap in that table.
  kKeepSlices = 3,    // Or its last slice, if that is larger. It does so whenever it has no lease.
};

inline constexpr std::array kOutagePolicies = {OutagePolicy::kStop, OutagePolicy::kPassUncapped,
                                               OutagePolicy::kEvenShares, OutagePolicy::kKeepSlices};

[[nodiscard]] constexpr OutagePolicy outage_policy_from_wire(std::uint32_t field) {
  return field < kOutagePolicies.size() ? kOutagePolicies.at(field) : OutagePolicy::kStop;
}

[[nodiscard]] constexpr std::string_view to_string(OutagePolicy policy) {
  constexpr std::array<std::string_view, 4> kNames = {"stop", "pass-uncapped", "even-shares", "keep-slices"};
  return kNames.at(static_cast<std::size_t>(policy));
}

}  // namespace tidegate
