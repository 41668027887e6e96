#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/lease_state.h"
#include "base/region.h"
#include "base/shard_set.h"
#include "base/time.h"
#include "lease/outage/override.h"

namespace tidegate {

struct ServerCounters {
  std::uint64_t unknown_passed_packets = 0;  // Neither address is in a group.
  std::uint64_t unknown_passed_bytes = 0;
  std::uint64_t unknown_dropped_packets = 0;  // The server could not be sure that an address is in no group.
  std::uint64_t unknown_dropped_bytes = 0;
  std::uint64_t out_of_service_packets = 0;  // Dropped before the first lease, or after stopping.
  std::uint64_t unpoliced_packets = 0;       // Forwarded without a look at any cap, by the operator's choice.
  std::uint64_t unattributed_packets = 0;    // Those of them that may have been billed to no group.
  std::uint64_t billing_doubts = 0;          // Signs that the kernel dropped packets, and not whose.
  std::uint64_t postponed_bytes = 0;         // They wait in the kernel now, and are not yet billed.
  std::uint64_t leases_won = 0;
  std::uint64_t revocations = 0;  // Times that its clock may have stood still.
  std::uint64_t leases_lost = 0;
  std::uint64_t demand_entries = 0;
  std::uint64_t token_requests = 0;
  std::uint64_t refused_messages = 0;  // Control messages of no known kind.
  Duration outage_policy_time{};       // For which it has gone by the region's outage policy.
};

// A server, as it sees itself.
struct ServerStatus {
  NodeId id;
  LeaseState lease_state = LeaseState::kStarting;
  bool ready = false;
  bool vouched = false;
  bool current = false;  // Addresses in no group, and shadow groups, pass.
  Override override;
  std::uint64_t applied_version = 0;
  ServerCounters counters;
  OutagePolicy policy_in_use = OutagePolicy::kStop;
  Instant last_packet = kLongAgo;
};

// A server, as one replica sees it.
struct FleetServer {
  NodeId id;
  ServerState state = ServerState::kActive;
  std::optional<Duration> last_heard;  // How long ago. Its lease state and version are as of then.
  LeaseState lease_state = LeaseState::kStarting;
  bool leased = false;  // These three are false unless it said so less than a lease's length ago.
  bool ready = false;
  bool vouched = false;
  std::uint64_t applied_version = 0;
  std::uint64_t prepared_version = 0;  // Lower while it is still building an import's table.
  std::uint64_t recorded_version = 0;  // That its disk has. See is_binding().
  Override override;
  Duration idle{};  // How long it has been cordoned with no packet arriving.
  bool disk_fails = false;
  std::string port_fault;  // Any bytes. Empty while its ports are sound.
  OutagePolicy policy_in_use = OutagePolicy::kStop;
  std::optional<Level> newest_level;  // That its program knows, if it has been heard lately.
  bool is_reached = false;            // By any replica, as far as each has lately said.
  bool is_far = false;  // Its round trip to this replica has lately been longer than the floor allows.
};

// One of the threads that a replica may use for slices.
struct FleetThread {
  ShardSet shards;
  double busy = 0;  // The part of a core that those took in the last second or so.
};

// A replica, as one replica sees it.
struct FleetReplica {
  NodeId id;
  std::optional<Duration> last_heard;
  bool serving = false;  // It has caught up since its start, and renews leases.
  std::uint64_t applied_version = 0;
  std::vector<NodeId> missed;  // Servers that it is out of touch with, and another replica is not.
  bool trusts_disk = false;    // False for this one, which has its own word for that.
  ShardSet shards;             // That it owns, if this replica is in touch with it.
  std::vector<FleetThread> threads;
  std::optional<Level> newest_level;  // As a server's.
};

struct FleetStatus {
  NodeId self;
  std::optional<NodeId> leader;  // Orders configuration changes.
  std::optional<NodeId> owner;   // Owns the most shards, or is the first of those.
  std::uint64_t version = 0;     // Of the configuration that this replica has applied.
  std::vector<FleetServer> servers;
  std::vector<FleetReplica> replicas;
  std::vector<NodeId> awaited;  // A joining replica gets no vote until it reaches these servers.
  ShardMap shards;
  bool can_tell_silence = false;  // Enough replicas have listened for long enough.
};

}  // namespace tidegate
