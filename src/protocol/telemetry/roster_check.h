#pragma once

#include <algorithm>
#include <cstdint>

#include "telemetry/gatherer.h"

// A replica that cannot compare its book with all the others asks the servers whether it has missed one of them.
namespace tidegate::telemetry {

// A server's answer to a question for its inventory. The only digest is the version of its roster.
[[nodiscard]] inline wire::Answer roster_inventory(std::uint64_t roster_version) {
  wire::Answer answer;
  answer.mutable_inventory()->add_digests(roster_version);
  return answer;
}

[[nodiscard]] inline bool has_newer_roster(const Answers& inventories, std::uint64_t roster_version) {
  return std::ranges::any_of(inventories, [&](const auto& entry) {
    const wire::Answer::Inventory& inventory = entry.second.answer.inventory();
    return inventory.digests_size() > 0 && inventory.digests(0) > roster_version;
  });
}

}  // namespace tidegate::telemetry
