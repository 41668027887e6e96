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
  ServerHost& host = server->host;
  for (std::uint32_t i = 0; i < std::max(1U, options.workers); ++i)
    server->workers.push_back({host.node().worker(i), host.counters(i), host.reminders(), clock_origin()});
  return server;
} catch (const std::exception& error) {
  return absl::InternalError(error.what());
}

bool parse_with(const auto& parse, const void* bytes, size_t size, tidegate_packet* packet) {
  PacketHeader header;
  if (parse({static_cast<const std::byte*>(bytes), size}, header) != PacketFault::kNone) return false;
  *packet = {.length = header.length,
             .is_ipv6 = header.source.family == Family::kIpv6,
             .ecn_capable = header.markable};
  store_address(header.source, packet->source);
  store_address(header.destination, packet->destination);
  return true;
}

}  // namespace

tidegate_worker& tidegate_server::only_worker() const {
  check(!host.has_workers(), "a server with workers polices through them alone");
  return workers.front();
}

// A duty counts as missed after a second. That is counted in looks, so a pause of the whole process is none.
void tidegate_server::check_duties() {
  constexpr Duration kLookGap = 100ms;
  constexpr unsigned kLooks = 10;
  const Instant now = local_now();
  if (now < next_duty_check) return;
  next_duty_check = now + kLookGap;
  const char* missed = nullptr;
  for (const tidegate_worker& worker : workers) {
    if (const auto duty = worker.duties->look(kLooks))
      missed = embed::Duties::describe(*duty, host.has_workers());
  }
  host.set_missed_duty(missed);
}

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
  server->check_duties();
  server->deadline = server->host.flush();
}

int64_t tidegate_timeout_ns(const tidegate_server* server) {
  const Instant due = std::min(server->deadline, server->host.node().next_deadline());
  return std::max(due - local_now(), Duration::zero()).count();
}

int64_t tidegate_run(tidegate_server* server, const tidegate_buffer* buffers, size_t count,
                     const tidegate_data_plane* plane) {
  tidegate_serve(server);
  embed::run_batch(server->only_worker(), &server->host.node(), {buffers, count}, *plane);
  return tidegate_timeout_ns(server);
}

bool tidegate_parse_vxlan(const void* datagram, size_t size, tidegate_packet* packet) {
  return parse_with(parse_vxlan, datagram, size, packet);
}

bool tidegate_parse_ip(const void* ip, size_t size, tidegate_packet* packet) {
  return parse_with(parse_fixed_ip, ip, size, packet);
}

bool tidegate_passes_uncharged(tidegate_server* server, const void* datagram, size_t size,
                               const tidegate_tunnel* from) {
  return tidegate_worker_passes_uncharged(&server->only_worker(), tidegate_now_ns(), datagram, size, from);
}

void tidegate_set_network(tidegate_server* server, uint32_t network) {
  tidegate_worker_set_network(&server->only_worker(), network);
}

void tidegate_admit(tidegate_server* server, const tidegate_packet* packets, size_t count,
                    tidegate_decision* decisions) {
  const Instant now = local_now();
  // Programs from before `ecn_capable` leave anything in its place.
  embed::admit_runs({packets, count}, false, decisions, server->only_worker(),
                    [&](std::size_t, std::span<const PacketHeader> headers, std::span<Decision> run) {
                      server->host.node().admit(now, headers, run);
                    });
}

const tidegate_decision* tidegate_release(tidegate_server* server, size_t* count) {
  tidegate_worker& worker = server->only_worker();
  worker.duties->fulfil(embed::Duties::kRelease);
  worker.released.clear();
  server->host.node().release(local_now(), worker.released);
  *count = worker.released.size();
  server->released.resize(*count);
  embed::hand_over(worker.released, server->released.data(), worker);
  return server->released.data();
}

int64_t tidegate_send_deadline_ns(const tidegate_server* server) {
  return to_duration(to_boot_time(server->only_worker().deadline())).count();
}

bool tidegate_may_send(const tidegate_server* server) {
  return tidegate_worker_may_send(&server->only_worker());
}

bool tidegate_may_send_late(const tidegate_server* server, const tidegate_packet* packet) {
  return tidegate_worker_may_send_late(&server->only_worker(), packet);
}

void tidegate_unsent(tidegate_server* server, const tidegate_packet* packets, size_t count) {
  tidegate_worker_unsent(&server->only_worker(), packets, count);
}

void tidegate_sent(tidegate_server* server) {
  server->only_worker().close_books();
  server->host.node().sent(local_now());
}

bool tidegate_ready(const tidegate_server* server) { return server->host.node().ready(local_now()); }

const char* tidegate_missed_duty(const tidegate_server* server) { return server->host.missed_duty(); }

bool tidegate_is_too_old(const tidegate_server* server) { return !server->host.node().failure().ok(); }

void tidegate_withdraw(tidegate_server* server) {
  server->host.withdraw();
  server->deadline = server->host.flush();
}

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

void tidegate_mark_ip(void* ip, size_t size) { mark_ip_congestion({static_cast<std::byte*>(ip), size}); }
