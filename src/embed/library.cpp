// The C interface of include/tidegate/tidegate.h.
#include <poll.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <deque>
#include <mutex>

#include "base/status.h"
#include "daemon/server_host.h"
#include "net/clock.h"
#include "packet/vxlan.h"

#pragma GCC visibility push(default)
#include "tidegate/tidegate.h"
#pragma GCC visibility pop

using namespace tidegate;  // NOLINT(google-build-using-namespace): C's functions must stand outside it.

static_assert(TIDEGATE_MAX_TICKETS == kMaxHeldPackets);
static_assert(TIDEGATE_FORWARD == static_cast<int>(Verdict::kForward) &&
              TIDEGATE_DROP == static_cast<int>(Verdict::kDrop) &&
              TIDEGATE_HOLD == static_cast<int>(Verdict::kHold));

// Workers take turns at the node, under the server's lock.
struct tidegate_worker {  // NOLINT(readability-identifier-naming): C's name.
  tidegate_server* server = nullptr;
  std::deque<tidegate_decision> released;
  std::vector<Ticket> spare;  // Tickets of its own.
  Ticket issued = 0;
  Instant deadline = kNever;
};

struct tidegate_server {  // NOLINT(readability-identifier-naming): C's name.
  explicit tidegate_server(NodeId self) : host(self) {}

  mutable ServerHost host;
  Instant deadline = kLongAgo;
  std::vector<PacketHeader> headers;
  std::vector<Decision> decisions;
  std::vector<tidegate_decision> released;

  mutable std::recursive_mutex mutex;
  std::vector<tidegate_worker> workers;
  std::vector<std::pair<tidegate_worker*, Ticket>> holders{kMaxHeldPackets};  // By the node's ticket.
};

namespace {

// Far more would overflow the meters' arithmetic on a small cap.
constexpr std::uint32_t kLongestPacket = 1 << 17;

absl::StatusOr<std::unique_ptr<tidegate_server>> open_server(const char* region_file, const char* id) try {
  const std::optional<NodeId> self = parse_node_id(id);
  if (!self) return absl::InvalidArgumentError("the id must be a name such as s0");
  TIDEGATE_ASSIGN(const RegionFile file, load_region_file(region_file));
  auto server = std::make_unique<tidegate_server>(*self);
  TIDEGATE_TRY(server->host.start(file, nullptr));
  return server;
} catch (const std::exception& error) {
  return absl::InternalError(error.what());
}

PacketHeader header_of(const tidegate_packet& packet) {
  const Family family = packet.is_ipv6 ? Family::kIpv6 : Family::kIpv4;
  return {load_address(family, packet.source), load_address(family, packet.destination), packet.length};
}

tidegate_decision for_c(const Decision& decision) {
  return {static_cast<tidegate_verdict>(decision.verdict), decision.ticket};
}

// Copies out the decisions in hand. The library cannot see what the data plane then does, so it counts them.
void hand_over(tidegate_server& server, tidegate_decision* out) {
  std::ranges::transform(server.decisions, out, for_c);
  server.host.counters().packets_forwarded +=
      std::ranges::count(server.decisions, Verdict::kForward, &Decision::verdict);
}

}  // namespace

tidegate_server* tidegate_open(const char* region_file, const char* id, char* error, size_t error_size) {
  absl::StatusOr<std::unique_ptr<tidegate_server>> server = open_server(region_file, id);
  if (server.ok()) return server->release();
  std::snprintf(error, error_size, "%s", message_of(server.status()).c_str());
  return nullptr;
}

void tidegate_close(tidegate_server* server) { delete server; }

int tidegate_fd(const tidegate_server* server) { return server->host.loop().descriptor(); }

void tidegate_serve(tidegate_server* server) {
  const std::scoped_lock lock(server->mutex);
  server->host.serve(kLongAgo);
  std::size_t count = 0;
  const tidegate_decision* released = server->workers.empty() ? nullptr : tidegate_release(server, &count);
  for (const tidegate_decision& decision : std::span(released, count)) {
    const auto [worker, ticket] = server->holders[decision.ticket];
    worker->released.push_back({decision.verdict, ticket});
    worker->deadline = std::min(worker->deadline, server->host.node().send_deadline());
  }
  if (!server->workers.empty()) tidegate_sent(server);
  server->deadline = server->host.flush();
  if (!server->workers.empty()) server->deadline = std::min(server->deadline, local_now() + 200us);
}

int64_t tidegate_timeout_ns(const tidegate_server* server) {
  const std::scoped_lock lock(server->mutex);
  const Instant due = std::min(server->deadline, server->host.node().next_deadline());
  return std::max(due - local_now(), Duration::zero()).count();
}

bool tidegate_parse_vxlan(const void* datagram, size_t size, tidegate_packet* packet) {
  PacketHeader header;
  if (parse_vxlan({static_cast<const std::byte*>(datagram), size}, header) != PacketFault::kNone)
    return false;
  *packet = {.length = header.length,
             .is_ipv6 = header.source.family == Family::kIpv6,
             .ecn_capable = header.markable};
  store_address(header.source, packet->source);
  store_address(header.destination, packet->destination);
  return true;
}

void tidegate_admit(tidegate_server* server, const tidegate_packet* packets, size_t count,
                    tidegate_decision* decisions) {
  const std::span given(packets, count);
  const auto fits = [](const tidegate_packet& packet) { return packet.length <= kLongestPacket; };
  server->headers.clear();
  for (const tidegate_packet& packet : given) {
    if (fits(packet)) server->headers.push_back(header_of(packet));
  }
  server->decisions.resize(server->headers.size());
  server->host.node().admit(local_now(), server->headers, server->decisions);
  server->host.counters().packets_malformed += count - server->decisions.size();
  for (std::size_t i = 0; server->decisions.size() < count; ++i) {
    if (!fits(given[i])) server->decisions.insert(server->decisions.begin() + i, Decision{Verdict::kDrop});
  }
  hand_over(*server, decisions);
  server->host.counters().packets_received += count;
}

const tidegate_decision* tidegate_release(tidegate_server* server, size_t* count) {
  server->decisions.clear();
  server->host.node().release(local_now(), server->decisions);
  *count = server->decisions.size();
  server->released.resize(*count);
  hand_over(*server, server->released.data());
  return server->released.data();
}

int64_t tidegate_send_deadline_ns(const tidegate_server* server) {
  return to_duration(to_boot_time(server->host.node().send_deadline())).count();
}

bool tidegate_may_send(const tidegate_server* server) {
  return local_now() < server->host.node().send_deadline();
}

void tidegate_sent(tidegate_server* server) { server->host.node().sent(local_now()); }

bool tidegate_ready(const tidegate_server* server) {
  const std::scoped_lock lock(server->mutex);
  return server->host.node().ready(local_now());
}

void tidegate_leave(tidegate_server* server) {
  const std::scoped_lock lock(server->mutex);
  server->host.leave();
  server->deadline = server->host.flush();
}

bool tidegate_has_left(const tidegate_server* server) { return server->host.has_left(); }

tidegate_server* tidegate_open_with(const char* region_file, const char* id, const tidegate_options* options,
                                    char* error, size_t error_size) {
  if (options->workers > TIDEGATE_MAX_WORKERS || options->never_hold) {
    std::snprintf(error, error_size, "a server has at most %d workers, and must hold packets",
                  TIDEGATE_MAX_WORKERS);
    return nullptr;
  }
  if (options->clock_ns != nullptr) set_clock_source(options->clock_ns);
  tidegate_server* const server = tidegate_open(region_file, id, error, error_size);
  if (server != nullptr) server->workers.assign(options->workers, {server});
  return server;
}

void tidegate_wait(tidegate_server* server) {
  pollfd input{.fd = tidegate_fd(server), .events = POLLIN};
  const timespec timeout = to_timespec(Duration{tidegate_timeout_ns(server)});
  ppoll(&input, 1, &timeout, nullptr);
}

int64_t tidegate_now_ns() { return (local_now() - clock_origin()).count(); }

tidegate_worker* tidegate_worker_at(tidegate_server* server, uint32_t index) {
  return index < server->workers.size() ? &server->workers[index] : nullptr;
}

void tidegate_worker_admit(tidegate_worker* worker, int64_t /*now_ns*/, const tidegate_packet* packets,
                           size_t count, tidegate_decision* decisions) {
  tidegate_server* const server = worker->server;
  const std::scoped_lock lock(server->mutex);
  tidegate_admit(server, packets, count, decisions);
  worker->deadline = std::min(worker->deadline, server->host.node().send_deadline());
  tidegate_sent(server);
  for (tidegate_decision& decision : std::span(decisions, count)) {
    if (decision.verdict != TIDEGATE_HOLD) continue;
    if (worker->spare.empty()) worker->spare.push_back(worker->issued++);
    server->holders[decision.ticket] = {worker, worker->spare.back()};
    decision.ticket = worker->spare.back();
    worker->spare.pop_back();
  }
}

size_t tidegate_worker_release(tidegate_worker* worker, int64_t /*now_ns*/, tidegate_decision* released,
                               size_t room) {
  const std::scoped_lock lock(worker->server->mutex);
  std::size_t count = 0;
  for (; count < room && !worker->released.empty(); worker->released.pop_front()) {
    released[count++] = worker->released.front();
    worker->spare.push_back(worker->released.front().ticket);
  }
  return count;
}

size_t tidegate_worker_held(const tidegate_worker* worker) { return worker->issued - worker->spare.size(); }

int64_t tidegate_worker_deadline_ns(const tidegate_worker* worker) {
  const std::scoped_lock lock(worker->server->mutex);
  return (worker->deadline - clock_origin()).count();
}

void tidegate_worker_sent(tidegate_worker* worker, int64_t /*now_ns*/) {
  const std::scoped_lock lock(worker->server->mutex);
  if (worker->released.empty()) worker->deadline = kNever;
}

void tidegate_worker_admit_known(tidegate_worker* worker, int64_t now_ns, const tidegate_packet* packets,
                                 tidegate_groups* /*groups*/, size_t count, tidegate_decision* decisions) {
  tidegate_worker_admit(worker, now_ns, packets, count, decisions);
}

void tidegate_worker_count_losses(tidegate_worker* worker, const tidegate_losses* losses) {
  const std::scoped_lock lock(worker->server->mutex);
  NodeCounters& counters = worker->server->host.counters();
  counters.packets_overflowed += losses->overflowed;
  counters.packets_malformed += losses->malformed;
  counters.packets_cancelled += losses->unsent;
}

void tidegate_mark_vxlan(void* datagram, size_t size) {
  mark_congestion({static_cast<std::byte*>(datagram), size});
}
