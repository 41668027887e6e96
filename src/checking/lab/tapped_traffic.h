#pragma once

#include <memory>
#include <span>

#include "lab/traffic.h"

namespace tidegate::lab {

// Traffic that taps (tap.h) send and record on the servers' own hosts. They reach the lab at `address`, over
// TCP and UDP. Returns once every server has a tap that is ready. The scenario and the log must outlive it.
[[nodiscard]] absl::StatusOr<std::unique_ptr<Traffic>> tapped_traffic(const scenario::Scenario& scenario,
                                                                      std::span<const Endpoint> data_ports,
                                                                      const std::string& address,
                                                                      PacketLog& log);

}  // namespace tidegate::lab
