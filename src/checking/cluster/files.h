#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "cluster/cluster.h"
#include "cluster/layout.h"
#include "cluster/ports.h"
#include "daemon/region_file.h"

namespace tidegate {

// How the options travel from `up` to the keeper.
[[nodiscard]] std::string encode_options(const ClusterOptions& options);
[[nodiscard]] ClusterOptions decode_options(std::string_view text);

// Clears what an earlier cluster left, reserves the ports, and writes the region's file, its secrets, the
// founding marks and cluster.json.
[[nodiscard]] absl::Status lay_out_cluster(const ClusterOptions& options, PortReservations& ports);

// Deals the nodes of a region's file into zones, if any, and says how many may be dead: a count, or "zone".
void describe_failures(std::uint16_t zones, const std::optional<std::string>& tolerated_dead,
                       nlohmann::ordered_json& region);

// The writing alone, for a region's file and its text.
[[nodiscard]] absl::Status write_region(const RegionFile& file, const std::string& text,
                                        const ClusterLayout& layout);

[[nodiscard]] absl::StatusOr<ClusterManifest> read_manifest(const ClusterLayout& layout);

// The last line of a node's log, to explain why it is not running.
[[nodiscard]] std::string last_words(const ClusterLayout& layout, NodeId node);

}  // namespace tidegate
