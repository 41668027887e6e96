#include "daemon/relay/next_hop.h"

#include <linux/errqueue.h>
#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <tuple>

#include "base/status.h"
#include "net/control_message.h"
#include "net/route_mtu.h"
#include "net/socket.h"
#include "packet/vxlan.h"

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
  hop.listen_ = listen;
  hop.address_ = address;
  hop.signs_->scope = address.scope();
  if (std::array<char, IF_NAMESIZE> name{}; if_indextoname(address.scope(), name.data()) != nullptr)
    hop.interface_ = name.data();
  TIDEGATE_ASSIGN(const Endpoint any, Endpoint::parse(address.family() == AF_INET ? "0.0.0.0:0" : "[::]:0"));
  const bool reaches =
      listen.family() == address.family() && (!listen.is_loopback() || address.is_loopback());
  hop.source_ = reaches ? listen : any;
  while (hop.outlets_.size() < kOutlets) {
    const Fd& outlet = hop.outlets_.emplace_back(open_udp_sender(hop.source_));
    if (!outlet || !forbid_fragments(outlet, address.family()) ||
        !report_send_errors(outlet, address.family())) {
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

Endpoint NextHop::address() const {
  Endpoint present = address_;
  present.set_scope(signs_->scope.load(std::memory_order_relaxed));
  return present;
}

void NextHop::follow_interface() const {
  if (interface_.empty()) return;
  if (const unsigned index = if_nametoindex(interface_.c_str()); index != 0) signs_->scope = index;
}

bool NextHop::knock_from(const Fd& socket, msghdr message) const {
  Endpoint to = address();
  message.msg_name = to.data();
  message.msg_namelen = to.size();
  for (int tries = 1; sendmsg(socket.get(), &message, 0) < 0; ++tries) {
    if (tries == kMostSendTries || !may_be_about_an_earlier_datagram(errno))
      return errno != EPERM && errno != ENOBUFS && !means_no_route(errno);
  }
  return true;
}

bool NextHop::knock(bool may_be_full) const {
  return knock_from(outlets_.front()) || (may_be_full && errno == ENOBUFS);
}

// The kernel asks for a neighbour in the name of the last datagram's source. A router may ignore an anycast
// address to which it has no route.
void NextHop::knock_on_every_path() const {
  for (const Fd& outlet : outlets_) {
    if (!holds_a_datagram(outlet)) std::ignore = knock_from(outlet);
  }
  if (!source_.is_wildcard()) std::ignore = knock_from(unbound_);
}

void NextHop::knock_like_traffic() const {
  const Looks looks = signs_->looks;
  std::array header = vxlan_header(looks.network);
  iovec part{header.data(), header.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data()};
  append_traffic_class(message, address_, looks.traffic_class);
  std::ignore = knock_from(outlets_[looks.outlet], message);
}

bool NextHop::holds_datagrams() const { return std::ranges::any_of(outlets_, holds_a_datagram); }

bool NextHop::has_passed() const {
  constexpr int kMostReports = 8;  // More than a socket has room for. Traffic may add them without end.
  bool passed = false;
  for (const Fd& outlet : outlets_) {
    for (int i = 0; i < kMostReports; ++i) {
      const std::optional<sock_extended_err> report = take_queued_error(outlet);
      if (!report) break;
      passed |= report->ee_origin == SO_EE_ORIGIN_TIMESTAMPING;
      if (const std::optional<std::size_t> mtu = reported_mtu(*report)) signs_->reported_mtu = *mtu;
    }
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
std::optional<std::size_t> NextHop::route_mtu() const {
  if (!open_udp_sender(listen_) && (errno == EADDRNOTAVAIL || errno == ENODEV)) return std::nullopt;
  const Endpoint to = address();
  const Fd probe = open_udp_sender(source_);
  if (connect(probe.get(), to.data(), to.size()) != 0) {
    if (means_no_route(errno)) return std::nullopt;
    return kNoMtu;
  }
  return tidegate::route_mtu(probe, to).value_or(kNoMtu);
}

std::optional<std::size_t> NextHop::longest_datagram() const {
  const std::optional<std::size_t> mtu = route_mtu();
  if (!mtu) return std::nullopt;
  return std::min(*mtu, signs_->path_mtu.load()) - udp_overhead(address_);
}

}  // namespace tidegate
