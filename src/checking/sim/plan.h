#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/region.h"
#include "scenario/scenario.h"
#include "sim/downloads.h"
#include "sim/world.h"
#include "wire/levels.h"

namespace tidegate::sim {

// A fault that scenario files cannot express.
struct Mishap {
  enum class Kind : std::uint8_t {
    kSlowDisk,
    kStuckDisk,
    kFullDisk,
    kLostFeed,      // A server hears no configuration, as when its TCP connections hang and UDP still works.
    kTwin,          // A second process claims the node's name, from another address.
    kDrainServers,  // They are drained and removed, and join again from new addresses after `length`.
    kDeclareOff,    // The same, but they are killed and declared off.
    kReplaceReplica,       // A replica with a new name is added, and this one removed.
    kStoppedClock,         // A pause in which the node's clock stands still, as a virtual machine's does.
    kStoppedClockInBatch,  // The same on servers, between the verdicts on a batch and its sending.
    kSlowLog,   // A replica's log comes at a third of the speed, as over a congested TCP connection.
    kWallStep,  // A server's wall clock is set ahead.
    kFewCores,  // The nodes have only `cores` between them. Their code must take time.
    kTakeover,  // A server is killed, and its next process starts at once from its estate.
    // One of two networks loses all that the nodes send, are sent, or both. The auditor excuses nothing.
    kLostNetwork,
  };

  Kind kind = Kind::kSlowDisk;
  TrueTime at{};
  Duration length{};
  scenario::NodeList target;
  double cores = 0;
  std::uint8_t network = 0;
  bool loses_sent = true;
  bool loses_received = true;
};

[[nodiscard]] std::string_view to_string(Mishap::Kind kind);

// More than the auditor asks for: every second's floor while trouble keeps recurring, or one address's
// traffic.
struct Owed {
  Prefix destination;
  double bytes = 0;  // In every second that ends between `from` and the end of the traffic.
  TrueTime from{};
};

// An operator's change of the region's limits. One that comes before the last is complete replaces it.
struct NewLimits {
  TrueTime at{};
  std::uint32_t min_cap_divisor = 1;  // Of the founding minimum.
  std::uint32_t max_servers = 0;
  std::optional<std::uint32_t> tolerated_dead;  // Or else a zone.
};

// Everything that decides a simulation.
struct Plan {
  scenario::Scenario scenario;
  std::vector<Mishap> mishaps;
  Conditions conditions;
  std::vector<Owed> owed;
  std::vector<Download> downloads;  // To the first group.

  Level level = newest_level();
  OutagePolicy outage_policy = OutagePolicy::kStop;  // The checks make no allowance for it.
  std::uint32_t tolerated_dead = 0;
  std::uint32_t max_servers = Region{}.max_servers;
  std::vector<NewLimits> new_limits;
  std::optional<std::size_t>
      snapshot_bytes;  // The replicas snapshot this often, and ship pieces of this size.

  Duration pause_patience = 5ms;  // How long a server's pause waits for a batch to fall into.

  unsigned callers = 0;  // Concurrent admin clients, whose history must be linearizable.
  Duration time_between_calls{};
  std::optional<TrueTime> import_at;
  bool sells_quotas = false;  // See quota_check.h. It needs a wall clock.

  // Whether the plan ends by repairing everything, so that the region must come back in full.
  bool heals = false;

  // The region runs for so long before the traffic starts. Faults and mishaps in that time have negative
  // times.
  Duration age{};
};

// The plan that `tidegate lab run` would follow.
[[nodiscard]] Plan plan_for(scenario::Scenario scenario);

}  // namespace tidegate::sim
