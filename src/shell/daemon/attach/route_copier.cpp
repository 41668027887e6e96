#include "daemon/attach/route_copier.h"

#include <bpf/bpf.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/status.h"
#include "daemon/attach/route_list.h"
#include "net/clock.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

constexpr int kStopCheckMs = 50;

// After a copy it rests so many times as long, so that endless changes take a fifth of a core at most.
constexpr int kRests = 4;

constexpr std::uint32_t groups(std::initializer_list<unsigned> numbers) {
  std::uint32_t bits = 0;
  for (const unsigned number : numbers) bits |= 1U << (number - 1);
  return bits;
}

}  // namespace

RouteCopier::RouteCopier(const Program& program, std::vector<std::string> devices)
    : program_(program), devices_(std::move(devices)) {}

absl::Status RouteCopier::start() {
  if (devices_.empty()) return absl::OkStatus();
  constexpr std::uint32_t kGroups =
      groups({RTNLGRP_LINK, RTNLGRP_NEIGH, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_RULE,
              RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_IFADDR, RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV6_RULE,
              RTNLGRP_IPV6_NETCONF, RTNLGRP_NEXTHOP});
  TIDEGATE_ASSIGN(changes_, netlink::subscribe(NETLINK_ROUTE, kGroups, "the routes"));
  for (const Family family : {Family::kIpv4, Family::kIpv6}) refresh(family);
  thread_ = std::jthread(std::bind_front(&RouteCopier::run, this));
  return absl::OkStatus();
}

// A notice may come a moment before its change is whole, so one more copy follows once all is quiet.
void RouteCopier::run(const std::stop_token& stop) {
  bool has_changed = false;
  for (pollfd input{.fd = changes_.get(), .events = POLLIN}; !stop.stop_requested();) {
    poll(&input, 1, kStopCheckMs);
    const bool had_changed = std::exchange(has_changed, netlink::discard_notices(changes_));
    if (!has_changed && !had_changed) continue;
    const Instant start = local_now();
    for (const Family family : {Family::kIpv4, Family::kIpv6}) refresh(family);
    for (const Instant end = local_now() + kRests * (local_now() - start);
         !stop.stop_requested() && local_now() < end;)
      std::this_thread::sleep_for(std::min<Duration>(end - local_now(), kStopCheckMs * 1ms));
  }
}

void RouteCopier::refresh(Family family) {
  Copy& copy = copies_.at(family == Family::kIpv4 ? 0 : 1);
  const absl::StatusOr<RouteList> list = list_routes(family, devices_);
  const absl::Status status = list.ok() ? write(copy, list->routes) : list.status();
  if (status.ok()) {
    std::ranges::for_each(list->stale, probe);
  } else {
    write(copy, {}).IgnoreError();
  }
  if (std::exchange(copy.obstacle, status) == status) return;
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
    const XdpRoute::Key key(prefix);
    if (bpf_map_update_elem(map, &key, &route, BPF_ANY) != 0) return errno_status("cannot copy a route");
    copy.routes[prefix] = route;
  }
  std::erase_if(copy.routes, [&](const auto& entry) {
    const XdpRoute::Key key(entry.first);
    return !wanted.contains(entry.first) && bpf_map_delete_elem(map, &key) == 0;
  });
  return absl::OkStatus();
}

}  // namespace tidegate::attach
