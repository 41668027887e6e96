// The C interface of a server: see include/tidegate/tidegate.h.
#include <absl/strings/str_cat.h>
#include <poll.h>

#include <cstdio>
#include <filesystem>

#include "base/check.h"
#include "base/status.h"
#include "embed/batch.h"
#include "net/clock.h"
#include "packet/vxlan.h"

using namespace tidegate;  // NOLINT(google-build-using-namespace): C's functions must stand outside it.

namespace {

absl::StatusOr<std::unique_ptr<tidegate_server>> open_server(const char* region_file, const char* id,
                                                             const tidegate_options& options) try {
  const std::optional<NodeId> self = parse_node_id(id);
  if (!self) return absl::InvalidArgumentError("the id must be a name such as s0");
  if (options.workers > TIDEGATE_MAX_WORKERS)
    return absl::InvalidArgumentError(
        absl::StrCat("a server has at most ", TIDEGATE_MAX_WORKERS, " workers"));
  // The program may change its directory later.
  TIDEGATE_ASSIGN(const RegionFile file, load_region_file(std::filesystem::absolute(region_file)));
  if (!choose_clock_source(options.clock_ns))
    return absl::InvalidArgumentError("all servers of a process must have the same clock");
  auto server =
      std::make_unique<tidegate_server>(*self, ServerHost::Options{options.workers, options.never_hold});
  TIDEGATE_TRY(server->host.start(file, nullptr));
  const auto worker_at = [&host = server->host](std::uint32_t index) {
    return tidegate_worker{host.node().worker(index), host.counters(index), host.reminders(), clock_origin()};
  };
  for (std::uint32_t i = 0; i < options.workers; ++i) server->workers.push_back(worker_at(i));
  if (options.workers == 0) server->own_worker.emplace(worker_at(0));
  return server;
} catch (const std::exception& error) {
  return absl::InternalError(error.what());
}

ServerNode& node_without_workers(const tidegate_server* server) {
  check(server->workers.empty(), "a server with workers polices through them alone");
  return server->host.node();
}

auto& own_worker(auto* server) {
  check(server->own_worker.has_value(), "a server with workers polices through them alone");
  return *server->own_worker;
}

}  // namespace

tidegate_server* tidegate_open(const char* region_file, const char* id, char* error, size_t error_size) {
  return tidegate_open_with(region_file, id, nullptr, error, error_size);
}

tidegate_server* tidegate_open_with(const char* region_file, const char* id, const tidegate_options* options,
                                    char* error, size_t error_size) {
  absl::StatusOr<std::unique_ptr<tidegate_server>> server =
      open_server(region_file, id, options != nullptr ? *options : tidegate_options{});
  if (server.ok()) return server->release();
  std::snprintf(error, error_size, "%s", message_of(server.status()).c_str());
  return nullptr;
}

void tidegate_close(tidegate_server* server) { delete server; }

int tidegate_fd(const tidegate_server* server) { return server->host.loop().descriptor(); }

void tidegate_serve(tidegate_server* server) {
  server->host.serve(kLongAgo);
  server->deadline = server->host.flush();
}

int64_t tidegate_timeout_ns(const tidegate_server* server) {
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

bool tidegate_passes_uncharged(tidegate_server* server, const void* datagram, size_t size,
                               const tidegate_tunnel* from) {
  return tidegate_worker_passes_uncharged(&own_worker(server), tidegate_now_ns(), datagram, size, from);
}

void tidegate_admit(tidegate_server* server, const tidegate_packet* packets, size_t count,
                    tidegate_decision* decisions) {
  const Instant now = local_now();
  // Programs from before `ecn_capable` leave anything in its place.
  embed::admit_runs({packets, count}, false, decisions, server->host.counters(0),
                    [&](std::size_t, std::span<const PacketHeader> headers, std::span<Decision> run) {
                      node_without_workers(server).admit(now, headers, run);
                    });
}

const tidegate_decision* tidegate_release(tidegate_server* server, size_t* count) {
  server->decisions.clear();
  node_without_workers(server).release(local_now(), server->decisions);
  *count = server->decisions.size();
  server->released.resize(*count);
  embed::hand_over(server->decisions, server->released.data(), server->host.counters(0));
  return server->released.data();
}

int64_t tidegate_send_deadline_ns(const tidegate_server* server) {
  return to_duration(to_boot_time(own_worker(server).deadline())).count();
}

bool tidegate_may_send(const tidegate_server* server) {
  return tidegate_worker_may_send(&own_worker(server));
}

bool tidegate_may_send_late(const tidegate_server* server, const tidegate_packet* packet) {
  return tidegate_worker_may_send_late(&own_worker(server), packet);
}

void tidegate_unsent(tidegate_server* server, const tidegate_packet* packets, size_t count) {
  tidegate_worker_unsent(&own_worker(server), packets, count);
}

void tidegate_sent(tidegate_server* server) {
  own_worker(server).close_books();
  node_without_workers(server).sent(local_now());
}

bool tidegate_ready(const tidegate_server* server) { return server->host.node().ready(local_now()); }

void tidegate_leave(tidegate_server* server) {
  server->host.leave();
  server->deadline = server->host.flush();
}

bool tidegate_has_left(const tidegate_server* server) { return server->host.has_left(); }

void tidegate_wait(tidegate_server* server) {
  pollfd input{.fd = tidegate_fd(server), .events = POLLIN};
  const timespec timeout = to_timespec(Duration{tidegate_timeout_ns(server)});
  ppoll(&input, 1, &timeout, nullptr);
}

int64_t tidegate_now_ns() { return (local_now() - clock_origin()).count(); }

void tidegate_mark_vxlan(void* datagram, size_t size) {
  mark_congestion({static_cast<std::byte*>(datagram), size});
}
