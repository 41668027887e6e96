#pragma once

#include <map>

#include "datapath/gate_table.h"
#include "session/reserve_notes.h"

namespace tidegate {

// Keeps the reserves while no owner does. The even shares add up to a whole cap, so a server without a lease
// tells its peers of a backlog that it cannot repay, and they make room for it.
class PeerReserves {
 public:
  PeerReserves(NodeId self, GateTable& gates, Outbox& outbox)
      : self_(self), gates_(gates), notes_(self, outbox) {}

  void receive(Instant now, const wire::ReserveNotice& notice) { notes_.receive(now, notice); }

  // Call it about as often as heartbeats leave.
  void follow(Instant now, const Region& region, bool is_leased);

 private:
  void tell(Instant now, const Region& region, bool is_leased);

  NodeId self_;
  GateTable& gates_;
  ReserveNotes notes_;
  std::map<CapId, Share> told_;
};

}  // namespace tidegate
