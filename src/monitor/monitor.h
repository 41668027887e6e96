#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "base/time.h"
#include "http/router.h"
#include "wire/outbox.h"

namespace tidegate {

class AllocatorNode;
class ServerNode;

// What the shell counts round its sockets, since the process started. An allocator has no data port.
struct PortCounters {
  std::uint64_t received_packets = 0;
  std::uint64_t malformed_packets = 0;
  std::uint64_t socket_dropped_packets = 0;  // The kernel dropped them, as the data socket was full.
  std::uint64_t unsent_packets = 0;          // Admitted, but refused by the kernel or past their deadline.
  std::uint64_t control_bytes_sent = 0;
  std::uint64_t control_messages_refused = 0;  // Malformed, or not authenticated.
};

// What a monitor needs from the daemon that it runs in.
template <typename Node>
struct MonitorHost {
  NodeId self;
  std::filesystem::path directory;  // The node's own. The monitor keeps one database in it.

  // Queues brief work for the node's thread, from any thread. It may be dropped once the node is stopping.
  std::function<void(std::function<void(Instant now, Node& node)>)> post;

  // Used on the node's thread only.
  Outbox* outbox = nullptr;
  std::function<PortCounters()> counters;
};

// Runs a node's telemetry on a thread of its own, so that neither its disk nor its queries can delay a lease.
class Monitor {
 public:
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Monitor>> start(MonitorHost<ServerNode> host);
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Monitor>> start(MonitorHost<AllocatorNode> host);

  // The HTTP server must have stopped. Tasks that were posted earlier may still run, and then do nothing.
  virtual ~Monitor() = default;

  // Hands over an Envelope's `telemetry`. Never blocks.
  virtual void receive(NodeId from, const wire::TelemetryMessage& message) = 0;

  // Adds /metrics and, on an allocator, the status page and the calls behind `explain` and `usage`.
  virtual void add_routes(http::Router& router) = 0;

  // Closes a server's usage record in a planned stop, so that its absence is not marked as a gap. Call it once
  // the node has left, and keep the node's thread running until `done` is called there, or for a second.
  virtual void finish(std::function<void()> done) = 0;
};

}  // namespace tidegate
