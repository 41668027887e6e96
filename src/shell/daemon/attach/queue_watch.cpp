#include "daemon/attach/queue_watch.h"

#include <linux/gen_stats.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <set>

#include "daemon/attach/exits.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// A stall that fits between two looks is missed. Each qdisc adds to the gap, so that thousands of them cost
// no more than a few percent of a core.
constexpr Duration kLookGap = 4ms;
constexpr Duration kGapForEachQdisc = 50us;

constexpr Duration kDeviceGap = 1s;
constexpr Duration kTraceTime = 2s;  // After the last sign of delay or loss.

}  // namespace

QueueWatch::QueueWatch(SharedMemory& shared)
    : shared_(shared), thread_(std::bind_front(&QueueWatch::run, this)) {}

void QueueWatch::run(const std::stop_token& stop) {
  for (Instant devices_due = kLongAgo; !stop.stop_requested();) {
    const Instant now = local_now();
    if (now >= devices_due) {
      read_devices();
      devices_due = now + kDeviceGap;
    }
    const auto qdiscs = static_cast<std::int64_t>(read_queues());
    publish(local_now());
    std::this_thread::sleep_for(kLookGap + qdiscs * kGapForEachQdisc);
  }
}

// A bridge is not held to its ports' queues, as one stuck guest would then cost all the others their caps.
void QueueWatch::read_devices() {
  const absl::StatusOr<std::vector<Device>> devices = list_devices();
  if (!devices.ok()) return;
  std::set<int> bonds;
  std::multimap<int, int> lowers;
  for (const Device& device : *devices) {
    if (device.kind == "bond" || device.kind == "team") bonds.insert(device.index);
  }
  for (const Device& device : *devices) {
    if (device.lower != 0) lowers.emplace(device.index, device.lower);
    if (bonds.contains(device.master)) lowers.emplace(device.master, device.index);
  }

  for (auto& [place, exit] : exits_) exit.devices.clear();
  for (const Device& device : *devices) {
    std::vector<int> below = {device.index};
    for (std::size_t i = 0; i < below.size(); ++i) {
      for (auto [lower, end] = lowers.equal_range(below[i]); lower != end; ++lower) {
        if (std::ranges::count(below, lower->second) == 0) below.push_back(lower->second);
      }
    }
    std::ranges::copy(below, std::back_inserter(exits_[device.index % kExits].devices));
  }
}

// Returns how many qdiscs there are. A device's root counts for all that are below it.
std::size_t QueueWatch::read_queues() {
  std::size_t qdiscs = 0;
  std::map<int, Queue> present;
  const auto take = [&](const tcmsg& qdisc, std::string_view attributes) {
    ++qdiscs;
    if (qdisc.tcm_parent != TC_H_ROOT) return;
    const auto counts = netlink::value_of<tc_stats>(netlink::find_attribute(attributes, TCA_STATS));
    auto known = queues_.extract(qdisc.tcm_ifindex);
    Queue& queue = known ? present.insert(std::move(known)).position->second
                         : present[qdisc.tcm_ifindex] = Queue{.drops = counts.drops};
    const auto more = netlink::value_of<gnet_stats_queue>(
        netlink::find_attribute(netlink::find_attribute(attributes, TCA_STATS2), TCA_STATS_QUEUE));
    // The time is read only now, as the list may have waited long for the kernel's lock.
    queue.surcharge.follow(local_now(), {counts.bytes, counts.backlog, more.overlimits + more.requeues});
    queue.new_drops = counts.drops - std::min(counts.drops, std::exchange(queue.drops, counts.drops));
  };
  if (!netlink::list(RTM_GETQDISC, tcmsg{}, take).ok()) present.merge(queues_);
  queues_ = std::move(present);
  return qdiscs;
}

void QueueWatch::publish(Instant now) {
  std::set<const Queue*> dropping;  // Of those that members' packets have lately gone into.
  std::int64_t refusals = 0;
  for (auto& [place, exit] : exits_) {
    ExitState& state = shared_.exits[place];
    if (state.is_used.get()) {
      state.is_used.set(false);
      exit.used_at = now;
    }
    const std::uint32_t total = state.refusals.load();
    const std::uint32_t refused = total - std::exchange(exit.refusals, total);
    if (refused > 0) exit.troubled_at = now;
    if (refused > 0 && !state.is_traced.get()) ++shared_.billing_doubts;
    refusals += refused;

    double part = 0;
    for (const int device : exit.devices) {
      const auto found = queues_.find(device);
      if (found == queues_.end()) continue;
      const Queue& queue = found->second;
      part = std::max(part, queue.surcharge.part());
      if (part > 0 || queue.new_drops > 0) exit.troubled_at = now;
      if (queue.new_drops > 0 && now < exit.used_at + kTraceTime) dropping.insert(&queue);
    }
    state.surcharge.update(static_cast<std::uint16_t>(part * ExitState::kWhole));
    state.is_traced.update(now < exit.troubled_at + kTraceTime);
  }

  std::int64_t drops = 0;
  for (const Queue* const queue : dropping) drops += queue->new_drops;
  account_for(drops, refusals);
}

// A drop that no traced packet accounts for may have been billed. A queue and a program count the same packet
// a moment apart, so either count has one look in which to catch up with the other.
void QueueWatch::account_for(std::int64_t drops, std::int64_t refusals) {
  if (unexplained_drops_ > refusals) {
    ++shared_.billing_doubts;
    unexplained_drops_ = refusals;
  }
  unexplained_drops_ = std::max(unexplained_drops_ + drops - refusals, -refusals);
}

}  // namespace tidegate::attach
