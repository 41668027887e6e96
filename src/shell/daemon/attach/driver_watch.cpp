#include "daemon/attach/driver_watch.h"

#include <fmt/core.h>
#include <linux/rtnetlink.h>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// A rest doubles while losses come back sooner than the longest, as each new try costs the bills a gap.
constexpr Duration kShortestRest = 10s;
constexpr Duration kLongestRest = 1h;

}  // namespace

absl::Status DriverWatch::look(Instant now) {
  using netlink::find_attribute;
  const auto take = [&](const ifinfomsg& device, std::string_view attributes) {
    if (std::cmp_not_equal(wrapped_at(program_.shared->xdp_ports, device.ifi_index).device.load(),
                           device.ifi_index))
      return;
    const auto counts = netlink::value_of<rtnl_link_stats>(find_attribute(attributes, IFLA_STATS));
    if (!has_lost_frames(device.ifi_index, counts.tx_packets, counts.tx_dropped + counts.tx_errors)) return;
    ++program_.shared->billing_doubts;
    if (now >= rests_until_) rest(now, netlink::text_of(find_attribute(attributes, IFLA_IFNAME)));
  };
  TIDEGATE_TRY(netlink::list(RTM_GETLINK, ifinfomsg{}, take));
  return now < rests_until_ ? loss_ : absl::OkStatus();
}

// A driver counts the frames for which its ring has no room, but not those that it cannot take at all.
bool DriverWatch::has_lost_frames(int device, std::uint32_t sent, std::uint32_t refused) {
  Counts present{.sent = sent, .refused = refused};
  for (CoreMemory& core : program_.cores) present.given += wrapped_at(core.xdp_frames, device).get();
  Counts& last = counts_.try_emplace(device, present).first->second;
  const std::uint32_t newly_given = present.given - last.given;
  const std::uint32_t newly_sent = sent - last.sent;
  const std::uint32_t due = last.owed + newly_given;
  const bool has_lost = newly_sent < last.owed || (due > 0 && refused != last.refused);
  present.owed = std::min(newly_given, due - std::min(due, newly_sent));
  last = present;
  return has_lost;
}

void DriverWatch::rest(Instant now, std::string_view device) {
  rest_ =
      now < rests_until_ + kLongestRest ? std::clamp(2 * rest_, kShortestRest, kLongestRest) : kShortestRest;
  rests_until_ = now + rest_;
  loss_ = absl::UnavailableError(fmt::format("{} has not sent all the frames that it was given", device));
}

}  // namespace tidegate::attach
