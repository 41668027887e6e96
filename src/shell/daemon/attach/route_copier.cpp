#include "daemon/attach/route_copier.h"

#include <bpf/bpf.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <linux/xfrm.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/status.h"
#include "daemon/attach/route_list.h"
#include "daemon/attach/xdp_obstacles.h"
#include "net/clock.h"
#include "net/netlink.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

constexpr int kStopCheckMs = 50;
constexpr Duration kUnannouncedGap = 5ms;  // For each device.

// After a copy it rests so many times as long, so that endless changes take a fifth of a core at most.
constexpr int kRests = 4;

constexpr std::uint32_t groups(std::initializer_list<unsigned> numbers) {
  std::uint32_t bits = 0;
  for (const unsigned number : numbers) bits |= 1U << (number - 1);
  return bits;
}

}  // namespace

RouteCopier::RouteCopier(const Program& program, std::vector<std::string> devices)
    : program_(program), devices_(std::move(devices)), drivers_(program) {}

absl::Status RouteCopier::start() {
  if (devices_.empty()) return absl::OkStatus();
  constexpr std::uint32_t kGroups =
      groups({RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_RULE, RTNLGRP_IPV4_NETCONF,
              RTNLGRP_IPV6_IFADDR, RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV6_RULE, RTNLGRP_IPV6_NETCONF,
              RTNLGRP_NEXTHOP, RTNLGRP_TC});
  TIDEGATE_ASSIGN(changes_[0], netlink::subscribe(NETLINK_ROUTE, groups({RTNLGRP_NEIGH}), "the neighbours"));
  TIDEGATE_ASSIGN(changes_[1], netlink::subscribe(NETLINK_ROUTE, kGroups, "the routes"));
  TIDEGATE_ASSIGN(changes_[2], netlink::subscribe(NETLINK_NETFILTER, groups({NFNLGRP_NFTABLES}), "nftables"));
  changes_[3] = netlink::subscribe(NETLINK_XFRM, groups({XFRMNLGRP_POLICY}), "IPsec").value_or(Fd());
  changes_[4] = features_.subscribe();
  // Neighbours change state all the time.
  for (const Fd& notices : std::span(changes_).subspan(1)) {
    if (notices && !set_option(notices, SOL_SOCKET, SO_ATTACH_BPF, program_.notice_filter.get()))
      return errno_status("cannot let XDP watch for changes");
  }
  TIDEGATE_TRY(neighbours_.start());
  announcer_ =
      std::jthread(std::bind_front(&RouteCopier::announce_changes, this), read_unannounced(devices_));
  for (const Family family : {Family::kIpv4, Family::kIpv6}) refresh(family, /*has_changed=*/true);
  thread_ = std::jthread(std::bind_front(&RouteCopier::run, this));
  return absl::OkStatus();
}

// Counts the notices that the kernel does not send, and those of neighbours that have moved.
void RouteCopier::announce_changes(const std::stop_token& stop, std::vector<std::size_t> last) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(std::ssize(devices_) * kUnannouncedGap);
    const std::vector<std::size_t> present = read_unannounced(devices_);
    if (std::exchange(last, present) != present) ++program_.shared->notices_come;
    if (neighbours_.has_any_moved()) ++program_.shared->notices_come;
  }
}

// A notice may come a moment before its change is whole, so one more copy follows once all is quiet. Some
// obstacles give no notice, so it also looks for those whenever it looks at the drivers.
void RouteCopier::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "routes");
  std::vector<pollfd> inputs(changes_.size());
  std::ranges::transform(changes_, inputs.begin(),
                         [](const Fd& notices) { return pollfd{.fd = notices.get(), .events = POLLIN}; });
  bool has_changed = false;
  std::uint64_t notices = 0;
  for (Instant next_look = kLongAgo; !stop.stop_requested();) {
    poll(inputs.data(), inputs.size(), kStopCheckMs);
    const std::uint64_t earlier_notices = std::exchange(notices, program_.shared->notices_come);
    const bool had_changed =
        std::exchange(has_changed, std::ranges::count_if(changes_, netlink::discard_notices) > 0 ||
                                       notices != earlier_notices);
    const Instant start = local_now();
    if (start >= next_look) {
      losses_ = drivers_.look(start);
      next_look = local_now() + DriverWatch::kLookGap;
    } else if (!has_changed && !had_changed) {
      continue;
    }
    for (const Family family : {Family::kIpv4, Family::kIpv6}) refresh(family, has_changed || had_changed);
    program_.shared->notices_heeded = earlier_notices;
    for (const Instant end = local_now() + kRests * (local_now() - start);
         !stop.stop_requested() && local_now() < end;)
      std::this_thread::sleep_for(std::min<Duration>(end - local_now(), kStopCheckMs * 1ms));
  }
}

absl::Status RouteCopier::copy_routes(Copy& copy, Family family) const {
  TIDEGATE_ASSIGN(const RouteList list,
                  list_routes(family, family == Family::kIpv4 && checks_sources(devices_)));
  TIDEGATE_TRY(write(copy, list.routes));
  std::ranges::for_each(list.stale, probe);
  return absl::OkStatus();
}

void RouteCopier::refresh(Family family, bool has_changed) {
  Copy& copy = copies_.at(family == Family::kIpv4 ? 0 : 1);
  absl::Status status = losses_.ok() ? check_no_obstacle(family, devices_) : losses_;
  if (status.ok()) {
    status = features_.check_take_frames(devices_);
    if (!status.ok() && !copy.routes.empty()) ++program_.shared->billing_doubts;  // Some were on their way.
  }
  const bool had_obstacle = std::exchange(copy.has_obstacle, !status.ok());
  if (status.ok() && !has_changed && !had_obstacle) return;
  if (status.ok()) status = copy_routes(copy, family);
  if (!status.ok()) write(copy, {}).IgnoreError();
  if (std::exchange(copy.failure, status) == status) return;
  const char* const name = family == Family::kIpv4 ? "IPv4" : "IPv6";
  status.ok() ? spdlog::info("XDP forwards {} again", name)
              : spdlog::warn("XDP leaves all {} to the kernel: {}", name, message_of(status));
}

// A prefix sorts before those that it holds. Those are added before it and removed after it, so that no
// destination meanwhile gets a route that neither list gives it.
absl::Status RouteCopier::write(Copy& copy, const std::map<Prefix, XdpRoute>& wanted) const {
  const int map = program_.route_map.get();
  for (const auto& [prefix, route] : std::views::reverse(wanted)) {
    if (const auto known = copy.routes.find(prefix); known != copy.routes.end() && known->second == route)
      continue;
    const TrieKey key(prefix);
    if (bpf_map_update_elem(map, &key, &route, BPF_ANY) != 0) return errno_status("cannot copy a route");
    copy.routes[prefix] = route;
  }
  std::erase_if(copy.routes, [&](const auto& entry) {
    const TrieKey key(entry.first);
    return !wanted.contains(entry.first) && bpf_map_delete_elem(map, &key) == 0;
  });
  return absl::OkStatus();
}

}  // namespace tidegate::attach
