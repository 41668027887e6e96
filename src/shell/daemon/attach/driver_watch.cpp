#include "daemon/attach/driver_watch.h"

#include <fmt/core.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <thread>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// A rest doubles while losses come back sooner than the longest, as each new try costs the bills a gap.
constexpr Duration kShortestRest = 10s;
constexpr Duration kLongestRest = 1h;

// The kernel's own packets have this long to get from a qdisc into the driver's count.
constexpr Duration kSendingTime = 50ms;

}  // namespace

std::uint32_t DriverWatch::sum(Frames CoreMemory::* frames, int device) const {
  std::uint32_t total = 0;
  for (CoreMemory& core : program_.cores) total += wrapped_at(core.*frames, device).get();
  return total;
}

absl::Status DriverWatch::look(Instant now) {
  using netlink::find_attribute, netlink::value_of;
  std::map<int, Counts> counts;
  for (const auto& [device, last] : counts_)
    counts[device].due_of_kernel = sum(&CoreMemory::kernel_frames, device);
  std::this_thread::sleep_for(kSendingTime);
  TIDEGATE_TRY(netlink::list(RTM_GETQDISC, tcmsg{}, [&](const tcmsg& qdisc, std::string_view attributes) {
    if (qdisc.tcm_parent != TC_H_ROOT) return;
    const auto queue = value_of<tc_stats>(find_attribute(attributes, TCA_STATS));
    counts[qdisc.tcm_ifindex].queued = queue.qlen;
    counts[qdisc.tcm_ifindex].queue_drops = queue.drops;
  }));
  const auto take = [&](const ifinfomsg& device, std::string_view attributes) {
    if (std::cmp_not_equal(wrapped_at(program_.shared->xdp_ports, device.ifi_index).device.load(),
                           device.ifi_index))
      return;
    const auto link = value_of<rtnl_link_stats>(find_attribute(attributes, IFLA_STATS));
    Counts& present = counts[device.ifi_index];
    present.sent = link.tx_packets;
    present.faults = link.tx_dropped + link.tx_errors +
                     value_of<std::uint32_t>(find_attribute(attributes, IFLA_CARRIER_DOWN_COUNT));
    if (!has_lost_frames(device.ifi_index, present)) return;
    ++program_.shared->billing_doubts;
    if (now >= rests_until_) rest(now, netlink::text_of(find_attribute(attributes, IFLA_IFNAME)));
  };
  TIDEGATE_TRY(netlink::list(RTM_GETLINK, ifinfomsg{}, take));
  return now < rests_until_ ? loss_ : absl::OkStatus();
}

// A driver counts the frames for which its ring has no room, but not those that it cannot take at all. So it
// must have sent all but the latest.
bool DriverWatch::has_lost_frames(int device, Counts present) {
  present.of_xdp = sum(&CoreMemory::xdp_frames, device);
  present.of_kernel = sum(&CoreMemory::kernel_frames, device);
  Counts& last = counts_.try_emplace(device, present).first->second;
  const std::uint32_t of_xdp = present.of_xdp - last.of_xdp;
  const std::uint32_t due = last.owed + of_xdp + (present.of_kernel - last.of_kernel);
  const std::uint32_t gone =
      (present.sent - last.sent) + (present.queue_drops - std::min(present.queue_drops, last.queue_drops));
  const std::uint32_t owed = due - std::min(due, gone);
  present.owed = std::min(owed, of_xdp + (present.of_kernel - present.due_of_kernel) + present.queued);
  present.is_used = of_xdp > 0;
  const bool has_lost =
      (present.is_used || last.is_used) && (owed > present.owed || present.faults != last.faults);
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
