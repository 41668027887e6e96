#include "daemon/attach/exits.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <algorithm>
#include <array>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

constexpr unsigned kIpv6Gre = 823;  // ARPHRD_IP6GRE, which the C library lacks.

Device read_device(const ifinfomsg& header, std::string_view attributes) {
  using netlink::find_attribute, netlink::text_of, netlink::value_of;
  Device device{
      .name = std::string(text_of(find_attribute(attributes, IFLA_IFNAME))),
      .index = header.ifi_index,
      .type = header.ifi_type,
      .kind = std::string(text_of(find_attribute(find_attribute(attributes, IFLA_LINKINFO), IFLA_INFO_KIND))),
      .master = value_of<int>(find_attribute(attributes, IFLA_MASTER))};
  device.mtu = value_of<int>(find_attribute(attributes, IFLA_MTU));
  const auto counts = value_of<rtnl_link_stats>(find_attribute(attributes, IFLA_STATS));
  device.drops = counts.tx_dropped + counts.tx_errors;
  device.sent = counts.tx_packets;
  device.is_up = (header.ifi_flags & IFF_UP) != 0;
  device.has_xdp =
      value_of<std::uint8_t>(find_attribute(find_attribute(attributes, IFLA_XDP), IFLA_XDP_ATTACHED)) != 0;
  device.has_no_parent = find_attribute(attributes, IFLA_PARENT_DEV_NAME).empty();
  device.leads_elsewhere = !find_attribute(attributes, IFLA_LINK_NETNSID).empty();
  device.far_namespace = value_of<int>(find_attribute(attributes, IFLA_LINK_NETNSID));
  int& near = device.kind == "veth" ? device.peer : device.lower;
  (device.leads_elsewhere ? device.far_device : near) = value_of<int>(find_attribute(attributes, IFLA_LINK));
  const std::string_view settings = find_attribute(find_attribute(attributes, IFLA_LINKINFO), IFLA_INFO_DATA);
  if (device.kind == "vlan") device.vlan = value_of<std::uint16_t>(find_attribute(settings, IFLA_VLAN_ID));
  if (device.kind == "bridge") {
    device.filters_vlans = value_of<std::uint8_t>(find_attribute(settings, IFLA_BR_VLAN_FILTERING)) != 0;
    for (const std::uint16_t family : {IFLA_BR_NF_CALL_IPTABLES, IFLA_BR_NF_CALL_IP6TABLES})
      device.calls_firewall |= value_of<std::uint8_t>(find_attribute(settings, family)) != 0;
  }
  if (device.type == ARPHRD_ETHER)
    device.link_address = value_of<std::uint64_t>(find_attribute(attributes, IFLA_ADDRESS));
  return device;
}

absl::StatusOr<std::vector<Device>> list_with(const std::string& attributes) {
  std::vector<Device> devices;
  TIDEGATE_TRY(
      netlink::dump(RTM_GETLINK, netlink::bytes_of(ifinfomsg{}) + attributes, [&](std::string_view entry) {
        const auto header = netlink::value_of<ifinfomsg>(entry);
        devices.push_back(read_device(header, entry.substr(std::min(entry.size(), sizeof header))));
      }));
  return devices;
}

}  // namespace

absl::StatusOr<std::vector<Device>> list_devices() { return list_with(""); }

absl::StatusOr<std::vector<Device>> list_devices_in(int far_namespace) {
  return list_with(netlink::attribute(IFLA_TARGET_NETNSID, netlink::bytes_of(far_namespace)));
}

bool is_tunnel(const Device& device) {
  constexpr std::array kKinds = {"bareudp", "erspan",    "geneve", "gre",  "gretap", "ip6erspan",
                                 "ip6gre",  "ip6gretap", "ip6tnl", "ipip", "sit",    "vxlan"};
  return std::ranges::count(kKinds, device.kind) > 0;
}

absl::Status check_attachable(const std::vector<Device>& devices, const std::vector<std::string>& names) {
  for (const Device& device : devices) {
    if (std::ranges::count(names, device.name) == 0) continue;
    if (device.kind == "macvtap" || device.kind == "ipvtap") {
      return absl::FailedPreconditionError(device.name + " is of the kind " + device.kind +
                                           ", whose guest would have no caps: give it a TAP, and name that");
    }
    const auto master = std::ranges::find(devices, device.master, &Device::index);
    if (master != devices.end() && (master->kind == "bond" || master->kind == "team"))
      return absl::FailedPreconditionError(device.name + " is a port of " + master->name +
                                           ": name that instead");
  }
  return absl::OkStatus();
}

const Fd* exit_program(const Program& program, const Device& device) {
  switch (device.type) {
    case ARPHRD_ETHER:
    case ARPHRD_NONE:
    case ARPHRD_PPP:
    case ARPHRD_RAWIP:
    case ARPHRD_TUNNEL:
    case ARPHRD_TUNNEL6:
    case ARPHRD_SIT:
    case ARPHRD_IPGRE:
    case kIpv6Gre:
      return &program.side_out;
    default:
      return nullptr;
  }
}

bool unwraps(const Device& device) {
  constexpr std::array kOthers = {"",        "bond",    "bridge", "dummy", "ipvlan",
                                  "macvlan", "macvtap", "team",   "tun",   "veth"};
  return std::ranges::count(kOthers, device.kind) == 0;
}

}  // namespace tidegate::attach
