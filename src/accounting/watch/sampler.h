#pragma once

#include <optional>

#include "base/counters.h"
#include "node/server_node.h"
#include "watch/collected_traffic.h"

namespace tidegate::monitor {

// What a server's monitor copies from its node, to work on in its own thread.
struct ServerLook {
  Instant at;
  Instant last_stalled = kLongAgo;
  ServerStatus status;
  NodeCounters counters;
  std::optional<Region> region;  // At least if it changed.
  consensus::RegionId region_id = consensus::kUnknownRegion;
  std::uint64_t region_changes = 0;
  std::optional<CollectedTraffic> collected;
  std::size_t waiting_lines = 0;  // A measure of its memory, if it has to wait for the monitor's thread.
};

// On the node's thread. Takes the traffic since the last call.
[[nodiscard]] CollectedTraffic collect_traffic(Instant now, ServerNode& node);

// Decides what a server's record says of the time between two looks, and whether its bill can be trusted.
class Sampler {
 public:
  // `seen` has collected traffic. The last `doubted` seconds may have been billed for packets that were lost.
  [[nodiscard]] telemetry::Sample take(const ServerLook& seen, bool exiting, telemetry::Second doubted = 0);

  [[nodiscard]] Instant last_taken() const { return last_sampled_.at; }

 private:
  [[nodiscard]] telemetry::Condition condition_since_last_sample(const ServerLook& seen) const;

  ServerLook last_sampled_{.at = kLongAgo};
};

// A server that has forwarded without any table has no statements to say so, and tells the allocators.
void tell_if_unbilled(const telemetry::Sample& sample, const ServerLook& seen,
                      std::span<const NodeId> allocators, Outbox& outbox);

}  // namespace tidegate::monitor
