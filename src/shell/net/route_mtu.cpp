#include "net/route_mtu.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "net/netlink.h"
#include "net/socket.h"

namespace tidegate {
namespace {

using netlink::attribute, netlink::bytes_of, netlink::find_attribute, netlink::value_of;

std::string attribute(std::uint16_t type, const Address& address) {
  std::array<std::byte, 16> bytes{};
  store_address(address, bytes.data());
  return attribute(type, bytes_of(bytes).substr(0, address.family == Family::kIpv4 ? 4 : 16));
}

struct Route {
  int type = RTN_UNSPEC;
  std::string attributes;
};

// What `ip route get` shows. It takes no privilege, and the kernel answers at once.
Route get_route(const Address& from, const Address& to, std::uint32_t device, unsigned flags) {
  const bool ipv4 = to.family == Family::kIpv4;
  const std::uint8_t family = ipv4 ? AF_INET : AF_INET6;
  const std::uint8_t bits = ipv4 ? 32 : 128;
  const std::string body =
      bytes_of(rtmsg{.rtm_family = family, .rtm_dst_len = bits, .rtm_src_len = bits, .rtm_flags = flags}) +
      attribute(RTA_DST, to) + attribute(RTA_SRC, from) + attribute(RTA_OIF, bytes_of(device));
  const std::string request = netlink::request(RTM_GETROUTE, 0, body);
  const Fd kernel = open_socket(AF_NETLINK, SOCK_DGRAM);  // Protocol 0 is NETLINK_ROUTE.
  if (send(kernel.get(), request.data(), request.size(), 0) < 0) return {};

  constexpr ssize_t kHeaders = sizeof(nlmsghdr) + sizeof(rtmsg);
  std::string answer(8192, '\0');
  const ssize_t size = recv(kernel.get(), answer.data(), answer.size(), 0);
  if (size < kHeaders) return {};
  const std::string_view reply = std::string_view(answer).substr(sizeof(nlmsghdr));
  if (value_of<nlmsghdr>(answer).nlmsg_type != RTM_NEWROUTE)
    return {.type = means_no_route(-value_of<nlmsgerr>(reply).error) ? RTN_UNREACHABLE : RTN_UNSPEC};
  return {value_of<rtmsg>(reply).rtm_type, answer.substr(kHeaders, size - kHeaders)};
}

std::optional<std::size_t> device_mtu(const Fd& socket, std::uint32_t index) {
  ifreq device{};
  if (if_indextoname(index, device.ifr_name) == nullptr || ioctl(socket.get(), SIOCGIFMTU, &device) != 0)
    return std::nullopt;
  return device.ifr_mtu;
}

// The MTU of the routing table's entry, or else of its device. Nothing unless the kernel has put a learned
// MTU in its place, which shows as a time of expiry.
std::optional<std::size_t> overridden_mtu(const Fd& socket, const Endpoint& to) {
  const Endpoint from = Endpoint::of_socket(socket.get());
  const std::string route = get_route(from.host(), to.host(), to.scope(), 0).attributes;
  if (value_of<rta_cacheinfo>(find_attribute(route, RTA_CACHEINFO)).rta_expires == 0) return std::nullopt;
  const std::string entry = get_route(from.host(), to.host(), to.scope(), RTM_F_FIB_MATCH).attributes;
  const auto mtu = value_of<std::uint32_t>(find_attribute(find_attribute(entry, RTA_METRICS), RTAX_MTU));
  const std::optional<std::size_t> device =
      device_mtu(socket, value_of<std::uint32_t>(find_attribute(route, RTA_OIF)));
  return mtu != 0 && mtu < device ? mtu : device;
}

}  // namespace

std::optional<std::size_t> route_mtu(const Fd& socket, const Endpoint& to) {
  const bool ipv4 = to.family() == AF_INET;
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (getsockopt(socket.get(), ipv4 ? SOL_IP : SOL_IPV6, ipv4 ? IP_MTU : IPV6_MTU, &mtu, &size) != 0)
    return std::nullopt;
  return to.is_loopback() ? mtu : overridden_mtu(socket, to).value_or(mtu);
}

int route_device(const Fd& socket, const Endpoint& to) {
  const std::string route =
      get_route(Endpoint::of_socket(socket.get()).host(), to.host(), to.scope(), 0).attributes;
  return value_of<int>(find_attribute(route, RTA_OIF));
}

bool lacks_carrier(const Fd& socket, int index) {
  ifreq device{};
  return if_indextoname(index, device.ifr_name) != nullptr &&
         ioctl(socket.get(), SIOCGIFFLAGS, &device) == 0 && (device.ifr_flags & IFF_RUNNING) == 0;
}

int route_type(const Address& to, std::uint32_t device) {
  Address any{};
  any.family = to.family;
  return get_route(any, to, device, 0).type;
}

// An IPv6 socket goes by the IPv4 option when it sends to a mapped address.
bool forbid_fragments(const Fd& socket, int family) {
  return set_option(socket, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE) &&
         (family != AF_INET6 || (set_option(socket, SOL_IPV6, IPV6_DONTFRAG, 1) &&
                                 set_option(socket, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE)));
}

std::optional<QueuedError> take_queued_error(const Fd& socket) {
  alignas(cmsghdr) std::array<char, 256> control{};
  sockaddr_in6 name{};
  msghdr report{.msg_name = &name,
                .msg_namelen = sizeof name,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (recvmsg(socket.get(), &report, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return std::nullopt;
  return error_in(report);
}

QueuedError error_in(msghdr& report) {
  sock_extended_err error{};
  Endpoint sender;
  for (cmsghdr* part = CMSG_FIRSTHDR(&report); part != nullptr; part = CMSG_NXTHDR(&report, part)) {
    if (part->cmsg_type != (part->cmsg_level == SOL_IP ? IP_RECVERR : IPV6_RECVERR) ||
        part->cmsg_len < CMSG_LEN(sizeof error))
      continue;
    std::memcpy(&error, CMSG_DATA(part), sizeof error);
    std::memcpy(sender.data(), CMSG_DATA(part) + sizeof error,
                std::min(part->cmsg_len - CMSG_LEN(sizeof error), sizeof(sockaddr_in6)));
  }
  Endpoint destination;
  std::memcpy(destination.data(), report.msg_name,
              std::min<std::size_t>(report.msg_namelen, sizeof(sockaddr_in6)));
  return {error, sender, destination};
}

std::optional<std::size_t> reported_mtu(const sock_extended_err& error) {
  if (error.ee_errno != EMSGSIZE || error.ee_info >= UINT16_MAX) return std::nullopt;
  // RFC 8201 has a host discard an error that reports less than IPv6's minimum.
  if (error.ee_origin == SO_EE_ORIGIN_ICMP6 && error.ee_info >= 1280) return error.ee_info;
  // Routers older than RFC 1191 report 0. Every IPv4 host takes 576 bytes. Like Linux, it believes no less
  // than 552, so that no error can stop small packets.
  if (error.ee_origin == SO_EE_ORIGIN_ICMP) return error.ee_info >= 68 ? std::max(error.ee_info, 552U) : 576;
  return std::nullopt;
}

}  // namespace tidegate
