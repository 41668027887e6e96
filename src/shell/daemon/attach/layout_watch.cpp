#include "daemon/attach/layout_watch.h"

#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <array>
#include <cmath>
#include <fstream>

#include "base/status.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/traits.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

using netlink::find_attribute, netlink::text_of, netlink::value_of;

constexpr std::uint16_t kNamePrefix = 2;  // NFTA_DEVICE_PREFIX, which older headers lack.

// When a reading that began at `start` may be repeated. A long one then takes a twentieth of the time.
Instant after_rest(Instant start) {
  const Duration length = local_now() - start;
  return length < 5ms ? start : start + 20 * length;
}

template <typename Header>
std::string_view attributes_of(std::string_view entry) {
  return entry.substr(std::min(entry.size(), sizeof(Header)));
}

DeviceSet devices_of_route(std::string_view entry) {
  DeviceSet ways{value_of<int>(find_attribute(attributes_of<rtmsg>(entry), RTA_OIF))};
  for (std::string_view hops = find_attribute(attributes_of<rtmsg>(entry), RTA_MULTIPATH); !hops.empty();) {
    const auto hop = value_of<rtnexthop>(hops);
    ways.insert(hop.rtnh_ifindex);
    hops.remove_prefix(std::min(hops.size(), std::max<std::size_t>(RTNH_ALIGN(hop.rtnh_len), sizeof hop)));
  }
  ways.erase(0);
  return ways;
}

// Any guest can send a router advertisement.
bool is_operators_route(std::string_view entry) {
  const auto route = value_of<rtmsg>(entry);
  return route.rtm_type == RTN_UNICAST && route.rtm_protocol != RTPROT_RA &&
         (route.rtm_family == AF_INET || route.rtm_family == AF_INET6);
}

bool has_gateway(std::string_view entry) {
  return is_operators_route(entry) &&
         std::ranges::any_of(std::array{RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH}, [&](std::uint16_t type) {
           return !find_attribute(attributes_of<rtmsg>(entry), type).empty();
         });
}

// How much of the Internet a route leads to. From 1, which is a /8 or IPv6's /16, that is more than a
// provider's members have, so it counts as a default route.
double reach_of(std::string_view entry) {
  const auto route = value_of<rtmsg>(entry);
  const bool is_ipv4 = route.rtm_family == AF_INET;
  const auto base = value_of<std::array<std::byte, 16>>(find_attribute(attributes_of<rtmsg>(entry), RTA_DST));
  const bool counts =
      route.rtm_dst_len <= 1 || is_public(load_address(is_ipv4 ? Family::kIpv4 : Family::kIpv6, base.data()));
  return counts && is_operators_route(entry) ? std::ldexp(1, (is_ipv4 ? 8 : 16) - route.rtm_dst_len) : 0;
}

bool is_in_main_table(std::string_view entry) { return value_of<rtmsg>(entry).rtm_table == RT_TABLE_MAIN; }

// The name after `indev` in a filter. Empty if it has none.
std::string incoming_device_of(std::string_view filter) {
  static const std::map<std::string_view, std::uint16_t> options = {
      {"flower", TCA_FLOWER_INDEV}, {"fw", TCA_FW_INDEV}, {"u32", TCA_U32_INDEV}};
  const auto option = options.find(text_of(find_attribute(filter, TCA_KIND)));
  if (option == options.end()) return {};
  return std::string(text_of(find_attribute(find_attribute(filter, TCA_OPTIONS), option->second)));
}

// The unicast link addresses that a device takes besides its own. A macvlan adds one to its lower device
// while it is up, and shows by nothing else if it is in another namespace.
absl::StatusOr<std::set<std::uint64_t>> added_addresses_of(int device) {
  std::set<std::uint64_t> addresses;
  const auto take = [&](std::string_view entry) {
    const std::string_view address = find_attribute(attributes_of<ndmsg>(entry), NDA_LLADDR);
    if ((value_of<ndmsg>(entry).ndm_flags & NTF_SELF) != 0 && value_of<std::uint8_t>(address) % 2 == 0)
      addresses.insert(value_of<std::uint64_t>(address));
  };
  const ifinfomsg question{.ifi_family = AF_BRIDGE, .ifi_index = device};
  TIDEGATE_TRY(netlink::dump(RTM_GETNEIGH, netlink::bytes_of(question), take));
  return addresses;
}

// TAPs are left out, as a hypervisor has very many, and so are tunnels, which list their far ends instead.
void read_sharers(Layout& layout) {
  for (const int index : layout.ports) {
    const Device& port = layout[index];
    if (port.master != 0 || port.kind == "tun" || is_plain_tunnel(port)) continue;
    absl::StatusOr<std::set<std::uint64_t>> added = added_addresses_of(index);
    if (!added.ok()) continue;
    for (const int upper : layout.all_on({index})) {
      if (layout[upper].is({"ipvtap", "macvtap"})) layout.with_guests.insert(index);
      added->erase(layout[upper].link_address);
    }
    if (!added->empty()) layout.with_guests.insert(index);
    const Hook hook{index, Hook::Side::kIncoming};
    if (!layout.with_guests.contains(index) && hook.count_all().value_or(2) == (hook.own_program() ? 1 : 0))
      layout.unshared.insert(index);
  }
}

// A tunnel that is moved goes on sending and receiving in the namespace where it was made. The veth's other
// end shows by which number that is known.
DeviceSet veths_to_own_tunnels(const std::vector<Device>& devices) {
  DeviceSet found;
  std::map<int, std::vector<Device>> by_namespace;
  for (const Device& veth : devices) {
    if (veth.kind != "veth" || !veth.leads_elsewhere) continue;
    std::vector<Device>& far = by_namespace[veth.far_namespace];
    if (far.empty()) far = list_devices_in(veth.far_namespace).value_or(far);
    const auto peer = std::ranges::find(far, veth.far_device, &Device::index);
    const auto is_ours = [&](const Device& device) {
      return is_plain_tunnel(device) && device.leads_elsewhere && device.far_namespace == peer->far_namespace;
    };
    if (peer != far.end() && std::ranges::any_of(far, is_ours)) found.insert(veth.index);
  }
  return found;
}

DeviceSet devices_in_flowtable(std::string_view flowtable, const Layout& layout) {
  DeviceSet found;
  for (const std::uint16_t type : {std::uint16_t{NFTA_DEVICE_NAME}, kNamePrefix}) {
    std::string_view rest =
        find_attribute(find_attribute(flowtable, NFTA_FLOWTABLE_HOOK), NFTA_FLOWTABLE_HOOK_DEVS);
    for (std::string_view value; !(value = find_attribute(rest, type)).empty();) {
      const std::string_view name = text_of(value);
      for (const auto& [index, device] : layout.devices()) {
        if (type == kNamePrefix ? device.name.starts_with(name) : device.name == name) found.insert(index);
      }
      rest.remove_prefix(std::min<std::size_t>(rest.size(), NLA_ALIGN(value.end() - rest.begin())));
    }
  }
  return found;
}

}  // namespace

bool may_yet_be_moved(const Device& device) {
  const Hook hook{device.index, Hook::Side::kOutgoing};
  return device.master == 0 && !device.is_up && hook.is_tcx() && !hook.own_program();
}

absl::Status LayoutWatch::start() {
  TIDEGATE_ASSIGN(route_changes_,
                  netlink::subscribe(NETLINK_ROUTE, RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE, "the routes"));
  TIDEGATE_ASSIGN(filter_changes_, netlink::subscribe(NETLINK_ROUTE, RTMGRP_TC, "the filters"));
  return absl::OkStatus();
}

// A new route counts at once, though the whole list may not be due for a while.
bool LayoutWatch::has_new_way() {
  bool has_one = false;
  const bool is_whole =
      netlink::read_notices(route_changes_, [&](std::uint16_t type, std::string_view entry) {
        const double reach = reach_of(entry);
        has_one |= reach >= 1;
        are_routes_stale_ |= list_.are_uplinks && (reach > 0 || has_gateway(entry));
        if (list_.are_uplinks && type == RTM_NEWROUTE && has_gateway(entry)) {
          for (const int device : devices_of_route(entry)) has_one |= gateway_ways_.insert(device).second;
        }
        if (reach >= 1 && type == RTM_NEWROUTE) default_ways_.merge(devices_of_route(entry));
      });
  are_routes_stale_ |= has_one || !is_whole;
  return has_one;
}

absl::Status LayoutWatch::read_routes() {
  std::ignore = has_new_way();
  const Instant start = local_now();
  if (!are_routes_stale_ || start < routes_due_) return absl::OkStatus();
  std::map<std::pair<int, bool>, double> reaches;
  DeviceSet gateway_ways;
  const auto take = [&](std::string_view entry) {
    if (has_gateway(entry)) gateway_ways.merge(devices_of_route(entry));
    const double reach = reach_of(entry);
    for (const int device : devices_of_route(entry)) reaches[{device, is_in_main_table(entry)}] += reach;
  };
  TIDEGATE_TRY(netlink::dump_once(RTM_GETROUTE, netlink::bytes_of(rtmsg{}), take));
  default_ways_ = main_ways_ = {};
  gateway_ways_ = std::move(gateway_ways);
  for (const auto& [way, reach] : reaches) {
    if (reach >= 1) default_ways_.insert(way.first);
    if (reach >= 1 && way.second) main_ways_.insert(way.first);
  }
  are_routes_stale_ = false;
  routes_due_ = after_rest(start);
  return absl::OkStatus();
}

absl::Status LayoutWatch::read_queues_and_filters() {
  are_filters_stale_ |= netlink::discard_notices(filter_changes_);
  if (!are_filters_stale_) return absl::OkStatus();
  std::vector<tcmsg> parents;
  timed_.clear();
  TIDEGATE_TRY(netlink::list(RTM_GETQDISC, tcmsg{}, [&](const tcmsg& qdisc, std::string_view attributes) {
    const std::string_view kind = text_of(find_attribute(attributes, TCA_KIND));
    if (kind == "fq" || kind == "etf" || kind == "taprio") timed_.insert(qdisc.tcm_ifindex);
    const std::uint32_t parent =
        qdisc.tcm_parent == TC_H_CLSACT ? TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS) : qdisc.tcm_handle;
    if (parent != 0) parents.push_back({.tcm_ifindex = qdisc.tcm_ifindex, .tcm_parent = parent});
  }));
  asked_for_.clear();
  for (const tcmsg& parent : parents) {
    TIDEGATE_TRY(netlink::list(RTM_GETTFILTER, parent, [&](const tcmsg&, std::string_view filter) {
      if (const std::string name = incoming_device_of(filter); !name.empty())
        asked_for_.insert(static_cast<int>(if_nametoindex(name.c_str())));
    }));
  }
  are_filters_stale_ = false;
  return absl::OkStatus();
}

// Open flows keep their way past a port after their device has left the flowtable.
absl::Status LayoutWatch::read_flowtables(Layout& layout) {
  bool has_any = false;
  const auto take = [&](std::string_view entry) {
    const std::string_view flowtable = attributes_of<nfgenmsg>(entry);
    DeviceSet devices = devices_in_flowtable(flowtable, layout);
    if ((be32toh(value_of<std::uint32_t>(find_attribute(flowtable, NFTA_FLOWTABLE_FLAGS))) &
         NFT_FLOWTABLE_HW_OFFLOAD) != 0)
      layout.offloaded.insert(devices.begin(), devices.end());
    in_flowtables_.merge(devices);
    has_any = true;
  };
  TIDEGATE_TRY(netlink::dump(NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETFLOWTABLE, netlink::bytes_of(nfgenmsg{}),
                             take, NETLINK_NETFILTER));
  if (!has_any) in_flowtables_.clear();
  layout.in_flowtables = in_flowtables_;
  return absl::OkStatus();
}

absl::StatusOr<Layout> LayoutWatch::read(const std::vector<DeviceAddress>& addresses) {
  TIDEGATE_TRY(read_routes());
  TIDEGATE_TRY(read_queues_and_filters());
  TIDEGATE_ASSIGN(const std::vector<Device> devices, list_devices());
  Layout layout(devices);
  if (const Instant start = local_now(); start >= namespaces_due_) {
    to_own_tunnels_ = veths_to_own_tunnels(devices);
    namespaces_due_ = after_rest(start);
  }
  layout.to_own_tunnels = to_own_tunnels_;
  // The kernel also finds a device by an alternative name.
  for (const std::string& entry : list_.entries) {
    if (!PortList::is_pattern(entry)) ports_.insert(static_cast<int>(if_nametoindex(entry.c_str())));
  }
  for (const Device& device : devices) {
    if (is_own_tap(device)) continue;
    if (ports_.contains(device.index) ||
        (list_.matches(device.name) && (device.kind == "tun" || !may_yet_be_moved(device))))
      layout.ports.insert(device.index);
  }
  ports_ = layout.ports;
  layout.are_uplinks = list_.are_uplinks;
  layout.is_beside_attach = list_.is_beside_attach;
  for (const DeviceAddress& own : addresses) {
    if (!own.is_for_its_link) layout.addressed.insert(own.device);
  }
  layout.default_ways = default_ways_;
  layout.main_ways = main_ways_;
  layout.gateway_ways = gateway_ways_;
  layout.asked_for = asked_for_;
  layout.timed = timed_;
  layout.bridges_call_firewall =
      std::ranges::any_of(std::array{"iptables", "ip6tables"}, [](const char* kind) {
        return std::ifstream(std::string("/proc/sys/net/bridge/bridge-nf-call-") + kind).get() == '1';
      });
  read_sharers(layout);
  TIDEGATE_TRY(read_flowtables(layout));
  return layout;
}

}  // namespace tidegate::attach
