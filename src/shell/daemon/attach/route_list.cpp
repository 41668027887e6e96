#include "daemon/attach/route_list.h"

#include <fmt/core.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <optional>
#include <set>

#include "base/status.h"
#include "net/fd.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

using netlink::find_attribute;
using netlink::number_of;
using netlink::value_of;

// No router forwards to these by its routes: they are unspecified, loopback, link-local or multicast.
constexpr std::array kSpecial = {"0.0.0.0/8", "127.0.0.0/8", "169.254.0.0/16", "224.0.0.0/3",
                                 "::/8",      "fe80::/10",   "ff00::/8"};

struct Hop {
  std::uint32_t device = 0;
  std::optional<Address> gateway;  // None if the destination is itself the neighbour.
};

struct Route {
  std::uint32_t metric = 0;
  Hop hop;  // It has no device if the route is left to the kernel.
  bool is_dead_end = false;
};

// Missing bytes read as zeros, as for a default route.
Address address_of(Family family, std::string_view bytes) {
  return load_address(family, value_of<std::array<char, 16>>(bytes).data());
}

// The kernel gives no notice at the moment when a route expires. And only it knows which of several next hops
// it gives a flow, whose packets must all take the same.
Hop hop_of(Family family, const rtmsg& route, std::string_view attributes) {
  const auto has = [&](std::uint16_t type) { return !find_attribute(attributes, type).empty(); };
  if (route.rtm_type != RTN_UNICAST || (route.rtm_flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) != 0 ||
      has(RTA_ENCAP) || has(RTA_MULTIPATH) ||
      value_of<rta_cacheinfo>(find_attribute(attributes, RTA_CACHEINFO)).rta_expires != 0 ||
      !find_attribute(find_attribute(attributes, RTA_METRICS), RTAX_MTU).empty())
    return {};
  const auto device = value_of<std::uint32_t>(find_attribute(attributes, RTA_OIF));
  if (const std::string_view via = find_attribute(attributes, RTA_VIA); via.size() > sizeof(sa_family_t)) {
    const Family its_family = value_of<sa_family_t>(via) == AF_INET ? Family::kIpv4 : Family::kIpv6;
    return {device, address_of(its_family, via.substr(sizeof(sa_family_t)))};
  }
  const std::string_view gateway = find_attribute(attributes, RTA_GATEWAY);
  return {device, gateway.empty() ? std::nullopt : std::optional(address_of(family, gateway))};
}

// The best route of each prefix. The machine's own addresses, the special ones, and routes for some sources
// or classes of service only, all take their whole prefix from the others.
absl::StatusOr<std::map<Prefix, Route>> read_routes(Family family) {
  std::map<Prefix, Route> routes;
  std::set<Prefix> reserved;
  for (const char* const text : kSpecial) {
    if (const Prefix prefix = parse_prefix(text).value(); prefix.base.family == family)
      reserved.insert(prefix);
  }
  const auto take = [&](std::string_view entry) {
    const auto route = value_of<rtmsg>(entry);
    const std::string_view attributes = entry.substr(std::min(entry.size(), sizeof route));
    if (route.rtm_table < RT_TABLE_MAIN || (route.rtm_flags & RTM_F_CLONED) != 0 ||
        routes.size() > kXdpRoutes)
      return;
    const Prefix prefix{address_of(family, find_attribute(attributes, RTA_DST)), route.rtm_dst_len};
    if (route.rtm_table == RT_TABLE_LOCAL || route.rtm_tos != 0 || route.rtm_src_len != 0)
      return void(reserved.insert(prefix));
    const auto metric = value_of<std::uint32_t>(find_attribute(attributes, RTA_PRIORITY));
    if (const auto known = routes.find(prefix); known == routes.end() || metric < known->second.metric)
      routes[prefix] = {metric, hop_of(family, route, attributes), route.rtm_type != RTN_UNICAST};
  };
  TIDEGATE_TRY(
      netlink::dump_once(RTM_GETROUTE, netlink::bytes_of(rtmsg{.rtm_family = number_of(family)}), take));
  if (routes.size() + reserved.size() > kXdpRoutes)
    return absl::ResourceExhaustedError(fmt::format("the machine has over {} routes", kXdpRoutes));
  for (const Prefix& prefix : reserved) {
    for (auto in = routes.lower_bound(prefix); in != routes.end() && prefix.contains(in->first.base);)
      in = routes.erase(in);
    routes[prefix] = {};
  }
  return routes;
}

Prefix prefix_of(const Address& address, unsigned length) {
  Prefix prefix{address, static_cast<std::uint8_t>(length)};
  prefix.base = Address::of(address.family, address.value() & ~prefix.host_mask());
  return prefix;
}

// Whether the route to a neighbour's own address leads straight to it.
bool is_on_link(const std::map<Prefix, Route>& routes, const Neighbour& neighbour, int address_bits) {
  for (int length = address_bits; length >= 0; --length) {
    const auto found = routes.find(prefix_of(neighbour.address, length));
    if (found == routes.end()) continue;
    return !found->second.hop.gateway && found->second.hop.device == neighbour.device;
  }
  return false;
}

bool reach_all(const std::map<Prefix, Route>& routes) {
  return routes.begin()->first.length == 0 &&
         std::ranges::none_of(routes, [](const auto& entry) { return entry.second.is_dead_end; });
}

}  // namespace

absl::StatusOr<RouteList> list_routes(Family family, bool checks_sources) {
  TIDEGATE_ASSIGN(const auto routes, read_routes(family));
  if (checks_sources && !reach_all(routes))
    return absl::FailedPreconditionError("rp_filter is loose, and some sources have no route");
  TIDEGATE_ASSIGN(const auto neighbours, read_neighbours());

  std::set<Neighbour> stale;
  const auto resolve = [&](const Neighbour& neighbour) {
    const auto found = neighbours.find(neighbour);
    if (found == neighbours.end()) return XdpRoute{};
    if (found->second.is_stale) stale.insert(neighbour);
    return XdpRoute{neighbour.device, found->second.bytes};
  };
  RouteList list;
  for (const auto& [prefix, route] : routes) {
    const Hop& hop = route.hop;
    list.routes[prefix] = hop.gateway ? resolve({hop.device, *hop.gateway}) : XdpRoute{};
  }
  // A neighbour that finds no room is still reached, by way of the kernel.
  const std::uint8_t bits = family == Family::kIpv4 ? 32 : 128;
  for (const auto& [neighbour, link] : neighbours) {
    if (neighbour.address.family == family && list.routes.size() < kXdpRoutes &&
        is_on_link(routes, neighbour, bits))
      list.routes[{neighbour.address, bits}] = resolve(neighbour);
  }
  list.stale.assign(stale.begin(), stale.end());
  return list;
}

void probe(const Neighbour& neighbour) {
  const ndmsg entry{.ndm_family = number_of(neighbour.address.family),
                    .ndm_ifindex = static_cast<int>(neighbour.device),
                    .ndm_flags = NTF_USE};
  std::string address(neighbour.address.family == Family::kIpv4 ? 4 : 16, '\0');
  store_address(neighbour.address, address.data());
  const std::string request =
      netlink::request(RTM_NEWNEIGH, 0, netlink::bytes_of(entry) + netlink::attribute(NDA_DST, address));
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_ROUTE));
  send(kernel.get(), request.data(), request.size(), 0);
}

}  // namespace tidegate::attach
