#pragma once

#include <string>

#include "absl/status/status.h"

namespace tidegate::lab {

struct TapOptions {
  std::string lab;      // HOST:PORT, as given to `lab run --taps`.
  std::string servers;  // Those on this host, such as "s3" or "s0-9".
  std::string sink;     // The local IP:PORT that is their next hop.
};

// Sends and records one run's traffic for the servers on this host, so that none of it crosses the network,
// and then hands the records to the lab. It sends packets to this host alone.
[[nodiscard]] absl::Status run_tap(const TapOptions& options);

}  // namespace tidegate::lab
