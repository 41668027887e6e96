#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "sim/fleet.h"

namespace tidegate::sim {

// The auditor expects a node to work two seconds after its start. Two kinds cannot, and this tells it of
// them. It goes by the faults alone. All that it asks a node is whether it has been ready, which ends that
// node's excuse: so a node that fails to start, or to lead, earns none for itself or for another.
//
// A server forwards nothing before its first lease, for which it must reach a majority of replicas.
//
// A replica must rule out that its disk is old. That takes every other replica, or else witnesses: every
// server on the disk on which it was enlisted, or enough of those that were witnesses under the last leader.
// If a replica has lost its disk, one that holds every change must be in reach too. Leases need none of that
// of a replica that has merely been restarted in order.
class Excuses final : private Sleeper {
 public:
  Excuses(World& world, const Fleet& fleet);

  void start() { wake(0); }

 private:
  struct ServerSeat {
    TrueTime in_touch_since{};  // With every replica's machine.
    bool in_touch = false;

    // When it was last surely a witness, and which process had the seat.
    TrueTime enlisted_at = -kForever;
    const ServerProcess* enlisted = nullptr;
    bool listed = false;  // No leader can have struck it off since.

    std::optional<std::size_t> doubt;  // Indexes History::doubts.
  };

  struct ReplicaSeat {
    TrueTime sound_since =
        -kForever;  // It has had no excuse, a good disk, and every replica that runs in reach.
    TrueTime last_ready = -kForever;
    bool holds_all = true;  // No change can have been saved without it.
    std::optional<std::size_t> doubt;
  };

  void wake(std::uint32_t tag) override;
  void follow_replicas(bool may_be_led);
  void follow_servers(bool may_be_led);
  void set(std::optional<std::size_t>& doubt, const Process& process, bool excused);

  [[nodiscard]] bool is_excused(const ServerProcess& server) const;
  [[nodiscard]] bool is_excused(const AllocatorProcess& replica) const;
  [[nodiscard]] bool must_serve(const AllocatorProcess& replica) const;
  [[nodiscard]] bool was_restarted_in_order(const AllocatorProcess& replica) const;
  [[nodiscard]] bool has_witnesses() const;
  [[nodiscard]] bool linked(const Process& one, const Process& other) const;
  [[nodiscard]] bool is_majority(std::ptrdiff_t replicas) const;
  [[nodiscard]] const ReplicaSeat& seat_of(const AllocatorProcess& replica) const {
    return replicas_[replica.identity().seat.index];
  }

  World& world_;
  const Fleet& fleet_;
  TrueTime last_led_ = -kForever;  // When the faults last left no excuse for having no leader.
  std::vector<ServerSeat> servers_;
  std::vector<ReplicaSeat> replicas_;
};

}  // namespace tidegate::sim
