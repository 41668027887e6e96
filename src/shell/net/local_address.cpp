#include "net/local_address.h"

#include <linux/rtnetlink.h>

#include <cerrno>
#include <cstdint>
#include <fstream>

#include "net/route_mtu.h"
#include "net/socket.h"

namespace tidegate {
namespace {

bool can_bind_any_address(Family family) {
  const char* const setting =
      family == Family::kIpv4 ? "/proc/sys/net/ipv4/ip_nonlocal_bind" : "/proc/sys/net/ipv6/ip_nonlocal_bind";
  return std::ifstream(setting).get() > '0';
}

}  // namespace

// Binding is the cheaper test, so the routing table is asked only where that proves nothing.
bool has_lost_address(const Endpoint& address) {
  if (address.is_wildcard()) return false;
  const Fd probe = open_udp_sender(address);
  if (!probe) return errno == EADDRNOTAVAIL || errno == ENODEV;
  if (!can_bind_any_address(address.host().family)) return false;

  // The sockets of a process in a VRF are bound to its device, as a link-local one is to its interface.
  std::uint32_t device = 0;
  socklen_t size = sizeof device;
  if (getsockopt(probe.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &device, &size) != 0) return false;
  const int type = route_type(address.host(), device);
  return type == RTN_UNICAST || type == RTN_UNREACHABLE;
}

}  // namespace tidegate
