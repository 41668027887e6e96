#include <poll.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "base/status.h"
#include "daemon/attach/attached_server.h"
#include "daemon/daemons.h"
#include "daemon/process.h"
#include "daemon/relay/data_port.h"
#include "daemon/relay/data_threads.h"
#include "daemon/relay/hop_watch.h"
#include "daemon/relay/loop_booster.h"
#include "daemon/relay/overflow_watch.h"
#include "daemon/relay/own_links.h"
#include "daemon/server_host.h"
#include "lease/timing.h"
#include "net/clock.h"
#include "net/signals.h"
#include "session/shard_agent.h"

namespace tidegate {
namespace {

// Follows a turn of the loop, and returns when the next is due.
Instant end_round(Process& process, ServerHost& host, HopWatch& hops, OwnLinks& links, DataPort* port) {
  const Instant now = local_now();
  host.node().set_can_send(hops.can_send(now));
  links.follow(now);
  if (links.are_new()) host.leave();
  if (const Duration reach = hops.take_loss(); reach > 0s) host.monitor().doubt_bill(reach);
  host.drive();
  host.obey(process);
  if (port != nullptr) port->send_released(local_now());
  const Instant due = host.flush();
  process.publish(host.gauges());
  return due;
}

// A socket that epoll watches takes a contended lock for each packet in and out, so a busy one is served in
// every round instead. Those rounds come often enough for the timers too.
//
// Packets come after the loop's turn: a machine that wakes from a pause must first read that its lease is
// over.
void run_on_one_thread(Process& process, ServerHost& host, HopWatch& hops, OwnLinks& links, DataPort& port,
                       const Fd& inlet) {
  LoopBooster booster;
  bool watched = false;
  bool readable = false;
  Instant due = kLongAgo;
  Instant woke = kLongAgo;
  while (!host.has_left()) {
    const Instant next_read = port.next_read();
    if (watched != (next_read == kNever)) {
      watched = !watched;
      if (watched) {
        host.loop().watch(inlet, EventLoop::Lane::kUrgent, [&readable] { readable = true; });
      } else {
        host.loop().forget(inlet);
      }
    }
    Instant now = local_now();
    if (const Instant rested = port.rest_until(woke, frame_gap_of(host.node().region()));
        now < std::min(due, rested)) {
      host.loop().sleep_until(rested);
      now = local_now();
      port.note_oversleep(now - rested);
    }
    const Instant alarm = watched || due <= now ? due : next_read;
    const Instant last_woke = std::exchange(woke, host.loop().run_once(alarm));
    if (now < alarm && alarm <= woke) port.note_oversleep(woke - alarm);
    host.monitor().before_packets(local_now(), host.node());
    // After a long wait for a core, the heartbeat must not wait for a backlog of packets too.
    if (woke - lease::kHurriedGap > std::max(due, last_woke)) {
      host.drive();
      host.flush();
    }
    std::exchange(readable, false) || !watched ? port.serve() : port.note_empty(now);
    // A thread mostly loses its core among its packets. It must not then act on the lack of answers that have
    // come.
    if (local_now() > woke + 2 * kTurnLength) host.loop().run_once(kLongAgo);
    due = end_round(process, host, hops, links, &port);
    booster.end_turn(due);
  }
}

// Replaces the next hops' names in `entry` by their addresses. Until the resolver answers, the server takes
// part in the region but is not ready. Returns false if it has been stopped meanwhile.
bool resolve_next_hops(Process& process, ServerHost& host, RegionFile::Server& entry) {
  std::vector<std::string> names = {entry.next_hop};
  if (!entry.ingress_next_hop.empty()) names.push_back(entry.ingress_next_hop);
  const auto addresses = wait_for_resolver(names, [&] {
    host.node().set_can_send(false);
    host.serve(local_now() + kResolverPoll);
    host.obey(process);
    host.flush();
    process.publish(host.gauges());
    return !host.has_left();
  });
  if (!addresses) return false;
  entry.next_hop = addresses->front();
  if (!entry.ingress_next_hop.empty()) entry.ingress_next_hop = addresses->back();
  return true;
}

RegionFile::Server& entry_of(RegionFile& file, NodeId self) {
  return *std::ranges::find(file.servers, self, &RegionFile::Server::id);
}

// Left by a relay that has stopped only to bind its sockets anew, until it forwards again.
struct Restart {
  Override override;
  Instant since;
};

absl::Status run_relay(RegionFile resolved, NodeId self, Supervisor* supervisor,
                       std::optional<Restart>& restart) {
  RegionFile::Server& entry = entry_of(resolved, self);
  OwnLinks links({entry.control, entry.health, entry.data});
  // It ends after the host's threads, as spdlog's default logger may not be replaced while one could use it.
  std::optional<Process> outliving;
  ServerHost host(self, {.workers = entry.threads > 1 ? static_cast<std::size_t>(entry.threads) : 0});
  Process& process = outliving.emplace(host.loop(), self, supervisor);
  if (!process.wait_for_own_names({&entry.control, &entry.health, &entry.data})) return absl::OkStatus();
  TIDEGATE_TRY(host.start(resolved, process.faults()));
  if (!resolve_next_hops(process, host, entry)) return host.node().failure();
  TIDEGATE_ASSIGN(const std::vector<DataSocket> sockets,
                  open_data_sockets(entry, port_use(process.faults())));

  if (const std::optional<Restart> last = std::exchange(restart, std::nullopt)) {
    const Instant now = local_now();
    const Duration left = last->since + last->override.left - now;
    if (left > 0s) host.node().set_override(now, {last->override.mode, left});
  }
  host.count_unread_with(std::bind_front(&OverflowWatch::hand_in, OverflowWatch(sockets)));
  HopWatch hops(*sockets[0].next_hops);
  if (host.has_workers()) {
    const DataThreads threads(sockets, host);
    for (Instant due = kLongAgo; !host.has_left(); due = end_round(process, host, hops, links, nullptr))
      host.loop().run_once(due);
  } else {
    DataPort port(sockets[0], host, 0);
    run_on_one_thread(process, host, hops, links, port, sockets[0].inlet);
  }
  TIDEGATE_TRY(host.node().failure());
  if (const Instant now = local_now(); links.are_new() && !process.stop_requested())
    restart = {host.node().status(now).override, now};
  spdlog::info(restart ? "starting again: the interface of a link-local address is new" : "stopped");
  return absl::OkStatus();
}

// A Process has left these signals blocked.
bool is_stopped_within_a_second() {
  const Fd signals = open_signals({SIGTERM, SIGINT});
  pollfd state{.fd = signals.get(), .events = POLLIN};
  return poll(&state, 1, 1000) > 0;
}

}  // namespace

absl::Status run_server(const RegionFile& file, NodeId self, Supervisor* supervisor) {
  TIDEGATE_TRY(file.server(self).status());
  if (RegionFile resolved = file; !entry_of(resolved, self).ports.entries.empty())
    return attach::run(resolved, entry_of(resolved, self), supervisor);
  for (std::optional<Restart> restart;;) {
    absl::Status status = run_relay(file, self, supervisor, restart);
    if (!restart) return status;
    if (status.ok()) continue;
    // Its other links may have yet to come back.
    spdlog::warn("cannot start again yet: {}", message_of(status));
    if (is_stopped_within_a_second()) return absl::OkStatus();
  }
}

}  // namespace tidegate
