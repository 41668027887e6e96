#pragma once

#include <cstdint>
#include <set>

#include "absl/status/status.h"
#include "config/machine.h"
#include "consensus/replica.h"
#include "wire/outbox.h"

namespace tidegate {

// Replicas that are all on old disks pass their gates if the servers answer late. This finds that out
// afterwards, on the leader, and tells the other replicas. From then on each is to hear nothing and answer no
// call, as if it still waited at its gate.
//
// A server shows it by a version that the leader lacks even after a read, or by its witness's mark.
class LossGuard {
 public:
  LossGuard(NodeId self, consensus::Replica& replica, const ConfigMachine& config, Outbox& outbox)
      : self_(self), replica_(replica), config_(config), outbox_(outbox) {}

  // Call it after the replica has had the message.
  void receive(Instant now, NodeId from, const wire::Envelope& message);

  // Once it is not OK, it stays so.
  [[nodiscard]] const absl::Status& status() const { return status_; }

 private:
  void check_version(Instant now, NodeId server, ConfigVersion version);
  void stop_all(const std::set<std::uint32_t>& servers);
  void stop(const wire::LostChanges& lost);

  NodeId self_;
  consensus::Replica& replica_;
  const ConfigMachine& config_;
  Outbox& outbox_;
  bool reading_ = false;
  absl::Status status_;
};

}  // namespace tidegate
