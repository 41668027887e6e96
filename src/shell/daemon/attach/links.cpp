#include "daemon/attach/links.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <array>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

constexpr unsigned kIpv6Gre = 823;  // ARPHRD_IP6GRE, which the C library lacks.

Device read_device(const ifinfomsg& header, std::string_view attributes) {
  using netlink::find_attribute, netlink::text_of, netlink::value_of;
  const std::string_view info = find_attribute(attributes, IFLA_LINKINFO);
  const auto counts = value_of<rtnl_link_stats>(find_attribute(attributes, IFLA_STATS));
  Device device{.name = std::string(text_of(find_attribute(attributes, IFLA_IFNAME))),
                .index = header.ifi_index,
                .type = header.ifi_type,
                .kind = std::string(text_of(find_attribute(info, IFLA_INFO_KIND))),
                .master = value_of<int>(find_attribute(attributes, IFLA_MASTER)),
                .mtu = value_of<int>(find_attribute(attributes, IFLA_MTU)),
                .drops = counts.tx_dropped + counts.tx_errors,
                .sent = counts.tx_packets,
                .received = counts.rx_packets,
                .is_up = (header.ifi_flags & IFF_UP) != 0,
                .has_link = (header.ifi_flags & IFF_RUNNING) != 0,
                .has_xdp = value_of<std::uint8_t>(
                               find_attribute(find_attribute(attributes, IFLA_XDP), IFLA_XDP_ATTACHED)) != 0,
                .has_no_parent = find_attribute(attributes, IFLA_PARENT_DEV_NAME).empty(),
                .leads_elsewhere = !find_attribute(attributes, IFLA_LINK_NETNSID).empty(),
                .far_namespace = value_of<int>(find_attribute(attributes, IFLA_LINK_NETNSID))};
  int& near = device.is({"netkit", "veth"}) ? device.peer : device.lower;
  (device.leads_elsewhere ? device.far_device : near) = value_of<int>(find_attribute(attributes, IFLA_LINK));
  const std::string_view settings = find_attribute(info, IFLA_INFO_DATA);
  if (device.kind == "vlan") device.vlan = value_of<std::uint16_t>(find_attribute(settings, IFLA_VLAN_ID));
  if (device.kind == "bridge") {
    device.filters_vlans = value_of<std::uint8_t>(find_attribute(settings, IFLA_BR_VLAN_FILTERING)) != 0;
    for (const std::uint16_t family : {IFLA_BR_NF_CALL_IPTABLES, IFLA_BR_NF_CALL_IP6TABLES})
      device.calls_firewall |= value_of<std::uint8_t>(find_attribute(settings, family)) != 0;
  }
  if (has_ethernet_headers(device))
    device.link_address = value_of<std::uint64_t>(find_attribute(attributes, IFLA_ADDRESS));
  return device;
}

absl::StatusOr<std::vector<Device>> list_with(const std::string& attributes) {
  std::vector<Device> devices;
  const auto take = [&](std::string_view entry) {
    const auto header = netlink::value_of<ifinfomsg>(entry);
    devices.push_back(read_device(header, entry.substr(std::min(entry.size(), sizeof header))));
  };
  TIDEGATE_TRY(netlink::dump(RTM_GETLINK, netlink::bytes_of(ifinfomsg{}) + attributes, take));
  return devices;
}

}  // namespace

absl::StatusOr<std::vector<Device>> list_devices() { return list_with(""); }

absl::StatusOr<std::vector<Device>> list_devices_in(int far_namespace) {
  return list_with(netlink::attribute(IFLA_TARGET_NETNSID, netlink::bytes_of(far_namespace)));
}

bool has_ethernet_headers(const Device& device) { return device.type == ARPHRD_ETHER; }

bool carries_bare_ip(const Device& device) {
  constexpr std::array<unsigned, 8> kTypes = {ARPHRD_NONE,    ARPHRD_PPP, ARPHRD_RAWIP, ARPHRD_TUNNEL,
                                              ARPHRD_TUNNEL6, ARPHRD_SIT, ARPHRD_IPGRE, kIpv6Gre};
  return std::ranges::count(kTypes, device.type) > 0;
}

bool is_plain_tunnel(const Device& device) {
  return device.is({"bareudp", "erspan", "geneve", "gre", "gretap", "ip6erspan", "ip6gre", "ip6gretap",
                    "ip6tnl", "ipip", "sit", "vxlan"});
}

bool is_encrypted_tunnel(const Device& device) {
  return device.is({"ovpn", "ovpn-dco", "vti", "vti6", "wireguard", "xfrm"});
}

bool is_own_tap(const Device& device) { return device.kind == "tun" && device.name.starts_with("tg-s"); }

}  // namespace tidegate::attach
