#pragma once

#include <cstdint>

#include "base/node_id.h"
#include "base/time.h"

namespace tidegate::wire {
class TelemetryMessage;
}  // namespace tidegate::wire

namespace tidegate::sim {

// What runs in a process beside its node, as the daemon's monitor does, with a disk of its own.
class Companion {
 public:
  virtual ~Companion() = default;

  virtual void boot(Instant now, std::uint64_t seed) = 0;
  virtual void crash() = 0;
  virtual void receive(Instant now, NodeId from, const wire::TelemetryMessage& message) = 0;
  virtual void observe(Instant /*now*/) {}  // Follows each step of the node.

  // After the node's orderly stop.
  [[nodiscard]] virtual bool may_exit(Instant /*now*/) { return true; }

  virtual void save_disk() = 0;
  virtual void replace_disk(bool with_saved_copy) = 0;  // While it is down.
};

}  // namespace tidegate::sim
