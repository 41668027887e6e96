#include "daemon/attach/own_addresses.h"

#include <bpf/bpf.h>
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

}  // namespace

absl::StatusOr<std::vector<DeviceAddress>> list_device_addresses() {
  std::vector<DeviceAddress> addresses;
  const auto take = [&](const ifaddrmsg& header, std::string_view attributes) {
    if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) return;
    // With a local address, the other is the peer's.
    const std::string_view local = find_attribute(attributes, IFA_LOCAL);
    Prefix subnet =
        prefix_of(header.ifa_family, find_attribute(attributes, IFA_ADDRESS), header.ifa_prefixlen);
    const Address address = local.empty() ? subnet.base : prefix_of(header.ifa_family, local, 0).base;
    subnet.base = Address::of(address.family, subnet.base.value() & ~subnet.host_mask());
    addresses.push_back(
        {static_cast<int>(header.ifa_index), address, subnet, header.ifa_scope == RT_SCOPE_LINK});
  };
  TIDEGATE_TRY(netlink::list(RTM_GETADDR, ifaddrmsg{}, take));
  return addresses;
}

absl::Status OwnAddresses::publish(const std::vector<DeviceAddress>& of_devices) {
  TIDEGATE_ASSIGN(const std::set<Prefix> present, list_own_addresses(of_devices));
  TIDEGATE_TRY(update(published_, present, /*are_subnets=*/false));
  std::set<Prefix> subnets;
  for (const DeviceAddress& own : of_devices) {
    if (own.subnet != Prefix::single(own.address)) subnets.insert(own.subnet);
  }
  return update(subnets_, subnets, /*are_subnets=*/true);
}

absl::Status OwnAddresses::update(std::set<Prefix>& known, const std::set<Prefix>& present,
                                  bool are_subnets) {
  const int map = program_.own_address_map.get();
  std::erase_if(known, [&](const Prefix& prefix) {
    const TrieKey key(prefix, are_subnets);
    return !present.contains(prefix) && bpf_map_delete_elem(map, &key) == 0;
  });
  for (const Prefix& prefix : present) {
    if (known.contains(prefix)) continue;
    const TrieKey key(prefix, are_subnets);
    const char nothing = 0;
    if (bpf_map_update_elem(map, &key, &nothing, BPF_ANY) != 0)
      return errno_status("cannot tell the kernel this machine's addresses");
    if (!are_subnets) program_.shared->own_filter.add(prefix);
    known.insert(prefix);
  }
  return absl::OkStatus();
}

}  // namespace tidegate::attach
