#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "absl/status/status.h"
#include "config/state/machine.h"
#include "consensus/replica.h"
#include "wire/outbox.h"

namespace tidegate {

// Replicas that are all on old disks pass their gates if the servers answer late. This finds that out
// afterwards, on the leader, and tells the other replicas. From then on each is to hear nothing and answer no
// call, as if it still waited at its gate.
//
// A server shows it by a version that the leader's whole log does not reach, or by its witness's mark.
class LossGuard {
 public:
  LossGuard(NodeId self, consensus::Replica& replica, const ConfigMachine& config, Outbox& outbox)
      : self_(self), replica_(replica), config_(config), outbox_(outbox) {}

  // Call it after the replica has had the message.
  void receive(Instant now, NodeId from, const wire::Envelope& message);

  // Once it is not OK, it stays so.
  [[nodiscard]] const absl::Status& status() const { return status_; }

 private:
  // A server had this version when this replica led in this term, with a log that ended here.
  struct Doubt {
    NodeId server;
    ConfigVersion version = 0;
    consensus::Term term = 0;
    consensus::Index last_index = 0;
    bool confirmed = false;  // By a read since.
  };

  void check_version(Instant now, NodeId server, ConfigVersion version);
  void settle_doubt();
  void stop_all(const std::set<std::uint32_t>& servers);
  void stop(const wire::LostChanges& lost);

  NodeId self_;
  consensus::Replica& replica_;
  const ConfigMachine& config_;
  Outbox& outbox_;
  std::optional<Doubt> doubt_;
  absl::Status status_;
};

}  // namespace tidegate
