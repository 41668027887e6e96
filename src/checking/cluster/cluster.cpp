#include "cluster/cluster.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <mutex>

#include "base/status.h"
#include "cluster/actions.h"
#include "cluster/files.h"
#include "cluster/keeper.h"
#include "cluster/memory.h"
#include "cluster/patience.h"
#include "cluster/process.h"
#include "net/endpoint.h"

namespace tidegate {
namespace {

using scenario::ProcessState;

constexpr Duration kElectionPatience = 3s;
constexpr Duration kStartPatience = 30s;
constexpr Duration kStartPatiencePerServer = 100ms;

static_assert(kMaxClusterServers <= LinkFaults::kServers && kMaxClusterAllocators <= LinkFaults::kAllocators);

absl::StatusOr<ClusterOptions> checked(ClusterOptions options) {
  if (options.servers < 1 || options.servers > kMaxClusterServers) {
    return absl::InvalidArgumentError(fmt::format("a cluster has 1 to {} servers", kMaxClusterServers));
  }
  if (options.allocators < 1 || options.allocators > kMaxClusterAllocators) {
    return absl::InvalidArgumentError(fmt::format("a cluster has 1 to {} allocators", kMaxClusterAllocators));
  }
  if (options.next_hops.empty()) return absl::InvalidArgumentError("a cluster needs a next hop");
  for (std::string& hop : options.next_hops) {
    const absl::StatusOr<Endpoint> address = Endpoint::resolve(hop);
    if (!address.ok()) return in_context("next hop", address.status());
    if (address->port() == 0) return absl::InvalidArgumentError("next hop: port 0 cannot be sent to");
    hop = address->to_string();
  }
  options.dir = absolute(options.dir);
  return options;
}

void end_cluster(const ClusterLayout& layout) {
  const std::optional<pid_t> keeper = keeper_of(layout);
  if (!keeper) return;
  const Fd handle(static_cast<int>(syscall(SYS_pidfd_open, *keeper, 0)));
  kill(*keeper, SIGTERM);
  kill(*keeper, SIGCONT);
  wait_until(1h, [&] { return keeper_of(layout) != keeper; });
  // The lock goes a moment before the process does.
  pollfd exited{.fd = handle.get(), .events = POLLIN};
  if (handle) poll(&exited, 1, /*timeout=*/5000);
}

class LocalCluster final : public Cluster {
 public:
  LocalCluster(ClusterLayout layout, KeeperLink link) : layout_(std::move(layout)), link_(std::move(link)) {}
  ~LocalCluster() override { end_own_keeper(); }

  absl::Status attach();
  absl::Status start_everything();

  const ClusterManifest& manifest() const override { return manifest_; }
  absl::Status wait_until_settled(std::uint64_t version, Duration timeout) const override;
  absl::StatusOr<AppliedFault> apply(const scenario::Fault& fault) override;
  std::optional<NodeId> leader() const override;
  std::optional<NodeId> claimant(std::uint64_t Gauges::* claim) const;
  bool is_ready(NodeId server) const override;
  NodeReport report(NodeId node) const override;
  void detach() override;
  void down() override;

 private:
  Gauges gauges(NodeId node) const { return memory_->harness.gauges_of(node).load(); }
  ProcessState state(NodeId node) const { return memory_->process(node).state(); }
  scenario::FleetState fleet_state() const;
  std::optional<NodeId> first_unsettled(std::uint64_t version) const;
  std::optional<NodeId> first_crashed() const;
  void end_own_keeper();

  ClusterLayout layout_;
  std::shared_ptr<ClusterMemory> memory_;
  ClusterManifest manifest_;
  mutable std::mutex meters_mutex_;
  mutable std::map<NodeId, ProcessMeter> meters_;
  std::mutex link_mutex_;
  KeeperLink link_;  // Empty unless the cluster ends with this object.
};

absl::Status LocalCluster::attach() {
  TIDEGATE_ASSIGN(memory_, attach_memory(layout_));
  TIDEGATE_ASSIGN(manifest_, read_manifest(layout_));
  return absl::OkStatus();
}

absl::Status LocalCluster::start_everything() {
  TIDEGATE_TRY(apply({.action = scenario::FaultAction::kStart, .target = {.all = true}}).status());
  return wait_until_settled(0, kStartPatience + memory_->servers * kStartPatiencePerServer);
}

absl::Status LocalCluster::wait_until_settled(std::uint64_t version, Duration timeout) const {
  std::optional<NodeId> laggard;
  wait_until(timeout, [&] {
    laggard = first_unsettled(version);
    return !laggard || first_crashed() || !keeper_lives(layout_);
  });
  if (!keeper_lives(layout_)) return absl::AbortedError("the cluster was taken down");
  if (const std::optional<NodeId> node = first_crashed()) {
    return absl::AbortedError(to_string(*node) + " ended; " + last_words(layout_, *node));
  }
  if (!laggard) return absl::OkStatus();
  const Gauges seen = gauges(*laggard);
  return absl::DeadlineExceededError(
      fmt::format("{} has not settled after {:.0f} s (ready {}, leased {}, vouched {}, version {} of {}); {}",
                  to_string(*laggard), to_seconds(timeout), seen.ready, seen.leased, seen.vouched,
                  seen.applied_version, version, last_words(layout_, *laggard)));
}

std::optional<NodeId> LocalCluster::first_unsettled(std::uint64_t version) const {
  for (const NodeId node : memory_->nodes()) {
    if (state(node) != ProcessState::kRunning) continue;
    const Gauges seen = gauges(node);
    const bool at_work = node.role == Role::kServer ? seen.leased && seen.vouched : leader().has_value();
    if (!seen.ready || !at_work || seen.applied_version < version) return node;
  }
  return std::nullopt;
}

std::optional<NodeId> LocalCluster::first_crashed() const {
  for (const NodeId node : memory_->nodes()) {
    const NodeProcess& process = memory_->process(node);
    if (process.pid == 0 && process.crashes > 0 && process.wanted != ProcessState::kDown &&
        !process.start_requested) {
      return node;
    }
  }
  return std::nullopt;
}

absl::StatusOr<AppliedFault> LocalCluster::apply(const scenario::Fault& fault) {
  if (!keeper_lives(layout_)) return absl::NotFoundError("no cluster is up in " + layout_.dir.string());
  absl::StatusOr<scenario::ResolvedFault> resolved;
  wait_until(kElectionPatience, [&] {
    resolved = scenario::resolve(fault, fleet_state());
    return !absl::IsUnavailable(resolved.status());
  });
  TIDEGATE_TRY(resolved.status());
  return FaultRun(layout_, *memory_, *std::move(resolved)).apply();
}

scenario::FleetState LocalCluster::fleet_state() const {
  scenario::FleetState fleet{.leader = leader(),
                             .owner = claimant(&Gauges::owned_shards),
                             .has_two_networks = memory_->networks > 1};
  for (const NodeId node : memory_->nodes()) {
    (node.role == Role::kServer ? fleet.servers : fleet.allocators).push_back(state(node));
  }
  return fleet;
}

std::optional<NodeId> LocalCluster::leader() const { return claimant(&Gauges::leader_term); }

// A replica that is cut off goes on claiming its role for a moment, so the highest term, or the most shards,
// wins.
std::optional<NodeId> LocalCluster::claimant(std::uint64_t Gauges::* claim) const {
  std::optional<NodeId> holder;
  std::uint64_t highest = 0;
  for (std::uint16_t i = 0; i < memory_->allocators; ++i) {
    const NodeId node = allocator_id(i);
    const std::uint64_t term = gauges(node).*claim;
    if (state(node) == ProcessState::kRunning && term > highest) {
      holder = node;
      highest = term;
    }
  }
  return holder;
}

bool LocalCluster::is_ready(NodeId server) const {
  return state(server) == ProcessState::kRunning && gauges(server).ready;
}

NodeReport LocalCluster::report(NodeId node) const {
  const NodeProcess& process = memory_->process(node);
  NodeReport report{.state = process.state(),
                    .gauges = gauges(node),
                    .cpu_time = Duration{process.earlier_cpu_time},
                    .peak_memory_bytes = process.earlier_peak_memory,
                    .crashes = process.crashes};
  if (const pid_t pid = process.pid; pid != 0) {
    report.cpu_time += cpu_time_of(pid);
    const std::scoped_lock lock(meters_mutex_);
    ProcessMeter& meter = meters_[node];
    meter.read(pid);
    report.cpu_wait = meter.cpu_wait();
    report.peak_memory_bytes = std::max(report.peak_memory_bytes, meter.peak_memory_bytes());
  }
  return report;
}

void LocalCluster::detach() {
  const std::scoped_lock lock(link_mutex_);
  link_.release();
  link_ = {};
}

void LocalCluster::down() {
  end_own_keeper();
  if (keeper_of(layout_) == memory_->keeper) end_cluster(layout_);
}

void LocalCluster::end_own_keeper() {
  const std::scoped_lock lock(link_mutex_);
  if (link_.pid == 0) return;
  kill(link_.pid, SIGTERM);
  kill(link_.pid, SIGCONT);
  TEMP_FAILURE_RETRY(waitpid(link_.pid, nullptr, 0));
  link_ = {};
}

}  // namespace

absl::StatusOr<std::unique_ptr<Cluster>> Cluster::up(const ClusterOptions& options) {
  TIDEGATE_ASSIGN(const ClusterOptions usable, checked(options));
  TIDEGATE_ASSIGN(KeeperLink link, start_keeper(usable));
  auto cluster = std::make_unique<LocalCluster>(ClusterLayout{usable.dir}, std::move(link));
  TIDEGATE_TRY(cluster->attach());
  TIDEGATE_TRY(cluster->start_everything());
  return cluster;
}

absl::StatusOr<std::unique_ptr<Cluster>> Cluster::open(const std::filesystem::path& dir) {
  auto cluster = std::make_unique<LocalCluster>(ClusterLayout{dir}, KeeperLink{});
  TIDEGATE_TRY(cluster->attach());
  return cluster;
}

absl::Status Cluster::down(const std::filesystem::path& dir) {
  const ClusterLayout layout{dir};
  if (!exists(layout.lock_file())) return absl::NotFoundError("no cluster was started in " + dir.string());
  end_cluster(layout);
  return absl::OkStatus();
}

}  // namespace tidegate
