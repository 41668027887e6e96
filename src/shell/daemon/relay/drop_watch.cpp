#include "daemon/relay/drop_watch.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "base/status.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate {
namespace {

struct Queues {
  std::map<int, std::uint32_t> drops;  // By device.
  bool may_reorder = false;            // On any device, as a tunnel does not show which one it leaves by.
};

// One socket's datagrams to one next hop are one flow, but may be of several traffic classes.
bool keeps_a_flow_in_order(std::string_view kind) {
  constexpr std::array kKinds{
      "noqueue", "noop",     "pfifo", "bfifo", "pfifo_head_drop", "mq",  "tbf",    "codel",
      "fq",      "fq_codel", "sfq",   "pie",   "fq_pie",          "red", "clsact", "ingress"};
  return std::ranges::count(kKinds, kind) > 0;
}

absl::StatusOr<Queues> read_queues() {
  Queues queues;
  const auto take = [&](const tcmsg& queue, std::string_view attributes) {
    queues.may_reorder |=
        !keeps_a_flow_in_order(netlink::text_of(netlink::find_attribute(attributes, TCA_KIND)));
    if (queue.tcm_parent == TC_H_ROOT)
      queues.drops[queue.tcm_ifindex] =
          netlink::value_of<tc_stats>(netlink::find_attribute(attributes, TCA_STATS)).drops;
  };
  TIDEGATE_TRY(netlink::list(RTM_GETQDISC, tcmsg{}, take));
  return queues;
}

// The devices that have dropped, and those that send through them: their bridges, bonds, VLANs and macvlans.
std::set<int> devices_with_drops(const Queues& before, const Queues& present) {
  std::vector<int> found;
  for (const auto& [device, drops] : present.drops) {
    if (before.drops.contains(device) && drops > before.drops.at(device)) found.push_back(device);
  }
  std::multimap<int, int> above;
  const auto take = [&](const ifinfomsg& link, std::string_view attributes) {
    const auto number = [&](auto type) {
      return netlink::value_of<int>(netlink::find_attribute(attributes, type));
    };
    if (number(IFLA_MASTER) != 0) above.emplace(link.ifi_index, number(IFLA_MASTER));
    if (netlink::find_attribute(attributes, IFLA_LINK_NETNSID).empty())
      above.emplace(number(IFLA_LINK), link.ifi_index);
  };
  if (!found.empty()) netlink::list(RTM_GETLINK, ifinfomsg{}, take).IgnoreError();
  std::set<int> devices;
  for (std::size_t i = 0; i < found.size(); ++i) {
    if (!devices.insert(found[i]).second) continue;
    for (auto [upper, end] = above.equal_range(found[i]); upper != end; ++upper)
      found.push_back(upper->second);
  }
  return devices;
}

void watch(const std::stop_token& stop, const std::vector<NextHop>& hops) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (Queues last; !stop.stop_requested();) {
    if (absl::StatusOr<Queues> present = read_queues(); present.ok()) {
      const std::set<int> dropping = devices_with_drops(last, *present);
      for (const NextHop& hop : hops) {
        hop.signs().may_reorder = present->may_reorder;
        if (!dropping.empty() && dropping.contains(hop.device())) hop.signs().dropped_at = local_now();
      }
      last = *std::move(present);
    }
    std::condition_variable_any().wait_for(lock, stop, DropWatch::kGap, [] { return false; });
  }
}

}  // namespace

DropWatch::DropWatch(const std::vector<NextHop>& hops) {
  if (!std::ranges::all_of(hops, &Endpoint::is_loopback, &NextHop::address))
    thread_ = std::jthread(watch, std::cref(hops));
}

}  // namespace tidegate
