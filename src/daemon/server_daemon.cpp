#include <spdlog/spdlog.h>

#include <atomic>
#include <optional>

#include "base/status.h"
#include "daemon/control_port.h"
#include "daemon/daemons.h"
#include "daemon/data_port.h"
#include "daemon/founding.h"
#include "daemon/process.h"
#include "http/server.h"
#include "net/clock.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

// The loop turns at every heartbeat. One that has not turned for this long is stuck, whatever it last said.
constexpr Duration kStuckAfter = 1s;

http::Response plain_answer(bool good, std::string_view text) {
  return {.status = good ? 200 : 503, .content_type = "text/plain", .body = std::string(text) + "\n"};
}

class ServerDaemon {
 public:
  explicit ServerDaemon(NodeId self) : self_(self), process_(loop_, self) {}

  absl::Status start(const RegionFile& file);
  void run();

 private:
  absl::Status open_data_port(const RegionFile::Server& entry);
  absl::Status open_health_port(const RegionFile::Server& entry);
  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void turn(Instant latest);
  void report(Instant now);

  NodeId self_;
  EventLoop loop_;
  Process process_;
  std::optional<ControlPort> control_;
  std::optional<ServerNode> node_;
  std::unique_ptr<DataPort> data_;
  Instant deadline_ = kLongAgo;

  // For the HTTP thread.
  std::atomic<Instant> last_turn_ = kLongAgo;
  std::atomic<Footing> footing_ = Footing::kStarting;
  std::atomic<bool> ready_ = false;
  std::unique_ptr<http::Server> health_;
};

absl::Status ServerDaemon::start(const RegionFile& file) {
  TIDEGATE_ASSIGN(const RegionFile::Server entry, file.server(self_));
  TIDEGATE_TRY(make_private_directory(file.directory_of(self_)));
  TIDEGATE_ASSIGN(control_, ControlPort::open(loop_, file, self_, process_.faults(),
                                              std::bind_front(&ServerDaemon::receive, this)));
  node_.emplace(local_now(), ServerOptions{.id = self_, .seeds = file.allocator_ids(), .seed = random_seed()},
                control_->transport());
  TIDEGATE_TRY(open_data_port(entry));
  TIDEGATE_TRY(open_health_port(entry));
  spdlog::info("started: control {}, data {}, health {}, next hop {}", entry.control, entry.data,
               entry.health, entry.next_hop);
  return absl::OkStatus();
}

absl::Status ServerDaemon::open_data_port(const RegionFile::Server& entry) {
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(entry.data));
  TIDEGATE_ASSIGN(const Endpoint next_hop, Endpoint::resolve(entry.next_hop));
  if (listen == next_hop) return absl::InvalidArgumentError("the next hop is this server's own data port");
  const PortUse use = process_.in_cluster() ? PortUse::kReserved : PortUse::kExclusive;
  TIDEGATE_ASSIGN(data_, DataPort::open(listen, use, next_hop, *node_));
  loop_.watch(data_->socket(), EventLoop::Lane::kUrgent, [this] { data_->serve(); });
  return absl::OkStatus();
}

absl::Status ServerDaemon::open_health_port(const RegionFile::Server& entry) {
  const auto alive = [this] { return local_now() < last_turn_.load() + kStuckAfter; };
  http::Router router;
  router.add(
      {"GET", "/healthz", http::Access::kPublic, [alive](const http::Request&, const http::Reply& reply) {
         const bool good = alive();
         reply(plain_answer(good, good ? "ok" : "stuck"));
       }});
  router.add({"GET", "/readyz", http::Access::kPublic,
              [this, alive](const http::Request&, const http::Reply& reply) {
                reply(plain_answer(ready_ && alive(), to_string(footing_)));
              }});

  // This port takes no token and names no customer, and routers probe it in plain HTTP.
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(entry.health));
  const http::ServerOptions options{
      .listen = listen.to_string(), .allow_plain_http = true, .limits = {.connections = 64}};
  TIDEGATE_ASSIGN(health_, http::Server::start(options, std::move(router)));
  return absl::OkStatus();
}

void ServerDaemon::run() {
  while (!process_.stop_requested()) turn(kNever);
  spdlog::info("stopping: handing the slices back");
  node_->leave(local_now());
  deadline_ = kLongAgo;
  while (!node_->has_left(local_now())) turn(local_now() + 1ms);
  spdlog::info("stopped");
}

void ServerDaemon::receive(Instant now, NodeId from, const wire::Envelope& message) {
  node_->receive(now, from, message);
}

void ServerDaemon::turn(Instant latest) {
  loop_.run_once(std::min(deadline_, latest));
  control_->drive(*node_);
  data_->send_released();
  deadline_ = control_->flush(*node_);
  report(local_now());
}

void ServerDaemon::report(Instant now) {
  const ServerStatus status = node_->status(now);
  if (status.footing != footing_ || status.ready != ready_) {
    spdlog::info("{}, {}", to_string(status.footing), status.ready ? "ready" : "not ready");
    footing_ = status.footing;
    ready_ = status.ready;
  }
  last_turn_.store(now, std::memory_order_relaxed);
  Gauges gauges{.counters = data_->counters(),
                .applied_version = status.applied_version,
                .ready = status.ready,
                .leased = status.footing == Footing::kLeased,
                .vouched = status.vouched};
  gauges.counters.leases_lost = status.counters.leases_lost;
  process_.publish(gauges, control_->transport().counters());
}

}  // namespace

absl::Status run_server(const RegionFile& file, NodeId self) {
  ServerDaemon daemon(self);
  TIDEGATE_TRY(daemon.start(file));
  daemon.run();
  return absl::OkStatus();
}

}  // namespace tidegate
