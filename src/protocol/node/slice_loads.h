#pragma once

#include <map>

#include "node/status.h"
#include "session/service.h"
#include "wire/lease.pb.h"

namespace tidegate {

// How busy each replica's slice threads are, by its own word. Only operators use it.
class SliceLoads {
 public:
  [[nodiscard]] static wire::SliceLoad measure(Instant now, const SliceService& slices);

  void note(NodeId replica, const wire::SliceLoad& load) { loads_[replica] = load; }

  // Fills in its threads, for the shards that it is known to own.
  void describe(FleetReplica& replica) const;

 private:
  std::map<NodeId, wire::SliceLoad> loads_;
};

}  // namespace tidegate
