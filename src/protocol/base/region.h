#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/group.h"
#include "base/key_serial.h"
#include "base/level.h"
#include "base/node_id.h"
#include "base/outage_policy.h"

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
      false;         // It fails its readiness check, so that routers take its traffic away, and forwards on.
  std::string zone;  // Its failure domain. Empty if none is named.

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

// What the proofs of the caps rest on. All nodes must agree on it, so it changes in two steps.
struct RegionLimits {
  Rate min_cap{10'000'000};
  std::uint32_t max_servers = 1024;
  std::uint32_t tolerated_dead = 0;  // K: dead servers that do not stop the rest from going headless.

  // If there are any, K holds within each of them, and a minority of them may be dead as well.
  std::vector<std::string> zones;

  bool operator==(const RegionLimits&) const = default;
};

// The part of the configuration that describes the fleet rather than its customers.
struct Region : RegionLimits {
  // While a change is under way. Nodes obey these as well, until every server is known to.
  std::optional<RegionLimits> next_limits;
  std::uint64_t limits_version = 0;  // Rises whenever `next_limits` changes.

  std::vector<RosterEntry> servers;  // Sorted by id. N is its size.
  std::uint64_t roster_version = 0;  // Changes whenever a server enters or leaves, and with `limits_version`.

  // `next_replicas` is empty unless a change is under way, and then differs by one replica at most.
  std::vector<ReplicaEntry> replicas;
  std::vector<ReplicaEntry> next_replicas;
  std::map<NodeId, std::string> replica_zones;  // Only for operators.

  KeySerials key_serials;

  Level level = kFirstLevel;  // At which nodes speak and write. It only rises.
  OutagePolicy outage_policy = OutagePolicy::kStop;

  bool operator==(const Region&) const = default;

  [[nodiscard]] std::vector<RegionLimits> obeyed_limits() const {
    return next_limits ? std::vector<RegionLimits>{*this, *next_limits} : std::vector<RegionLimits>{*this};
  }
  [[nodiscard]] const RegionLimits& coming_limits() const { return next_limits ? *next_limits : *this; }
  [[nodiscard]] Rate lowest_allowed_cap() const { return std::max(min_cap, coming_limits().min_cap); }
};

}  // namespace tidegate
