#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/group.h"
#include "base/node_id.h"

namespace tidegate {

enum class ServerState : std::uint8_t {
  kActive,
  kJoining,  // Counts towards N, but gets no lease until the fleet has made room for it.
  kLeaving,  // Counts towards N, and gets no lease.
};

struct RosterEntry {
  NodeId id;
  std::string address;  // HOST:PORT of its control port. Messages for `id` go nowhere else.
  ServerState state = ServerState::kActive;
  bool stopped = false;  // A leaver that has confirmed its stop, or that the operator has declared off.
  bool cordoned =
      false;  // It fails its readiness check, so that routers take its traffic away, and forwards on.

  bool operator==(const RosterEntry&) const = default;
};

struct ReplicaEntry {
  NodeId id;
  std::string address;

  bool operator==(const ReplicaEntry&) const = default;
};

[[nodiscard]] constexpr std::uint32_t default_tolerated_dead(std::size_t servers) {
  return servers <= 4 ? 0 : static_cast<std::uint32_t>((servers + 19) / 20);
}

// The part of the configuration that describes the fleet rather than its customers.
struct Region {
  // Fixed when the region is created.
  Rate min_cap{10'000'000};
  std::uint32_t max_servers = 1024;
  std::uint32_t tolerated_dead = 0;  // K: dead servers that do not stop the rest from going headless.

  std::vector<RosterEntry> servers;  // Sorted by id. N is its size.
  std::uint64_t roster_version = 0;  // Changes whenever a server enters or leaves `servers`.

  // `next_replicas` is empty unless a change is under way, and then differs by one replica at most.
  std::vector<ReplicaEntry> replicas;
  std::vector<ReplicaEntry> next_replicas;

  bool operator==(const Region&) const = default;
};

}  // namespace tidegate
