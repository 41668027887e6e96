#include "daemon/server_host.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/status.h"
#include "daemon/disk_post.h"
#include "daemon/process.h"
#include "net/clock.h"
#include "net/secrets.h"
#include "store/handover_file.h"
#include "store/record_files.h"

namespace tidegate {
namespace {

// The loop turns at every heartbeat. One that has not turned for this long is stuck, whatever it last said.
constexpr Duration kStuckAfter = 1s;

// A node that is leaving has no deadline for the moment at which it has left.
constexpr Duration kLeavingPoll = 1ms;

// A loop that is this late has stalled, and the packets that waited would distort a second's rate.
constexpr Duration kStalledAfter = 50ms;

// A standby takes a control thread that sleeps much longer than this for one that hangs.
constexpr Duration kLongestWatchedSleep = 10ms;

constexpr const char* kRevokedFile = "revoked";  // It holds the fingerprint of that key.

constexpr Duration kUnreadCountGap = 100ms;

http::Response plain_answer(bool good, std::string_view text) {
  return {.status = good ? 200 : 503, .content_type = "text/plain", .body = std::string(text) + "\n"};
}

}  // namespace

absl::Status ServerHost::start(const RegionFile& file, const Faults* faults, Sockets given) {
  const bool owns_disk = !given.holds_disk;
  TIDEGATE_ASSIGN(const RegionFile::Server entry, file.server(self_));
  TIDEGATE_TRY(make_private_directory(file.directory_of(self_)));
  TIDEGATE_ASSIGN(control_,
                  ControlPort::open(loop_, file, self_, faults, std::bind_front(&ServerHost::receive, this),
                                    std::exchange(keys_, std::nullopt), std::move(given.control)));
  outbox_.present = &control_->transport();
  if (owns_disk) disk_wait_.reset();
  if (node_) {
    node_->take_over(local_now());
    if (owns_disk) node_->own_disk();
  } else {
    make_node(file, faults);
  }
  directory_ = file.directory_of(self_);
  recall_revocation();
  if (const auto handover = store::take_handover(directory_)) inherit(*handover);
  reminders_.emplace(control_->transport(), *node_, has_workers());
  control_->transport().set_stamper(std::bind_front(&ServerNode::stamp, &*node_));
  start_monitor(file, owns_disk);
  if (given.was_ready) {
    ready_ = passes_for_ready_ = true;
    last_flush_ = local_now();
    passes_for_ready_until_ = local_now() + kStuckAfter;
  }
  TIDEGATE_TRY(open_health_port(entry.health, given.health));
  if (file.trial) spdlog::warn("the region is on trial: without a lease this server forwards everything");
  spdlog::info("started: control {}, health {}", entry.control, health_->url());
  return absl::OkStatus();
}

// The caller has synced the directory, so the node reads it first, and need not wait for the disk.
void ServerHost::own_disk() {
  node_->own_disk();
  disk_wait_.reset();
  monitor_->own_disk();
}

std::vector<int> ServerHost::descriptors() const {
  std::vector<int> all = control_->transport().descriptors();
  all.insert(all.begin(), health_->listener());
  return all;
}

absl::Status ServerHost::stand_by(const RegionFile& file, Outbox& outbox) {
  TIDEGATE_ASSIGN(keys_, ControlPort::open_keys(file, self_));
  outbox_.present = &outbox;
  disk_wait_.emplace();
  make_node(file, /*faults=*/nullptr);
  return absl::OkStatus();
}

// The next process may reach nobody, and would follow an outage policy by its old table. The wait for the
// disk costs nothing, as this one has stopped forwarding.
void ServerHost::follow_key(Instant now) {
  const std::uint64_t key = keys().fingerprint(0);
  const bool is_news = control_ && control_->transport().sessions().is_revoked() && revoked_key_ != key;
  if (is_news) revoked_key_ = key;
  const KeyStanding held = keys().has_cluster_key() ? KeyStanding::kCluster : KeyStanding::kOwn;
  node_->set_key(now, revoked_key_ == key ? KeyStanding::kRevoked : held);
  if (!is_news) return;
  const absl::Status noted = write_private_file(directory_ / kRevokedFile, std::to_string(key));
  if (!noted.ok()) spdlog::error(message_of(noted));
}

void ServerHost::recall_revocation() {
  const std::uint64_t key = keys().fingerprint(0);
  if (read_small_file(directory_ / kRevokedFile).value_or("") != std::to_string(key)) return;
  spdlog::warn("this server's key is revoked, by {}", (directory_ / kRevokedFile).string());
  revoked_key_ = key;
  follow_key(local_now());
}

void ServerHost::idle(Instant now) {
  follow_key(now);
  if (now >= node_->next_deadline()) node_->tick(now);
  if (now < next_key_check_) return;
  next_key_check_ = now + ControlPort::kKeyCheckInterval;
  keys_->take_news();
  keys_->look(0s);
}

void ServerHost::make_node(const RegionFile& file, const Faults* faults) {
  disk_ = store::open_server_disk(file.directory_of(self_), self_, file.server(self_)->control,
                                  disk_post(loop_, faults, self_),
                                  disk_wait_ ? disk_wait_->get_future() : std::future<void>());
  node_.emplace(local_now(),
                ServerOptions{.id = self_,
                              .seeds = file.seeds_of(self_),
                              .seed = random_seed(),
                              .offload = table_thread_.emplace().offload(),
                              .offload_urgently = change_thread_.emplace(/*niceness=*/0).offload(),
                              .disk = *disk_,
                              .trial = file.trial,
                              .sample_talkers = true,
                              .workers = options_.workers,
                              .never_hold = options_.never_hold,
                              .kernel = options_.kernel,
                              .estate = options_.estate},
                outbox_);
}

NodeVisitor ServerHost::visitor() {
  return [this](std::function<void(Instant, ServerNode&)> task) {
    loop_.post([this, task = std::move(task)] { task(local_now(), *node_); });
  };
}

void ServerHost::start_monitor(const RegionFile& file, bool owns_disk) {
  const auto counters = [this] {
    count_unread(local_now());
    return gauges().counters;
  };
  monitor_ =
      Monitor::start(MonitorHost<ServerNode>{.self = self_,
                                             .directory = file.directory_of(self_),
                                             .post = visitor(),
                                             .outbox = &control_->transport(),
                                             .counters = counters,
                                             .last_stalled = std::bind_front(&ServerHost::last_stalled, this),
                                             .allocators = file.allocator_ids(),
                                             .recorded = options_.recorded,
                                             .owns_disk = owns_disk},
                     node_->expected_region());
}

void ServerHost::count_unread(Instant now) {
  next_unread_count_ = now + kUnreadCountGap;
  if (count_unread_) count_unread_(unread_);
}

Instant ServerHost::last_stalled(Instant now) const {
  const Instant due = std::max(deadline_, last_flush_.load(std::memory_order_relaxed));
  return due != kLongAgo && now - kStalledAfter > due ? now : stall_ended_;
}

absl::Status ServerHost::open_health_port(const std::string& address, const Fd& listener) {
  const auto alive = [this] { return local_now() < last_flush_.load() + kStuckAfter; };
  const auto health = [alive](const http::Request&, const http::Reply& reply) {
    reply(alive() ? plain_answer(true, "ok") : plain_answer(false, "stuck"));
  };
  const auto readiness = [this, alive](const http::Request&, const http::Reply& reply) {
    if (has_failed_) return reply(plain_answer(false, message_of(node_->failure())));
    if (withdrawing_) return reply(plain_answer(false, "stopping"));
    const char* const duty = missed_duty_;
    if (duty != nullptr) return reply(plain_answer(false, duty));
    reply(plain_answer(ready_ && alive(), passes_for_ready_ ? "handing over" : to_string(lease_state_)));
  };
  http::Router router;
  router.add({"GET", "/healthz", http::Access::kPublic, health});
  router.add({"GET", "/readyz", http::Access::kPublic, readiness});
  const auto standby = [this](const http::Request&, const http::Reply& reply) {
    const pid_t process = standby_;
    reply(
        plain_answer(process != 0, fmt::format("process {} serves, and {} stands by", getpid(),
                                               process == 0 ? "none" : fmt::format("process {}", process))));
  };
  if (options_.estate != nullptr) router.add({"GET", "/standbyz", http::Access::kPublic, standby});
  monitor_->add_routes(router);
  add_override_routes(router, keys(), visitor());

  // This port takes no token and names no customer, and routers probe it in plain HTTP.
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(address));
  const http::ServerOptions options{.listen = listen.to_string(),
                                    .listener = listener.get(),
                                    .allow_plain_http = true,
                                    .limits = {.connections = 64}};
  TIDEGATE_ASSIGN(health_, http::Server::start_plain(options, std::move(router)));
  return absl::OkStatus();
}

void ServerHost::receive(Instant now, NodeId from, const wire::Envelope& message) {
  follow_key(now);
  if (!node_->admits(now, from, message)) return;
  if (message.has_telemetry()) return monitor_->receive(from, message.telemetry());
  if (message.has_gateways()) return;  // From a server of 0.5.0.
  if (message.has_feed() && copy_feed_) copy_feed_(from, message);
  node_->receive(now, from, message);
  reminders_->follow_node();
}

void ServerHost::serve(Instant latest) {
  loop_.run_once(std::min(deadline_, latest));
  drive();
}

void ServerHost::inherit(const store::TakenHandover& handover) {
  handover_ = handover;
  handover_taken_at_ = local_now();
}

// The last process's mark of its run stands for this one too.
void ServerHost::inherit(const Will& will) {
  const Instant now = local_now();
  if (will.override.mode != OverrideMode::kNone) node_->set_override(now, will.override);
  if (const auto& word = will.handover ? will.handover : will.table_word) node_->inherit(now, *word, 0s);
}

// Without the mark, a crash would leave no gap in the bills. The full wait is time enough to tell others.
void ServerHost::take_up_handover() {
  if (!handover_ || !monitor_->has_marked_run()) return;
  const Instant now = local_now();
  node_->inherit(now, handover_->bytes, handover_->age + (now - handover_taken_at_));
  handover_.reset();
}

Instant ServerHost::flush() {
  if (withdrawing_) {
    if (const Instant now = local_now(); now >= node_->withdrawn_at(now)) leave();
  }
  if (!node_->failure().ok() && !has_failed_.exchange(true)) spdlog::error(message_of(node_->failure()));
  take_up_handover();
  follow_key(local_now());
  const Instant next_deadline = control_->flush(*node_);
  const Instant now = local_now();
  stall_ended_ = last_stalled(now);
  deadline_ = next_deadline;
  if (now >= next_unread_count_) count_unread(now);
  node_->set_can_store(monitor_->can_store(now));
  if (options_.estate != nullptr) deadline_ = std::min(deadline_, now + kLongestWatchedSleep);
  if (leaving_) deadline_ = std::min(deadline_, now + kLeavingPoll);
  if (leaving_ && node_->has_left(now) && !std::exchange(finishing_, true)) {
    // A relay's successor needs its wait, to make its run known before it forwards: see journal/handover.md.
    if (const auto handover = options_.kernel != nullptr ? node_->hand_over(now) : std::nullopt)
      store::leave_handover(directory_, *handover);
    monitor_->finish([this] { has_left_ = true; });
  }
  const std::uint64_t revocations = status_.counters.revocations;
  status_ = node_->status(now);
  if (status_.counters.revocations != revocations) monitor_->note_pause();
  if (status_.ready) passes_for_ready_until_ = expects_successor_ ? now + kStuckAfter : kLongAgo;
  passes_for_ready_ = !status_.ready && now < passes_for_ready_until_;
  status_.ready |= passes_for_ready_;
  if (status_.lease_state != lease_state_ || status_.ready != ready_) {
    spdlog::info("{}, {}", to_string(status_.lease_state), status_.ready ? "ready" : "not ready");
    lease_state_ = status_.lease_state;
    ready_ = status_.ready;
  }
  last_flush_.store(now, std::memory_order_relaxed);
  return deadline_;
}

void ServerHost::set_missed_duty(const char* duty) {
  if (missed_duty_.exchange(duty) == duty) return;
  if (duty != nullptr) spdlog::error("{}", duty);
  node_->set_can_send(duty == nullptr);
}

void ServerHost::withdraw() {
  if (withdrawing_.exchange(true)) return;
  spdlog::info("stopping: no longer ready, and forwarding until the traffic has left");
  node_->withdraw(local_now());
}

void ServerHost::obey(const Process& process) {
  if (process.stop_requested()) withdraw();
  if (process.stop_requested_again() || has_failed_) leave();
}

void ServerHost::leave() {
  if (std::exchange(leaving_, true)) return;
  spdlog::info("stopping: handing the slices back");
  node_->leave(local_now());
  deadline_ = kLongAgo;
}

bool ServerHost::has_left() const { return has_left_; }

void ServerHost::let_go() {
  health_.reset();
  monitor_.reset();
  disk_wait_.reset();
  disk_.reset();
  control_.reset();
}

Gauges ServerHost::gauges() const {
  Gauges gauges{.counters = control_->with_own_counters({}),
                .applied_version = status_.applied_version,
                .ready = status_.ready,
                .leased = status_.lease_state == LeaseState::kLeased,
                .vouched = status_.vouched};
  for (const PacketCounters& counters : counters_) counters.add_to(gauges.counters);
  unread_.add_to(gauges.counters);
  gauges.counters.leases_lost = status_.counters.leases_lost;
  gauges.counters.demand_entries = status_.counters.demand_entries;
  gauges.counters.token_requests = status_.counters.token_requests;
  return gauges;
}

}  // namespace tidegate
