#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "absl/status/statusor.h"

// Changes of nftables that must be quick. Running nft(8) takes a tenth of a second beside 200 devices.
namespace tidegate::attach {

// It grows by one with each change of any table.
[[nodiscard]] absl::StatusOr<std::uint32_t> read_nft_generation();

// Replaces what is in those sets of devices, of the tables `inet tidegate` and `bridge tidegate`, in one
// change. It fails unless the tables are still at that generation.
[[nodiscard]] absl::Status fill_nft_sets(const std::map<std::string, std::set<int>>& sets,
                                         std::uint32_t generation);

}  // namespace tidegate::attach
