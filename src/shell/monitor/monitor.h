#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/counters.h"
#include "base/node_id.h"
#include "base/time.h"
#include "consensus/old_disks/history.h"
#include "http/certificate.h"
#include "http/router.h"
#include "packet/verdict.h"
#include "wire/outbox.h"

namespace tidegate {

class AllocatorNode;
class ServerNode;
class UsageBackups;

// How far a server's usage is on its disk.
struct alignas(8) RecordMark {
  std::uint32_t samples = 0;  // Its process's first so many, and no others, if the record ends...
  std::uint32_t until = 0;    // ...at this second of the region's clock. 0 is no mark.
};

// The traffic that a process forwarded after its last sample. Only the serials and the forwarded bytes are
// set.
struct LeftoverUsage {
  Instant since;
  bool is_whole_run = false;  // It had taken none, and started then.
  std::vector<Usage> usage;   // By group.

  // If set, a record that ends there lacks nothing but that traffic, and `last_sample` if there is one.
  std::uint32_t recorded_until = 0;
  std::optional<std::vector<Usage>> last_sample;
};

// What a monitor needs from the daemon that it runs in.
template <typename Node>
struct MonitorHost {
  NodeId self;
  std::filesystem::path directory;  // The node's own. The monitor keeps one database in it.

  // Queues brief work for the node's thread, from any thread. It may be dropped once the node is stopping.
  std::function<void(std::function<void(Instant now, Node& node)>)> post;

  // Used on the node's thread only.
  Outbox* outbox = nullptr;
  std::function<NodeCounters()> counters;

  std::map<NodeId, std::string> api_urls;  // Of the allocators, for the status page's links.

  // On an allocator. It looks on the node's thread, and what it returns counts the problems of `status`.
  std::function<std::function<std::size_t()>(Instant now)> look_for_problems;

  // On a server's node thread: the latest moment at which that thread was overdue, as after a pause.
  std::function<Instant(Instant now)> last_stalled;

  bool trusts_disk = false;  // The allocator was started with --trust-disk.

  std::function<std::optional<http::CertificateLife>()> certificate;  // Of its API. Any thread may call it.

  std::vector<NodeId> allocators;  // On a server: those of its file, which it knows without a table.

  // On a server that another process may take over. The monitor writes it.
  std::atomic<RecordMark>* recorded = nullptr;
  bool owns_disk = true;  // Otherwise it keeps its samples in memory until own_disk().
};

// Runs a node's telemetry on a thread of its own, so that neither its disk nor its queries can delay a lease.
// Nothing that goes wrong in it stops the node.
class Monitor {
 public:
  // `last_region` is the one in which the server's disk last ran.
  [[nodiscard]] static std::unique_ptr<Monitor> start(
      MonitorHost<ServerNode> host, consensus::RegionId last_region = consensus::kUnknownRegion);
  [[nodiscard]] static std::unique_ptr<Monitor> start(MonitorHost<AllocatorNode> host);

  // The HTTP server and the node's thread must have stopped.
  virtual ~Monitor() = default;

  // Hands over an Envelope's `telemetry`. Never blocks.
  virtual void receive(NodeId from, const wire::TelemetryMessage& message) = 0;

  // Adds /metrics and, on an allocator, the status page and the calls behind `explain` and `usage`.
  virtual void add_routes(http::Router& router) = 0;

  // On an allocator, from any thread: what `status` is to show, and whether a replica's usage records are
  // safe without it.
  [[nodiscard]] virtual std::vector<std::string> problems() const { return {}; }
  [[nodiscard]] virtual std::vector<std::string> notes() const { return {}; }
  [[nodiscard]] virtual absl::Status check_removal(NodeId /*leaver*/,
                                                   const std::vector<NodeId>& /*remaining*/,
                                                   bool /*for_good*/) const {
    return absl::OkStatus();
  }

  // On an allocator: see CountQuotas in admin/service.h.
  virtual void count_quotas(const std::function<void(std::string)>& done) { done(""); }

  [[nodiscard]] virtual UsageBackups* usage_backups() { return nullptr; }  // On an allocator.

  // On a server, from any thread: false while its usage cannot be written, or the disk is stuck.
  [[nodiscard]] virtual bool can_store(Instant /*now*/) const { return true; }

  // On a server, from any thread: whether its disk says that this process runs, so a crash would leave a gap.
  [[nodiscard]] virtual bool has_marked_run() const { return true; }

  // A server has just found that its clock may have stood still.
  virtual void note_pause() {}

  // A server has just found that packets which it billed, up to so long ago, may have been lost.
  virtual void doubt_bill(Duration /*reach*/) {}

  // On a server's node thread, before it reads packets. After a pause, that lets the interval which has ended
  // meanwhile be closed first.
  virtual void before_packets(Instant /*now*/, ServerNode& /*node*/) {}

  // On a server, before it owns its disk or at its start.
  virtual void bill_predecessor(const LeftoverUsage& /*leftover*/) {}
  virtual void own_disk() {}

  // Closes a server's usage record in a planned stop, so that its absence is not marked as a gap. Call it
  // once the node has left, and keep the node's thread running until `done` is called there. That waits for
  // the disk.
  virtual void finish(std::function<void()> done) { done(); }  // NOLINT(performance-unnecessary-value-param)
};

// For a server that is not running, and whose machine forwards packets all the same. The time until its next
// start is then a gap in the bills.
[[nodiscard]] absl::Status mark_path_open(const std::filesystem::path& directory);

}  // namespace tidegate
