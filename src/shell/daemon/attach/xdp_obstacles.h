#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/address.h"

// XDP only routes a packet by its destination. An *obstacle* is anything else that the kernel would do to the
// packet, such as a firewall rule, NAT or shaping.
namespace tidegate::attach {

// Fails, and names the obstacle, unless all can be ruled out for packets between those devices.
[[nodiscard]] absl::Status check_no_obstacle(Family family, const std::vector<std::string>& devices);

// Numbers that change with each obstacle of which the kernel sends no notice. It is quick.
[[nodiscard]] std::vector<std::size_t> read_unannounced(const std::vector<std::string>& devices);

// Whether any of them drops IPv4 packets whose source has no route.
[[nodiscard]] bool checks_sources(const std::vector<std::string>& devices);

}  // namespace tidegate::attach
