#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/group.h"
#include "base/node_id.h"
#include "base/time.h"
#include "daemon/gauges.h"
#include "scenario/fault.h"

namespace tidegate {

inline constexpr std::uint16_t kMaxClusterServers = 1024;
inline constexpr std::uint16_t kMaxClusterAllocators = 9;

struct ClusterOptions {
  std::filesystem::path dir;
  std::uint16_t servers = 3;
  std::uint16_t allocators = 3;
  std::vector<std::string> next_hops;  // HOST:PORT. Server i forwards to entry i modulo their number.
  std::string data_ip = "127.0.0.1";   // Where the data ports listen. All other ports are on 127.0.0.1.
  std::uint32_t threads = 1;           // That forward packets in each server.
  Rate min_cap{10'000'000};
  std::optional<std::string> tolerated_dead;  // K, or "zone". By default it follows from `servers`.
  std::uint16_t zones = 0;
  std::uint16_t networks = 1;                        // With 2, each node has a second control port.
  std::filesystem::path program = "/proc/self/exe";  // The `tidegate` that keeps the nodes.
};

// What cluster.json holds. None of it changes while the cluster lives, restarts included.
struct ClusterManifest {
  struct Allocator {
    NodeId id;
    std::string admin;  // http://127.0.0.1:PORT
    std::string control;
  };
  struct Server {
    NodeId id;
    std::string data;  // 127.0.0.1:PORT
    std::string control;
    std::string health;  // http://127.0.0.1:PORT
  };

  std::string token;
  std::uint32_t tolerated_dead = 0;  // In each zone, if a whole one may be dead too.
  std::vector<Allocator> allocators;
  std::vector<Server> servers;
};

struct NodeReport {
  scenario::ProcessState state = scenario::ProcessState::kDown;
  Gauges gauges;  // As of a few milliseconds ago. The counters are totals over all of the node's starts.
  Duration cpu_time{};  // Likewise.
  Duration cpu_wait{};  // Of its present process. See ProcessMeter.
  std::uint64_t peak_memory_bytes = 0;
  std::uint32_t crashes = 0;  // Exits that no fault asked for.
};

struct AppliedFault {
  scenario::ResolvedFault fault;
  // It took hold between these two. The second may be well before apply() returned.
  std::chrono::system_clock::time_point before;
  std::chrono::system_clock::time_point after;
};

// A region on loopback, each node a process of its own. Any number of threads and processes may use one at
// the same time.
class Cluster {
 public:
  // Returns once the API answers and every server is ready. The nodes end with this object, or with this
  // process however it ends, unless detach() is called.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Cluster>> up(const ClusterOptions& options);

  // Attaches to a cluster that is up.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Cluster>> open(const std::filesystem::path& dir);

  // As down(), for whichever cluster is up in `dir`, even if it is still starting or of another version.
  [[nodiscard]] static absl::Status down(const std::filesystem::path& dir);

  virtual ~Cluster() = default;

  [[nodiscard]] virtual const ClusterManifest& manifest() const = 0;

  // Waits until every running server has applied `version`, and is leased, vouched for and ready.
  [[nodiscard]] virtual absl::Status wait_until_settled(std::uint64_t version, Duration timeout) const = 0;

  // Applies a node or network action, and returns once it is in force. Naming a role waits for the end of an
  // election. A start returns when the process is listening, which is before it is ready.
  [[nodiscard]] virtual absl::StatusOr<AppliedFault> apply(const scenario::Fault& fault) = 0;

  // These two read shared memory only, so they can be polled.
  [[nodiscard]] virtual std::optional<NodeId> leader() const = 0;
  [[nodiscard]] virtual bool is_ready(NodeId server) const = 0;

  [[nodiscard]] virtual NodeReport report(NodeId node) const = 0;

  // Lets the nodes outlive this process.
  virtual void detach() = 0;

  // Ends every process of the cluster, and waits until they are gone. Logs stay in DIR/logs.
  virtual void down() = 0;
};

}  // namespace tidegate
