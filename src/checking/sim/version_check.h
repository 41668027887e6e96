#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/admin.h"
#include "sim/fleet.h"

namespace tidegate::sim {

// Packets show a stale configuration only where traffic presses on what changed. This checks every change:
//
// A server that holds a lease has applied all that was acknowledged two seconds ago.
//
// A headless server has applied all that K + 1 servers of its roster had applied a second ago, and all that
// any K + 1 held together before then, even if they have restarted since.
//
// One that has neither passes unknown addresses only if it has applied all that was acknowledged a second
// ago.
//
// A node that has applied a change goes by its caps: a server in its meters, and the owner in its accounts.
// But no cap rises on a server that lacks a change acknowledged two seconds ago, which may have undone the
// raise. So one that is out of date keeps the cap that it had, or a cut since, though never after two
// seconds in touch with a majority.
class VersionCheck final : private Sleeper {
 public:
  VersionCheck(World& world, const Fleet& fleet, const Admin& admin, const scenario::Scenario& scenario);

  void start() { wake(0); }

 private:
  struct Sample {
    std::uint64_t acknowledged = 0;
    std::uint64_t spread = 0;  // The newest version that K + 1 servers have ever held together.
    std::vector<std::uint64_t>
        applied;                 // By seat. Zero for a server that has not been ready since its start.
    std::vector<bool> in_touch;  // By seat.
    std::map<CapId, std::vector<Rate>> in_force;  // By seat, for the groups that change.
  };

  void wake(std::uint32_t tag) override;
  [[nodiscard]] bool is_in_touch(const ServerProcess& server, std::uint64_t version) const;
  void note_spread();
  void check(const ServerProcess& server);
  void check_caps(AllocatorProcess& replica);
  void check_cap(AllocatorProcess& replica, const Group& group, Direction direction);
  [[nodiscard]] bool may_keep(std::size_t seat, const Group& group, Direction direction) const;
  void check_raises(const Group& group, Direction direction);

  World& world_;
  const Fleet& fleet_;
  const Admin& admin_;
  const scenario::Scenario& scenario_;
  std::set<std::string> changed_groups_;
  std::deque<Sample> samples_;  // Of the last two seconds, newest first.
};

}  // namespace tidegate::sim
