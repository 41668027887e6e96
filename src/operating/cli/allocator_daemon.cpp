#include "cli/allocator_daemon.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <chrono>
#include <optional>
#include <thread>

#include "admin/key_routes.h"
#include "admin/service.h"
#include "base/status.h"
#include "daemon/certificate_watch.h"
#include "daemon/control_port.h"
#include "daemon/disk_post.h"
#include "daemon/founding.h"
#include "daemon/process.h"
#include "daemon/round_pacer.h"
#include "daemon/slice_threads.h"
#include "daemon/usable_cores.h"
#include "monitor/monitor.h"
#include "net/clock.h"
#include "net/secrets.h"
#include "node/allocator_node.h"
#include "session/service.h"
#include "store/file_disk.h"
#include "store/shared_number.h"

namespace tidegate {
namespace {

constexpr Duration kReviewInterval = 100ms;
constexpr int kLoopNiceness = -15;

// Left alone, glibc raises its limits after the first large buffer, and each thread that has made an export
// or a snapshot keeps up to 64 MB for good.
void tune_malloc() {
  constexpr int kLargeBytes = 2 << 20;
  mallopt(M_MMAP_THRESHOLD, kLargeBytes);
  mallopt(M_TOP_PAD, kLargeBytes);
  mallopt(M_TRIM_THRESHOLD, 2 * kLargeBytes);
  // Whoever frees a million old groups must merge their blocks, or the event loop's next allocation would.
  mallopt(M_MXFAST, 0);
}

// An API that listens on every address is taken to be reachable on its control port's.
std::map<NodeId, std::string> api_urls(const RegionFile& file) {
  std::map<NodeId, std::string> urls;
  for (const RegionFile::Allocator& allocator : file.allocators) {
    std::string place = allocator.admin;
    if (place.starts_with("0.0.0.0:") || place.starts_with("[::]:")) {
      place.replace(0, place.rfind(':'), allocator.control.substr(0, allocator.control.rfind(':')));
    }
    urls[allocator.id] = (file.tls_certificate_file.empty() ? "http://" : "https://") + place;
  }
  return urls;
}

class AllocatorDaemon {
 public:
  AllocatorDaemon(NodeId self, Supervisor* supervisor) : self_(self), process_(loop_, self, supervisor) {}

  // Replaces the names that start() needs by addresses. False if the allocator has been stopped meanwhile.
  [[nodiscard]] bool wait_for_names(RegionFile& file);
  absl::Status start(const RegionFile& file, Consent consent);
  absl::Status run();

 private:
  absl::Status open_node(const RegionFile& file, Consent consent);
  absl::Status open_admin_port(const RegionFile& file);
  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void post(NodeTask task);
  void turn(Instant latest);
  void review(Instant now);
  void remember_progress();
  [[nodiscard]] NodeCounters counters();
  [[nodiscard]] std::vector<std::string> problems(Instant now);

  NodeId self_;
  EventLoop loop_;
  Process process_;
  std::optional<ControlPort> control_;
  std::optional<CertificateWatch> certificate_;
  std::unique_ptr<consensus::Disk> disk_;
  std::optional<store::SharedNumber> memory_;  // For ReplicaOptions::last_applied.
  consensus::Index remembered_ = 0;
  std::optional<AllocatorNode> node_;
  std::unique_ptr<SliceThreads> slice_threads_;
  std::unique_ptr<Monitor> monitor_;
  std::unique_ptr<AdminService> admin_;
  Instant deadline_ = kLongAgo;
  RoundPacer pacer_{kAllocatorRoundGap};

  std::filesystem::path founding_mark_;  // Empty unless it is still to be removed.
  Instant next_review_ = kLongAgo;
  std::string admin_address_;  // The file keeps the name, for URLs that must match a certificate.
  std::string condition_;      // As last logged.
};

// An allocator needs its own addresses to start. One that founds the region needs every node's, for the
// roster.
bool AllocatorDaemon::wait_for_names(RegionFile& file) {
  std::error_code unreadable;  // start() reports that.
  const bool founds = std::filesystem::exists(founding_mark(file, self_), unreadable);
  std::vector<std::string*> names = {&admin_address_};
  for (RegionFile::Allocator& allocator : file.allocators) {
    if (allocator.id == self_) admin_address_ = allocator.admin;
    if (allocator.id == self_ || founds) names.push_back(&allocator.control);
  }
  if (founds) {
    for (RegionFile::Server& server : file.servers) names.push_back(&server.control);
  }
  return process_.wait_for_own_names(names);
}

absl::Status AllocatorDaemon::start(const RegionFile& file, Consent consent) {
  TIDEGATE_ASSIGN(const RegionFile::Allocator entry, file.allocator(self_));
  TIDEGATE_TRY(make_private_directory(file.directory_of(self_)));
  TIDEGATE_ASSIGN(control_, ControlPort::open(loop_, file, self_, process_.faults(),
                                              std::bind_front(&AllocatorDaemon::receive, this)));
  TIDEGATE_TRY(open_node(file, consent));
  certificate_.emplace(file, self_);
  monitor_ = Monitor::start(MonitorHost<AllocatorNode>{
      self_, file.directory_of(self_), std::bind_front(&AllocatorDaemon::post, this), &control_->transport(),
      [this] { return counters(); }, api_urls(file),
      [this](Instant now) { return look_for_problems(now, *node_, problems(now)); }, /*last_stalled=*/{},
      consent.trust_disk, [this] { return certificate_->life(); }});
  TIDEGATE_TRY(open_admin_port(file));
  spdlog::info("started: control {}, API {}", entry.control, admin_->url());
  return absl::OkStatus();
}

absl::Status AllocatorDaemon::open_node(const RegionFile& file, Consent consent) {
  const std::int64_t unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  consensus::ReplicaOptions options{.self = self_,
                                    .seed = random_seed(),
                                    .peers = file.allocator_ids(),
                                    .trust_disk = consent.trust_disk,
                                    .latecomers_wait = 5s,  // An operator starts them one by one.
                                    .unix_ms = unix_ms,
                                    .region_time_wait = 1s,
                                    .accepts_lost_writes = consent.accepts_lost_writes,
                                    .snapshot_check_gap = 10s};
  memory_.emplace(self_, file.allocator(self_)->control);
  options.last_applied = memory_->get();
  options.has_keys = true;
  if (std::filesystem::exists(founding_mark(file, self_))) {
    founding_mark_ = founding_mark(file, self_);
    TIDEGATE_ASSIGN(const Region region, founding_region(file));
    options.bootstrap = bootstrap_of(region, unix_ms);
  }
  TIDEGATE_ASSIGN(store::OpenedDisk opened, store::open_disk(file.directory_of(self_), self_,
                                                             disk_post(loop_, process_.faults(), self_)));
  disk_ = std::move(opened.disk);
  node_.emplace(local_now(), options, std::move(opened.contents), *disk_, control_->transport());
  control_->transport().set_stamper(std::bind_front(&AllocatorNode::stamp, &*node_));
  TIDEGATE_ASSIGN(slice_threads_, SliceThreads::start(control_->transport(), node_->slices(),
                                                      std::min(usable_cores(), kMostSliceCores)));
  return absl::OkStatus();
}

absl::Status AllocatorDaemon::open_admin_port(const RegionFile& file) {
  TIDEGATE_ASSIGN(const Endpoint listen, Endpoint::resolve(admin_address_));
  AdminOptions options{.http = {.listen = listen.to_string(),
                                .tls_certificate_file = file.tls_certificate_file,
                                .tls_key_file = file.tls_key_file,
                                .allow_plain_http = file.allow_plain_http,
                                .threads = 2},
                       .token_file = file.token_file};
  options.host_problems = std::bind_front(&AllocatorDaemon::problems, this);
  options.host_notes = [this](Instant) {
    std::vector<std::string> notes = monitor_->notes();
    certificate_->add_warning(/*as_problem=*/false, notes);
    return notes;
  };
  options.check_removal = std::bind_front(&Monitor::check_removal, monitor_.get());
  options.count_quotas = std::bind_front(&Monitor::count_quotas, monitor_.get());
  options.usage_backups = monitor_->usage_backups();
  http::Router router;
  monitor_->add_routes(router);
  admin::add_key_routes(router, std::bind_front(&AllocatorDaemon::post, this),
                        [this] { return control_->transport().keys(); });
  TIDEGATE_ASSIGN(admin_,
                  AdminService::start(std::move(options), std::bind_front(&AllocatorDaemon::post, this),
                                      std::move(router)));
  return absl::OkStatus();
}

std::vector<std::string> AllocatorDaemon::problems(Instant now) {
  std::vector<std::string> lines = control_->problems(now, *node_);
  std::ranges::move(monitor_->problems(), std::back_inserter(lines));
  certificate_->add_warning(/*as_problem=*/true, lines);
  if (admin_ && !admin_->follows_token_file())
    lines.push_back("cannot read the token file, and keeps old tokens, see `tidegate token list`: " +
                    to_string(self_));
  return lines;
}

absl::Status AllocatorDaemon::run() {
  // Every lease in the region waits on this thread. On Linux this raises it alone, if the process may.
  setpriority(PRIO_PROCESS, 0, kLoopNiceness);
  while (!process_.stop_requested() && node_->failure().ok()) turn(kNever);
  TIDEGATE_TRY(node_->failure());
  spdlog::info("stopping: handing leadership over");
  node_->leave(local_now());
  deadline_ = kLongAgo;
  while (!node_->has_left()) turn(local_now() + 1ms);
  remember_progress();
  spdlog::info("stopped");
  return absl::OkStatus();
}

void AllocatorDaemon::receive(Instant now, NodeId from, const wire::Envelope& message) {
  if (!node_->admits(now, from, message)) return;
  if (message.has_telemetry()) return monitor_->receive(from, message.telemetry());
  node_->receive(now, from, message);
}

void AllocatorDaemon::post(NodeTask task) {
  loop_.post([this, task = std::move(task)] { task(local_now(), *node_); });
}

void AllocatorDaemon::turn(Instant latest) {
  const std::uint64_t version = node_->applied_version();
  const Instant start = loop_.run_once(std::min(deadline_, latest));
  control_->drive(*node_);
  deadline_ = control_->flush(*node_);
  const Instant now = local_now();
  for (const std::string& news : node_->take_news()) spdlog::info(news);
  if (now >= next_review_) review(now);
  const Gauges gauges{.counters = counters(),
                      .applied_version = node_->applied_version(),
                      .leader_term = node_->leader_term(),
                      .ready = node_->serving(now),
                      .owned_shards = node_->owned_shards(now).count()};
  process_.publish(gauges);
  // A change takes four rounds or more, and its caller may be waiting to send the next.
  if (gauges.applied_version != version) pacer_.hurry(now);
  std::this_thread::sleep_for(pacer_.next_round(start, deadline_) - now);
}

NodeCounters AllocatorDaemon::counters() {
  return control_->with_own_counters({.slice_entries = node_->slices().stats().slice_entries},
                                     slice_threads_->counters());
}

void AllocatorDaemon::remember_progress() {
  const consensus::Index applied = node_->replica().applied_index();
  if (node_->replica().is_current() && std::exchange(remembered_, applied) != applied) memory_->set(applied);
}

void AllocatorDaemon::review(Instant now) {
  next_review_ = now + kReviewInterval;
  remember_progress();
  certificate_->look(now);
  const consensus::ReplicaStatus status = node_->replica().status();
  std::string condition = fmt::format("{} in term {}{}{}", status.phase, status.term,
                                      status.problem.empty() ? "" : ": ", status.problem);
  if (condition != condition_) {
    spdlog::log(status.problem.empty() ? spdlog::level::info : spdlog::level::warn, condition);
    condition_ = std::move(condition);
  }
  if (status.current && !founding_mark_.empty()) {
    disk_->offload(
        [mark = std::exchange(founding_mark_, {})] {
          return std::remove(mark.c_str()) == 0 ? absl::OkStatus()
                                                : errno_status("cannot remove " + mark.string());
        },
        [](Instant, const absl::Status& removal) {
          if (!removal.ok()) spdlog::error(message_of(removal));
        });
  }
}

}  // namespace

absl::Status run_allocator(const RegionFile& file, NodeId self, Supervisor* supervisor, Consent consent) {
  tune_malloc();
  AllocatorDaemon daemon(self, supervisor);
  RegionFile resolved = file;
  if (!daemon.wait_for_names(resolved)) return absl::OkStatus();
  TIDEGATE_TRY(daemon.start(resolved, consent));
  return daemon.run();
}

}  // namespace tidegate
