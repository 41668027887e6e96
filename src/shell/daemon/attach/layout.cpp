#include "daemon/attach/layout.h"

#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <linux/tc_act/tc_mirred.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "base/status.h"
#include "daemon/attach/hook.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// What a device does with the packets that it is given.
enum class Way : std::uint8_t {
  kOut,      // They leave the namespace, by it or by its fixed lower device.
  kStacked,  // It hands frames to the devices below as they are.
  kBridge,
  kTunnel,
  kPair,  // A veth with both ends here.
  kUnknown,
};

bool is_one_of(const Device& device, std::initializer_list<std::string_view> kinds) {
  return std::ranges::count(kinds, device.kind) > 0;
}

bool has_siblings(const Device& device) {
  return is_one_of(device, {"ipvlan", "ipvtap", "macvlan", "macvtap"});
}

Way way_of(const Device& device) {
  if (device.leads_elsewhere || is_one_of(device, {"", "dsa", "dummy", "ifb", "macsec", "netkit", "tun"}))
    return Way::kOut;
  if (device.kind == "veth") return Way::kPair;
  if (device.kind == "bridge") return Way::kBridge;
  if (has_siblings(device) || is_one_of(device, {"bond", "team", "vlan"})) return Way::kStacked;
  return is_tunnel(device) ? Way::kTunnel : Way::kUnknown;
}

class Sorter {
 public:
  explicit Sorter(const Layout& layout) : layout_(layout) {
    for (const Device& device : layout.devices) by_index_[device.index] = device;
    for (const Device& device : layout.devices) {
      if (device.lower != 0) lowers_.emplace(device.index, device.lower);
      if (is_one_of(by_index_[device.master], {"bond", "team"})) lowers_.emplace(device.master, device.index);
    }
  }

  Exit exit_of(const Device& device) {
    const Way way = way_of(device);
    const std::vector<int> stack = stack_from(device.index);
    const bool goes_on = has_more_to_do(device) || (way == Way::kStacked && needs_program_below(stack));
    // Before a queue, only its address tells whether a frame is for a sibling.
    const bool hides_way =
        has_siblings(device) && layout_.queued.contains(device.index) && siblings_on(device) == 0;
    const bool is_known =
        way != Way::kUnknown && !(goes_on && (hides_way || layout_.timed.contains(device.index)));
    Exit exit{.device = device.index, .traits = traits_of(device), .below = stack};
    if (!is_known) {
      // PPP, mostly over Ethernet, passes no firewall on its way there.
      exit.is_proved = device.kind == "ppp";
      exit.below = {device.index};
      for (const Device& any : layout_.devices) {
        if (any.index != device.index && way_of(any) != Way::kUnknown) exit.below.push_back(any.index);
      }
      return exit;
    }
    if (goes_on) {
      exit.traits |=
          kSendsDown | (way == Way::kPair ? kReenters : 0) | (has_siblings(device) ? kHasSiblings : 0);
      exit.below = {device.index};
      exit.siblings_on = siblings_on(device);
      if (has_siblings(device) && exit.siblings_on == 0) exit.traits |= kHidesSiblings;
    }
    add_detours(exit.below);
    // Packets that have not been routed come to it by other ways too, so a mirror's copy may take their bill.
    if (layout_.mirrored_to.contains(device.index) && (exit.traits & kMonitor) == 0) exit.is_proved = false;
    return exit;
  }

 private:
  [[nodiscard]] bool is_attached(const Device& device) const {
    return std::ranges::count(layout_.attached, device.name) > 0;
  }

  // An ipvlan adds no address, and a VXLAN device lists those of its far ends instead.
  int siblings_on(const Device& device) {
    return is_one_of(device, {"macvlan", "macvtap"}) && by_index_[device.lower].kind != "vxlan" ? device.lower
                                                                                                : 0;
  }

  // Whether its packets stay in the machine, for a device that is not known beforehand. An attached end of a
  // veth would write a new note.
  bool has_more_to_do(const Device& device) {
    const Way way = way_of(device);
    return way == Way::kBridge || way == Way::kTunnel ||
           (way == Way::kPair && !is_attached(by_index_[device.peer]) && !ends_at(by_index_[device.peer]));
  }

  // Whether the kernel has no use for what comes in there, so that it is for a switch in user space.
  [[nodiscard]] bool ends_at(const Device& peer) const {
    return peer.master == 0 && !layout_.addressed.contains(peer.index) &&
           !layout_.redirecting.contains(peer.index) &&
           std::ranges::count(layout_.devices, peer.index, &Device::lower) == 0;
  }

  bool needs_program_below(const std::vector<int>& stack) {
    return std::any_of(stack.begin() + 1, stack.end(), [&](int index) {
      const Device& lower = by_index_[index];
      return is_attached(lower) || has_more_to_do(lower) || way_of(lower) == Way::kUnknown;
    });
  }

  // The device, and all that are fixed below it.
  [[nodiscard]] std::vector<int> stack_from(int device) const {
    std::vector<int> stack{device};
    for (std::size_t i = 0; i < stack.size(); ++i) {
      for (auto [lower, end] = lowers_.equal_range(stack[i]); lower != end; ++lower)
        add(stack, lower->second);
    }
    return stack;
  }

  // A filter behind the program may send packets through other devices. IFB devices also queue incoming
  // packets, so they count only once the programs have seen one hand a packet back.
  void add_detours(std::vector<int>& below) {
    const auto has_any_of = [&](const std::set<int>& devices) {
      return std::ranges::any_of(below, [&](int device) { return devices.contains(device); });
    };
    if (has_any_of(layout_.filtered)) {
      for (const int target : layout_.redirected_to) {
        if (by_index_[target].kind == "ifb") continue;
        for (const int device : stack_from(target)) add(below, device);
      }
    }
    if (!has_any_of(layout_.returned_to)) return;
    for (const int device : layout_.returned_from) add(below, device);
  }

  std::uint32_t traits_of(const Device& device) {
    const bool is_port = by_index_[device.master].kind == "bridge";
    const bool is_monitor =
        (layout_.mirrored_to.contains(device.index) || layout_.copied_to.contains(device.index)) &&
        !is_port && !layout_.redirected_to.contains(device.index);
    const bool is_card = device.kind.empty() && !device.has_no_parent;
    const bool is_foreign =
        !is_attached(device) && device.peer == 0 && (is_card || is_one_of(device, {"tun", "veth"}));
    const bool has_guard = layout_.guards.contains(device.index) && (is_port || device.master == 0);
    std::uint32_t guard = has_guard ? layout_.guards.at(device.index) : 0;
    if (layout_.has_diversions) guard &= ~std::uint32_t{kOnlyWatched};
    const bool filters_first = std::ranges::any_of(stack_from(device.index), [&](int index) {
      const Device& lower = by_index_[index];
      return lower.kind == "bridge" && (layout_.bridges_call_firewall || lower.calls_firewall);
    });
    return (is_attached(device) ? kAttached : 0) | guard | (filters_first ? kFiltersFirst : 0) |
           (is_port ? kPort : 0) | (is_monitor ? kMonitor : 0) | (is_foreign ? kForeign : 0) |
           (layout_.timed.contains(device.index) ? kTimed : 0) | (device.kind == "ifb" ? kReturns : 0) |
           (way_of(device) == Way::kTunnel ? kWraps : 0);
  }

  static void add(std::vector<int>& devices, int device) {
    if (std::ranges::count(devices, device) == 0) devices.push_back(device);
  }

  const Layout& layout_;
  std::map<int, Device> by_index_;
  std::multimap<int, int> lowers_;
};

// Every device that is up has some of the kernel's own.
bool has_route(const Device& device) {
  bool is_found = false;
  const auto take = [&](std::string_view entry) {
    is_found |= netlink::value_of<rtmsg>(entry).rtm_protocol != RTPROT_KERNEL;
  };
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    const std::string question = netlink::bytes_of(rtmsg{.rtm_family = family}) +
                                 netlink::attribute(RTA_OIF, netlink::bytes_of(device.index));
    netlink::dump(RTM_GETROUTE, question, take, NETLINK_ROUTE, /*is_filtered=*/true).IgnoreError();
  }
  return is_found;
}

// The kernel numbers the actions of each message from 0.
void read_mirred_actions(std::string_view entry, Layout& layout) {
  using netlink::find_attribute;
  const std::string_view table =
      find_attribute(entry.substr(std::min(entry.size(), sizeof(tcamsg))), TCA_ROOT_TAB);
  for (std::uint16_t number = 0; number <= TCA_ACT_MAX_PRIO; ++number) {
    const auto mirred = netlink::value_of<tc_mirred>(
        find_attribute(find_attribute(find_attribute(table, number), TCA_ACT_OPTIONS), TCA_MIRRED_PARMS));
    layout.has_diversions |= mirred.eaction != 0 && mirred.eaction != TCA_EGRESS_MIRROR;
    if (mirred.eaction == TCA_EGRESS_MIRROR) layout.mirrored_to.insert(static_cast<int>(mirred.ifindex));
    if (mirred.eaction == TCA_EGRESS_REDIR) layout.redirected_to.insert(static_cast<int>(mirred.ifindex));
  }
}

}  // namespace

std::vector<Exit> sort_exits(const Layout& layout) {
  Sorter sorter(layout);
  std::vector<Exit> exits;
  exits.reserve(layout.devices.size());
  for (const Device& device : layout.devices) exits.push_back(sorter.exit_of(device));
  std::set<int> second_hand = layout.mirrored_to;
  second_hand.insert(layout.copied_to.begin(), layout.copied_to.end());
  for (const Exit& exit : exits) second_hand.insert(exit.below.begin() + 1, exit.below.end());
  for (Exit& exit : exits) exit.traits |= second_hand.contains(exit.device) ? 0 : kFirstHand;
  return exits;
}

absl::StatusOr<std::vector<std::uint64_t>> added_addresses_of(int device) {
  std::vector<std::uint64_t> addresses;
  const auto take = [&](std::string_view entry) {
    const std::string_view address =
        netlink::find_attribute(entry.substr(std::min(entry.size(), sizeof(ndmsg))), NDA_LLADDR);
    if ((netlink::value_of<ndmsg>(entry).ndm_flags & NTF_SELF) != 0 &&
        netlink::value_of<std::uint8_t>(address) % 2 == 0)
      addresses.push_back(netlink::value_of<std::uint64_t>(address));
  };
  const ifinfomsg question{.ifi_family = AF_BRIDGE, .ifi_index = device};
  TIDEGATE_TRY(netlink::dump(RTM_GETNEIGH, netlink::bytes_of(question), take));
  return addresses;
}

std::uint32_t guard_of(const Device& device) {
  const Hook hook{device.index, Hook::Side::kIncoming};
  const bool is_alone = hook.count_all().value_or(0) == 1;
  if (!is_alone && hook.count_programs().value_or(0) != 1) return 0;
  const auto has_none_added = [](int index) {
    const auto added = added_addresses_of(index);
    return added.ok() && added->empty();
  };
  const bool shares_link =
      !has_none_added(device.index) || (device.master != 0 && !has_none_added(device.master));
  return (is_alone ? kGuarded : kOnlyWatched) | (shares_link ? kSharesLink : 0);
}

absl::Status read_layout(Layout& layout) {
  using netlink::attribute;
  TIDEGATE_ASSIGN(layout.devices, list_devices());
  layout.bridges_call_firewall =
      std::ranges::any_of(std::array{"iptables", "ip6tables"}, [](const char* kind) {
        return std::ifstream(std::string("/proc/sys/net/bridge/bridge-nf-call-") + kind).get() == '1';
      });
  layout.has_diversions = false;
  layout.mirrored_to = layout.redirected_to = layout.filtered = layout.redirecting = layout.addressed = {};
  TIDEGATE_TRY(netlink::list(RTM_GETADDR, ifaddrmsg{}, [&](const ifaddrmsg& address, std::string_view) {
    if (address.ifa_scope != RT_SCOPE_LINK) layout.addressed.insert(static_cast<int>(address.ifa_index));
  }));
  for (const Device& device : layout.devices) {
    if (device.peer != 0 && device.master == 0 && device.is_up && !layout.addressed.contains(device.index) &&
        has_route(device))
      layout.addressed.insert(device.index);
  }
  const std::string kind = attribute(TCA_ACT_KIND, std::string("mirred\0\0", 8));
  // It fails on a kernel without tc actions, which then has none.
  netlink::dump(RTM_GETACTION, netlink::bytes_of(tcamsg{}) + attribute(TCA_ROOT_TAB, attribute(1, kind)),
                [&](std::string_view entry) { read_mirred_actions(entry, layout); })
      .IgnoreError();
  const auto is_target = [&](const Device& device) {
    return device.kind != "ifb" && layout.redirected_to.contains(device.index);
  };
  if (std::ranges::none_of(layout.devices, is_target)) return absl::OkStatus();
  for (const Device& device : layout.devices) {
    if (Hook{device.index, Hook::Side::kOutgoing}.count_all().value_or(0) > 1)
      layout.filtered.insert(device.index);
    if (device.peer != 0 && Hook{device.index, Hook::Side::kIncoming}.count_all().value_or(0) > 0)
      layout.redirecting.insert(device.index);
  }
  return absl::OkStatus();
}

}  // namespace tidegate::attach
