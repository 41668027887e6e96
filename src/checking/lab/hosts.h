#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"

namespace tidegate::lab {

struct HostsOptions {
  std::filesystem::path folder;
  std::uint16_t servers = 0;
  std::vector<std::string> server_hosts;     // IP addresses. The servers are shared equally, in order.
  std::vector<std::string> allocator_hosts;  // One for each replica. They may repeat, and carry servers too.
  std::string lab;                           // The IP:PORT for `lab run --taps`.
  std::string min_cap = "10Mbps";
  std::uint16_t zones = 0;
  std::optional<std::string> tolerated_dead;  // A count, or "zone".
  std::uint16_t first_port = 20'000;
  // Spares a test region its certificates. Off, as its token would cross the network in the clear.
  // Turn it on for hosts on a private network. See "Switches" in journal/admin-api.md.
  bool allow_plain_http = false;
};

// Writes a folder to copy to every host of a test region: its configuration, secrets and founding marks, the
// cluster.json for `lab run --region`, and a script that starts one host's nodes or its tap. It touches no
// host, and refuses a folder that is not empty.
[[nodiscard]] absl::Status write_hosts(const HostsOptions& options);

}  // namespace tidegate::lab
