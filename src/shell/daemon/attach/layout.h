#pragma once

#include <set>
#include <string>
#include <vector>

#include "daemon/attach/exits.h"
#include "daemon/attach/traits.h"

// Works out what lies between each device's outgoing hook and the wire.
namespace tidegate::attach {

// All that this goes by. The sets are of devices' indexes.
struct Layout {
  std::vector<Device> devices;
  std::vector<std::string> attached;
  std::set<int> mirrored_to;    // By some tc action.
  std::set<int> redirected_to;  // The same.
  std::set<int> copied_to;      // By the firewall.
  std::set<int> filtered;       // They have other outgoing filters than the program.
  std::set<int> redirecting;    // Ends of veths here that have incoming filters, while some action redirects.
  std::map<int, std::uint32_t> guards;  // See guard_of().
  std::set<int> addressed;    // They have an address beyond their link's own, or are veths with a route.
  std::set<int> queued;       // They have a queue.
  std::set<int> timed;        // Their queues send by delivery time, so no note may enter those.
  std::set<int> returned_to;  // These two are as in ExitState.
  std::set<int> returned_from;
  bool has_diversions = false;         // Some tc action does more than mirror packets out of a device.
  bool bridges_call_firewall = false;  // As the module br_netfilter has them do.
};

struct Exit {
  int device = 0;
  std::uint32_t traits = 0;  // All but kHasQueue.
  std::vector<int> below;    // It and the others whose queues its packets may pass before the next program.
  int siblings_on = 0;       // With kHasSiblings: the device that lists their addresses, if one does.

  // Whether a packet that it takes is known to leave, but for those queues. If not, the bill has a gap while
  // members' packets use it.
  bool is_proved = true;
};

[[nodiscard]] std::vector<Exit> sort_exits(const Layout& layout);

// Fills in `devices`, `addressed`, `mirrored_to`, `redirected_to`, `filtered` and `redirecting` from the
// kernel.
[[nodiscard]] absl::Status read_layout(Layout& layout);

// The unicast link addresses that a device takes besides its own. A macvlan adds one to its lower device
// while it is up, and shows by nothing else if it is in another namespace.
[[nodiscard]] absl::StatusOr<std::vector<std::uint64_t>> added_addresses_of(int device);

// For an attached device with no other incoming program: kGuarded, or kOnlyWatched if it has other filters,
// and kSharesLink if that holds. Otherwise 0.
[[nodiscard]] std::uint32_t guard_of(const Device& device);

}  // namespace tidegate::attach
