#pragma once

#include <filesystem>
#include <string>

#include "absl/status/status.h"

// A host speaks with the lab over a TapLink:
//
//   host: {format, nodes}
//   lab:  {duration_ms, workers}, then a ServerLoad for each of the host's servers
//   host: {}, once its nodes have been started
//   lab:  {}, once the groups are loaded
//   host: {}, once its servers are ready
//   lab:  {start_unix_ns}
//   lab:  {action, target, value} for each fault; host: {}, once it is in force
//   lab:  {}
//   host: {evidence, skipped_packets, spent}, then the counts of each worker of each of its servers
namespace tidegate::rehearsal {

inline constexpr std::string_view kFormat = "rehearsal 1";

struct HostOptions {
  std::filesystem::path folder;  // This host's copy of the region's files.
  std::string ip;                // The nodes whose control ports have this address are this host's.
  std::string lab;               // HOST:PORT.
};

// Runs one host's nodes for one rehearsal, and ends them.
[[nodiscard]] absl::Status run_host(const HostOptions& options);

}  // namespace tidegate::rehearsal
