#include "daemon/relay/next_hop.h"

#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <fstream>
#include <tuple>

#include "base/status.h"
#include "net/control_message.h"
#include "net/local_address.h"
#include "net/route_mtu.h"
#include "net/socket.h"
#include "net/timely_sender.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

// Nobody reads it, and stray datagrams would take the room of its stamps.
bool refuse_input(const Fd& socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

// Where this setting is off, a process without privileges gets only stamps that carry no packet.
bool stamps_may_carry_packets() { return std::ifstream("/proc/sys/net/core/tstamp_allow_data").get() != '0'; }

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
  hop.numbers_stamps_ = TimelySender::can_number_stamps();
  const int stamp_options = (stamps_may_carry_packets() ? 0 : SOF_TIMESTAMPING_OPT_TSONLY) +
                            (hop.numbers_stamps_ ? SOF_TIMESTAMPING_OPT_ID : 0);
  while (hop.outlets_->size() < kOutlets) {
    const Fd& outlet = hop.outlets_
                           ->emplace_back(open_udp_sender(hop.source_), address, hop.signs_->reported_mtu,
                                          hop.signs_->misjudged)
                           .socket();
    if (!outlet || !forbid_fragments(outlet, address.family()) ||
        !report_send_errors(outlet, address.family())) {
      return errno_status("cannot open a socket for " + address.to_string());
    }
    enlarge_buffers(outlet, buffer_bytes);
    hop.can_trace_ &= refuse_input(outlet);
    if (stamp_options != 0) hop.can_trace_ &= set_option(outlet, SOL_SOCKET, SO_TIMESTAMPING, stamp_options);
  }
  hop.unbound_ = open_udp_sender(any);
  if (!hop.unbound_) return errno_status("cannot open a socket for " + address.to_string());
  refuse_input(hop.unbound_);
  hop.follow_route();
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

int NextHop::device() const {
  const Endpoint to = address();
  const Fd probe = open_udp_sender(source_);
  return connect(probe.get(), to.data(), to.size()) == 0 ? route_device(probe, to) : 0;
}

void NextHop::follow_carrier() const {
  if (!signs_->stamped && !address_.is_loopback()) signs_->no_carrier = lacks_carrier(unbound_, device());
}

bool NextHop::knock_from(const Fd& socket, std::span<std::byte> payload, std::uint8_t traffic_class,
                         bool wants_stamp) const {
  Endpoint to = address();
  iovec part{payload.data(), payload.size()};
  alignas(cmsghdr) std::array<char, 2 * CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_name = to.data(),
                 .msg_namelen = to.size(),
                 .msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data()};
  append_traffic_class(message, to, traffic_class);
  if (wants_stamp || signs_->traced)
    append_control<std::uint32_t>(message, SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_TX_SCHED);
  for (int tries = 1; sendmsg(socket.get(), &message, 0) < 0; ++tries) {
    if (tries == kMostSendTries || !may_be_about_an_earlier_datagram(errno))
      return errno != EPERM && errno != ENOBUFS && !means_no_route(errno);
  }
  return true;
}

bool NextHop::knock(bool may_be_full) const {
  return knock_from(outlet(0).socket()) || (may_be_full && errno == ENOBUFS);
}

// The kernel asks for a neighbour in the name of the last datagram's source. A router may ignore an anycast
// address to which it has no route.
void NextHop::knock_on_every_path() const {
  for (const Outlet& outlet : *outlets_) {
    if (!outlet.holds_a_datagram()) std::ignore = knock_from(outlet.socket());
  }
  if (!source_.is_wildcard()) std::ignore = knock_from(unbound_);
}

bool NextHop::knock_for_stamp(std::size_t index) const {
  return can_trace_ && knock_from(outlet(index).socket(), {}, signs_->looks.load().traffic_class, true);
}

void NextHop::knock_like_traffic() const {
  const Looks looks = signs_->looks;
  std::array header = vxlan_header(looks.network);
  std::ignore = knock_from(outlet(looks.outlet).socket(), header, looks.traffic_class);
}

bool NextHop::holds_datagrams() const { return std::ranges::any_of(*outlets_, &Outlet::holds_a_datagram); }

bool NextHop::has_passed() const {
  bool passed = false;
  for (Outlet& outlet : *outlets_) passed |= outlet.take_stamped();
  return passed;
}

bool NextHop::trace(bool traced) const {
  signs_->traced = traced && can_trace_;
  return can_trace_;
}

std::uint32_t NextHop::stamps_to_ask_for() const {
  return SOF_TIMESTAMPING_TX_SOFTWARE | (signs_->traced ? SOF_TIMESTAMPING_TX_SCHED : 0);
}

// Connecting sends nothing. A probe that fails for want of descriptors or memory says nothing of the route.
std::optional<std::size_t> NextHop::route_mtu() const {
  if (has_lost_address(listen_)) return std::nullopt;
  const Endpoint to = address();
  const Fd probe = open_udp_sender(source_);
  if (connect(probe.get(), to.data(), to.size()) != 0) {
    if (means_no_route(errno)) return std::nullopt;
    return kNoMtu;
  }
  return tidegate::route_mtu(probe, to).value_or(kNoMtu);
}

std::optional<std::size_t> NextHop::longest_datagram() const {
  const std::size_t mtu = signs_->route_mtu;
  if (mtu == 0) return std::nullopt;
  return std::min(mtu, signs_->path_mtu.load()) - udp_overhead(address_);
}

}  // namespace tidegate
