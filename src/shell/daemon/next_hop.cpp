#include "daemon/next_hop.h"

#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <tuple>

#include "base/status.h"
#include "net/socket.h"

namespace tidegate {
namespace {

// There is none, or one of the types unreachable, prohibit and blackhole.
bool means_no_route(int error) {
  return error == ENETUNREACH || error == EHOSTUNREACH || error == EACCES || error == EINVAL;
}

// Nobody reads it, and stray datagrams would take the room of its stamps.
bool refuse_input(const Fd& socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  return set_option(socket, SOL_SOCKET, SO_RCVBUF, 0) &&
         setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

bool holds_a_datagram(const Fd& socket) {
  int bytes = 0;
  return ioctl(socket.get(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
}

}  // namespace

absl::StatusOr<NextHop> NextHop::open(const Endpoint& listen, const Endpoint& address, int buffer_bytes) {
  NextHop hop;
  hop.address_ = address;
  TIDEGATE_ASSIGN(const Endpoint any, Endpoint::parse(address.family() == AF_INET ? "0.0.0.0:0" : "[::]:0"));
  const bool reaches =
      listen.family() == address.family() && (!listen.is_loopback() || address.is_loopback());
  hop.source_ = reaches ? listen : any;
  while (hop.outlets_.size() < kOutlets) {
    const Fd& outlet = hop.outlets_.emplace_back(open_udp_sender(hop.source_));
    if (!outlet || !set_option(outlet, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO) ||
        (address.family() == AF_INET6 &&
         !(set_option(outlet, SOL_IPV6, IPV6_DONTFRAG, 1) &&
           set_option(outlet, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO)))) {
      return errno_status("cannot open a socket for " + address.to_string());
    }
    enlarge_buffers(outlet, buffer_bytes);
    hop.can_trace_ &= refuse_input(outlet);
  }
  hop.unbound_ = open_udp_sender(any);
  if (!hop.unbound_) return errno_status("cannot open a socket for " + address.to_string());
  refuse_input(hop.unbound_);
  return hop;
}

bool NextHop::knock_from(const Fd& socket) const {
  return sendto(socket.get(), "", 0, 0, address_.data(), address_.size()) == 0 ||
         (errno != EPERM && !means_no_route(errno));
}

bool NextHop::knock() const { return knock_from(outlets_.front()); }

// The kernel asks for a neighbour in the name of the last datagram's source. A router may ignore an anycast
// address to which it has no route.
void NextHop::knock_on_every_path() const {
  for (const Fd& outlet : outlets_) {
    if (!holds_a_datagram(outlet)) std::ignore = knock_from(outlet);
  }
  if (!source_.is_wildcard()) std::ignore = knock_from(unbound_);
}

bool NextHop::holds_datagrams() const { return std::ranges::any_of(outlets_, holds_a_datagram); }

bool NextHop::has_passed() const {
  constexpr int kMostStamps = 8;  // More than a socket has room for. Traffic may add them without end.
  bool passed = false;
  for (const Fd& outlet : outlets_) {
    msghdr stamp{};
    for (int i = 0; i < kMostStamps && recvmsg(outlet.get(), &stamp, MSG_ERRQUEUE | MSG_DONTWAIT) >= 0; ++i)
      passed = true;
  }
  return passed;
}

bool NextHop::trace(bool traced) const {
  const int flags = traced ? SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_OPT_TSONLY : 0;
  return can_trace_ && std::ranges::all_of(outlets_, [&](const Fd& outlet) {
           return set_option(outlet, SOL_SOCKET, SO_TIMESTAMPING, flags);
         });
}

// Connecting sends nothing. A probe that fails for want of descriptors or memory says nothing of the route.
std::optional<std::size_t> NextHop::longest_datagram() const {
  const Fd probe = open_udp_sender(source_);
  if (connect(probe.get(), address_.data(), address_.size()) != 0) {
    if (means_no_route(errno)) return std::nullopt;
    return UINT16_MAX;
  }
  const bool ipv4 = address_.family() == AF_INET;
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (getsockopt(probe.get(), ipv4 ? SOL_IP : SOL_IPV6, ipv4 ? IP_MTU : IPV6_MTU, &mtu, &size) != 0)
    return UINT16_MAX;
  return mtu - (address_.host().family == Family::kIpv4 ? 20 : 40) - 8;
}

}  // namespace tidegate
