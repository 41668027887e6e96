#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "sim/admin.h"
#include "sim/fleet.h"

namespace tidegate::sim {

// Calls `act` with the fault's roles resolved, as soon as replicas hold them. It gives up after a second, and
// passes nothing.
void resolve_soon(World& world, const Fleet& fleet, const scenario::Fault& fault,
                  const std::function<void(std::optional<scenario::ResolvedFault>)>& act, TrueTime due);

// Loads a scenario's groups and plays its events, recording changes and reads for the auditor.
class EventPlayer {
 public:
  EventPlayer(World& world, Fleet& fleet, Admin& admin, const scenario::Scenario& scenario)
      : world_(world), fleet_(fleet), admin_(admin), scenario_(scenario) {}

  void load_groups(const std::function<void()>& loaded);
  void start() { await(0); }

  // Reads each group that a change has named.
  void read_changed_groups();

 private:
  void await(std::uint32_t event);
  void fire(std::uint32_t event);
  void send_due_changes();
  void send_change(std::uint32_t event);
  [[nodiscard]] const scenario::Change& change_of(std::uint32_t event) const;
  void read_group(std::uint32_t group);

  World& world_;
  Fleet& fleet_;
  Admin& admin_;
  const scenario::Scenario& scenario_;
  std::map<std::uint32_t, bool> unanswered_;  // Events that have fired, and whether each has been sent.
  std::set<std::uint32_t> changed_groups_;
};

}  // namespace tidegate::sim
