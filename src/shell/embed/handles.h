#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "daemon/server_host.h"
#include "embed/c_interface.h"
#include "embed/duties.h"
#include "embed/held_buffers.h"
#include "embed/library_log.h"
#include "node/neighbour_gate.h"
#include "node/worker.h"
#include "packet/ip.h"

// What the C interface's handles point to.

// The one-thread cycle has one too, which it keeps to itself.
struct alignas(64) tidegate_worker {  // NOLINT(readability-identifier-naming): C's name.
  // When what has passed in this batch must have left. kLongAgo if it may not leave any more.
  [[nodiscard]] tidegate::Instant deadline() const;

  [[nodiscard]] bool may_send_late(const tidegate::PacketHeader& header) const;

  // Whether a parsed VXLAN datagram is ARP or neighbour discovery that passes uncharged.
  [[nodiscard]] bool admits_neighbours(tidegate::Instant now, std::span<const std::byte> datagram,
                                       tidegate::PacketFault fault, const tidegate::PacketHeader& header,
                                       const tidegate_tunnel& from) const;

  // Before the batch ends. A data plane that was never allowed to send has sent nothing.
  void close_books();

  tidegate::Worker& worker;
  tidegate::PacketCounters& counters;
  tidegate::Reminders& reminders;
  tidegate::Instant origin;  // Of the caller's readings of the clock.
  std::unique_ptr<tidegate::NeighbourGate> neighbours = std::make_unique<tidegate::NeighbourGate>(worker);
  std::unique_ptr<tidegate::embed::Duties> duties = std::make_unique<tidegate::embed::Duties>();
  std::unique_ptr<tidegate::embed::HeldBuffers> held = std::make_unique<tidegate::embed::HeldBuffers>();
  mutable std::uint64_t waited_for = 0;
  std::vector<tidegate::Decision> released{};  // Only in the one-thread cycle.
  tidegate::Scope network{};                   // Of the packets that it is given one by one.

  // In this batch.
  bool has_admitted = false;
  mutable bool was_allowed = false;
  mutable bool was_refused = false;
};

struct tidegate_server {  // NOLINT(readability-identifier-naming): C's name.
  tidegate_server(tidegate::NodeId self, const tidegate::ServerHost::Options& options)
      : host(self, options) {}

  // That of the one-thread cycle.
  [[nodiscard]] tidegate_worker& only_worker() const;

  // On the control thread. The server is not ready while its data plane leaves a duty out.
  void check_duties();

  std::shared_ptr<tidegate::LogThread> log = tidegate::embed::open_log();
  mutable tidegate::ServerHost host;
  tidegate::Instant deadline = tidegate::kLongAgo;
  tidegate::Instant next_duty_check = tidegate::kLongAgo;
  mutable std::vector<tidegate_worker> workers;  // Without workers, the cycle's own.
  std::vector<tidegate_decision> released;       // Only in that cycle.
};
