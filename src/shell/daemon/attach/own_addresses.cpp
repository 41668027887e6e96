#include "daemon/attach/own_addresses.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

constexpr std::size_t kMostHostBits = 8;
constexpr std::size_t kMostWithPrefixes = 16'384;  // The rest of the kernel's map is for single addresses.

void add(std::string_view bytes, std::size_t host_bits, std::set<OwnAddress>& addresses) {
  if ((bytes.size() != 4 && bytes.size() != 16) || host_bits > kMostHostBits ||
      (host_bits > 0 && addresses.size() >= kMostWithPrefixes))
    return;
  Address address = load_address(bytes.size() == 4 ? Family::kIpv4 : Family::kIpv6, bytes.data());
  for (unsigned i = 0; i < 1U << host_bits; ++i, ++address.low) addresses.emplace(address);
}

}  // namespace

// A device that is down has addresses, but may have no routes for them.
absl::StatusOr<std::set<OwnAddress>> list_own_addresses() {
  using netlink::find_attribute;
  std::set<OwnAddress> addresses;
  TIDEGATE_TRY(netlink::list(RTM_GETADDR, ifaddrmsg{}, [&](const ifaddrmsg&, std::string_view attributes) {
    const std::string_view local =
        find_attribute(attributes, IFA_LOCAL);  // With it, the other is the peer's.
    add(local.empty() ? find_attribute(attributes, IFA_ADDRESS) : local, 0, addresses);
  }));
  const auto take_route = [&](std::string_view entry) {
    const auto route = netlink::value_of<rtmsg>(entry);
    if (route.rtm_type != RTN_LOCAL && route.rtm_type != RTN_BROADCAST && route.rtm_type != RTN_ANYCAST)
      return;
    const std::string_view base = find_attribute(entry.substr(sizeof route), RTA_DST);
    add(base, 8 * base.size() - route.rtm_dst_len, addresses);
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
