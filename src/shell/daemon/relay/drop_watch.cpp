#include "daemon/relay/drop_watch.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>

#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate {
namespace {

using Drops = std::map<int, std::uint32_t>;  // By device.

Drops read_drops() {
  Drops drops;
  const auto take = [&](const tcmsg& queue, std::string_view attributes) {
    if (queue.tcm_parent == TC_H_ROOT)
      drops[queue.tcm_ifindex] =
          netlink::value_of<tc_stats>(netlink::find_attribute(attributes, TCA_STATS)).drops;
  };
  netlink::list(RTM_GETQDISC, tcmsg{}, take).IgnoreError();
  return drops;
}

void watch(const std::stop_token& stop, const std::vector<NextHop>& hops) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (Drops last; !stop.stop_requested();) {
    Drops present = read_drops();
    for (const NextHop& hop : hops) {
      const int device = present == last ? 0 : hop.device();
      if (last.contains(device) && present.contains(device) && present[device] > last[device])
        hop.signs().dropped_at = local_now();
    }
    if (!present.empty()) last = std::move(present);
    std::condition_variable_any().wait_for(lock, stop, DropWatch::kGap, [] { return false; });
  }
}

}  // namespace

DropWatch::DropWatch(const std::vector<NextHop>& hops) {
  if (!std::ranges::all_of(hops, &Endpoint::is_loopback, &NextHop::address))
    thread_ = std::jthread(watch, std::cref(hops));
}

}  // namespace tidegate
