#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>

#include "base/time.h"
#include "packet/verdict.h"

namespace tidegate {

// Knows the last held packet of each flow, so that a sparse flow can pass others and still stay in order.
// Flows that share a name are taken for one, which can only keep them from passing.
class FlowOrder {
 public:
  using Name = std::uint64_t;

  struct Flow {
    std::uint32_t held = 0;
    bool knows_last = true;  // Not once the last has been dropped, while earlier ones are still held.
    Ticket last = 0;
  };

  // Null if it has no packets held.
  [[nodiscard]] const Flow* find(Name name) const {
    const auto found = flows_.find(name);
    return found == flows_.end() ? nullptr : &found->second;
  }

  void add(Name name, Ticket ticket) {
    Flow& flow = flows_[name];
    flow = {flow.held + 1, true, ticket};
  }

  void remove(Name name, Ticket ticket) {
    const auto found = flows_.find(name);
    Flow& flow = found->second;
    flow.knows_last &= flow.last != ticket;
    if (--flow.held == 0) flows_.erase(found);
  }

  // Notes a long packet, and returns when the flow had its last one.
  Instant note_long_packet(Name name, Instant now) {
    return std::exchange(long_at_[name % long_at_.size()], now);
  }

 private:
  absl::flat_hash_map<Name, Flow> flows_;
  std::array<Instant, 1021> long_at_{};
};

}  // namespace tidegate
