#pragma once

#include <memory>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "lab/evidence.h"
#include "lab/notebook.h"
#include "lab/packet_log.h"
#include "lab/run_clock.h"
#include "lab/sinks.h"
#include "net/endpoint.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

// Whatever sends a scenario's packets and records their fate in a PacketLog.
class Traffic {
 public:
  virtual ~Traffic() = default;

  // How long before its start the traffic must be told of it.
  [[nodiscard]] virtual Duration lead_time() const = 0;

  virtual void start(const RunClock& clock) = 0;

  // Call it several times a second, so that packets lost in a full sink can be placed in time.
  virtual void look(Duration now) = 0;

  // For the progress line, once a second.
  [[nodiscard]] virtual std::string status() = 0;

  // Call it kDrainTime after the scenario's end. The log is then complete.
  virtual void finish(Notebook& notebook, Evidence& evidence) = 0;

  static constexpr Duration kDrainTime = 1200ms;  // Longer than a server may hold a packet.
};

// The servers that one host sends to, and where it hears from them.
struct Outlet {
  std::span<const Endpoint> data_ports;  // Of all servers, by number.
  std::vector<std::uint16_t> servers;    // Sorted.
  Sinks& sinks;
  bool sink_for_each_server = false;  // Sink socket i hears from server i alone.
};

// Generators and sinks in this process. What the arguments refer to must outlive it.
[[nodiscard]] std::unique_ptr<Traffic> local_traffic(const scenario::Scenario& scenario, const Outlet& outlet,
                                                     PacketLog& log);

// The number of cores that this process may run on.
[[nodiscard]] unsigned usable_cores();

// The most records that the traffic of these sorted servers can need, or an error if this machine has no room
// for them.
[[nodiscard]] absl::StatusOr<std::size_t> records_needed(const scenario::Scenario& scenario,
                                                         std::span<const std::uint16_t> servers);

}  // namespace tidegate::lab
