#include "daemon/attach/own_addresses.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

using netlink::find_attribute;

// The kernel leaves out the base of a default route.
Prefix prefix_of(std::uint8_t number, std::string_view bytes, std::uint8_t length) {
  const auto base = netlink::value_of<std::array<std::byte, 16>>(bytes);
  return {load_address(number == AF_INET ? Family::kIpv4 : Family::kIpv6, base.data()), length};
}

}  // namespace

absl::StatusOr<std::vector<DeviceAddress>> list_device_addresses() {
  std::vector<DeviceAddress> addresses;
  const auto take = [&](const ifaddrmsg& header, std::string_view attributes) {
    if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) return;
    const std::string_view local =
        find_attribute(attributes, IFA_LOCAL);  // With it, the other is the peer's.
    Prefix subnet =
        prefix_of(header.ifa_family, find_attribute(attributes, IFA_ADDRESS), header.ifa_prefixlen);
    const Address address = local.empty() ? subnet.base : prefix_of(header.ifa_family, local, 0).base;
    subnet.base = Address::of(address.family, subnet.base.value() & ~subnet.host_mask());
    addresses.push_back({static_cast<int>(header.ifa_index), address, subnet});
  };
  TIDEGATE_TRY(netlink::list(RTM_GETADDR, ifaddrmsg{}, take));
  return addresses;
}

// A device that is down has addresses, but may have no routes for them.
absl::StatusOr<std::set<Prefix>> list_own_addresses(const std::vector<DeviceAddress>& of_devices) {
  std::set<Prefix> addresses;
  for (const DeviceAddress& own : of_devices) addresses.insert(Prefix::single(own.address));
  const auto take_route = [&](std::string_view entry) {
    const auto route = netlink::value_of<rtmsg>(entry);
    if (route.rtm_type != RTN_LOCAL && route.rtm_type != RTN_BROADCAST && route.rtm_type != RTN_ANYCAST)
      return;
    const std::string_view base = find_attribute(entry.substr(sizeof route), RTA_DST);
    addresses.insert(prefix_of(route.rtm_family, base, route.rtm_dst_len));
  };
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    const absl::Status status = netlink::dump(
        RTM_GETROUTE, netlink::bytes_of(rtmsg{.rtm_family = family, .rtm_table = RT_TABLE_LOCAL}), take_route,
        NETLINK_ROUTE, /*is_filtered=*/true);
    if (!absl::IsNotFound(status)) TIDEGATE_TRY(status);
  }
  return addresses;
}

}  // namespace tidegate::attach
