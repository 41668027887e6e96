#include "daemon/next_hop.h"

#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>

#include "base/status.h"
#include "net/socket.h"

namespace tidegate {
namespace {

void trace(const Fd& socket, bool traced) {
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPING,
             traced ? SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_OPT_TSONLY : 0);
}

}  // namespace

absl::StatusOr<NextHop> NextHop::open(const Endpoint& listen, const Endpoint& address, int buffer_bytes) {
  NextHop hop;
  hop.address_ = address;
  hop.source_ = listen;
  if (listen.family() != address.family() || (listen.is_loopback() && !address.is_loopback())) {
    TIDEGATE_ASSIGN(hop.source_, Endpoint::parse(address.family() == AF_INET ? "0.0.0.0:0" : "[::]:0"));
  }
  while (hop.outlets_.size() < kOutlets) {
    const Fd& outlet = hop.outlets_.emplace_back(open_udp_sender(hop.source_));
    if (!outlet || !set_option(outlet, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO) ||
        (address.family() == AF_INET6 && !set_option(outlet, SOL_IPV6, IPV6_DONTFRAG, 1))) {
      return errno_status("cannot open a socket for " + address.to_string());
    }
    enlarge_buffers(outlet, buffer_bytes);
    set_option(outlet, SOL_SOCKET, SO_RCVBUF, 0);  // Nobody reads it.
  }
  hop.knocker_ = open_udp_sender(hop.source_);
  if (!hop.knocker_) return errno_status("cannot open a socket for " + address.to_string());
  set_option(hop.knocker_, SOL_SOCKET, SO_RCVBUF, 0);
  trace(hop.knocker_, true);
  return hop;
}

bool NextHop::knock() const {
  return sendto(knocker_.get(), "", 0, 0, address_.data(), address_.size()) == 0 || errno != EPERM;
}

std::span<const Fd> NextHop::sockets_of(Sent sent) const {
  return sent == Sent::kKnocks ? std::span(&knocker_, 1) : std::span(outlets_);
}

bool NextHop::holds(Sent sent) const {
  return std::ranges::any_of(sockets_of(sent), [](const Fd& socket) {
    int bytes = 0;
    return ioctl(socket.get(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
  });
}

bool NextHop::has_passed(Sent sent) const {
  constexpr int kMostStamps = 8;  // More than a socket has room for. Traffic may add them without end.
  bool passed = false;
  for (const Fd& socket : sockets_of(sent)) {
    msghdr stamp{};
    for (int i = 0; i < kMostStamps && recvmsg(socket.get(), &stamp, MSG_ERRQUEUE | MSG_DONTWAIT) >= 0; ++i)
      passed = true;
  }
  return passed;
}

void NextHop::trace_traffic(bool traced) const {
  for (const Fd& outlet : outlets_) trace(outlet, traced);
}

// Connecting sends nothing. A probe that fails for want of descriptors or memory says nothing of the route.
std::optional<std::size_t> NextHop::longest_datagram() const {
  const Fd probe = open_udp_sender(source_);
  if (connect(probe.get(), address_.data(), address_.size()) != 0) {
    // No route, or one of the types unreachable, prohibit and blackhole.
    if (errno == ENETUNREACH || errno == EHOSTUNREACH || errno == EACCES || errno == EINVAL)
      return std::nullopt;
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
