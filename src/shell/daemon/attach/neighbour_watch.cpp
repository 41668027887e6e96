#include "daemon/attach/neighbour_watch.h"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// Returns whether the entry takes away a link address that was known.
bool take_in(std::uint16_t type, std::string_view entry, Neighbours& neighbours) {
  using netlink::find_attribute, netlink::value_of;
  constexpr unsigned kKnown = NUD_PERMANENT | NUD_REACHABLE | NUD_STALE | NUD_DELAY | NUD_PROBE;
  const auto header = value_of<ndmsg>(entry);
  if (header.ndm_family != AF_INET && header.ndm_family != AF_INET6) return false;
  entry.remove_prefix(std::min(entry.size(), sizeof header));
  const Neighbour neighbour{
      static_cast<std::uint32_t>(header.ndm_ifindex),
      load_address(header.ndm_family == AF_INET ? Family::kIpv4 : Family::kIpv6,
                   value_of<std::array<char, 16>>(find_attribute(entry, NDA_DST)).data())};
  const std::string_view link = find_attribute(entry, NDA_LLADDR);
  const auto before = neighbours.extract(neighbour);
  if (type == RTM_DELNEIGH || (header.ndm_state & kKnown) == 0 ||
      link.size() != sizeof(XdpRoute::LinkAddress))
    return !before.empty();
  const auto bytes = value_of<XdpRoute::LinkAddress>(link);
  // A probe would clear these flags, by which somebody else looks after it.
  const bool is_managed =
      (header.ndm_flags & NTF_EXT_LEARNED) != 0 || !find_attribute(entry, NDA_FLAGS_EXT).empty();
  neighbours[neighbour] = {bytes, header.ndm_state == NUD_STALE && !is_managed};
  return !before.empty() && before.mapped().bytes != bytes;
}

}  // namespace

absl::StatusOr<Neighbours> read_neighbours() {
  Neighbours neighbours;
  TIDEGATE_TRY(netlink::dump(RTM_GETNEIGH, netlink::bytes_of(ndmsg{}),
                             [&](std::string_view entry) { take_in(RTM_NEWNEIGH, entry, neighbours); }));
  return neighbours;
}

absl::Status NeighbourWatch::start() {
  TIDEGATE_ASSIGN(notices_, netlink::subscribe(NETLINK_ROUTE, RTMGRP_NEIGH, "the neighbours"));
  TIDEGATE_ASSIGN(known_, read_neighbours());
  return absl::OkStatus();
}

bool NeighbourWatch::has_any_moved() {
  bool has_moved = false;
  const bool is_whole = netlink::read_notices(notices_, [&](std::uint16_t type, std::string_view entry) {
    if (type != RTM_GETNEIGH) has_moved |= take_in(type, entry, known_);
  });
  if (!is_whole) known_ = read_neighbours().value_or(known_);
  return has_moved || !is_whole;
}

}  // namespace tidegate::attach
