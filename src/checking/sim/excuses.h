#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "sim/fleet.h"

namespace tidegate::sim {

// The auditor expects a node to work two seconds after its start. By design, two kinds cannot, and this tells
// it of them. It goes by the faults in force, and never by a node's own account of why it waits.
//
// A server forwards nothing before its first lease, for which it must reach a majority of serving replicas.
//
// A replica must rule out that its disk is old. That takes every other replica, or else intact disks and
// witnesses: every server on the disk on which it was enlisted, or enough of those that were witnesses when
// the region last had a leader. Leases need none of that of a replica that has merely been restarted in
// order.
class Excuses final : private Sleeper {
 public:
  Excuses(World& world, const Fleet& fleet);

  void start() { wake(0); }

 private:
  // When a server was last a witness under a leader, and which process had the seat.
  struct Enlistment {
    TrueTime at = -kForever;
    const ServerProcess* server = nullptr;
  };

  void wake(std::uint32_t tag) override;
  void set(std::optional<std::size_t>& doubt, const Process& process, bool excused);

  [[nodiscard]] bool is_excused(const ServerProcess& server) const;
  [[nodiscard]] bool is_excused(const AllocatorProcess& replica) const;
  [[nodiscard]] bool was_restarted_in_order(const AllocatorProcess& replica) const;
  [[nodiscard]] bool has_witnesses() const;
  [[nodiscard]] bool linked(const Process& one, const Process& other) const;
  [[nodiscard]] bool is_majority(std::ptrdiff_t replicas) const;

  World& world_;
  const Fleet& fleet_;
  TrueTime last_led_{};

  // By seat. A doubt is an index into History::doubts.
  std::vector<TrueTime> in_touch_since_;
  std::vector<bool> reachable_;
  std::vector<Enlistment> enlisted_;
  std::vector<TrueTime> last_served_;
  std::vector<std::optional<std::size_t>> server_doubts_;
  std::vector<std::optional<std::size_t>> replica_doubts_;
};

}  // namespace tidegate::sim
