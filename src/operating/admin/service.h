#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "base/time.h"
#include "http/router.h"
#include "http/server.h"

namespace tidegate {

class AllocatorNode;
class UsageBackups;

// Work for the thread that owns the node. It must be brief, as leases wait behind it.
using NodeTask = std::function<void(Instant now, AllocatorNode& node)>;

// Queues a task from any thread. Tasks run in order, and may be dropped once the node is stopping.
using PostToNode = std::function<void(NodeTask)>;

// What is wrong outside the node, in words for an operator. It is called on the node's thread.
using HostProblems = std::function<std::vector<std::string>(Instant now)>;

// Whether a replica may go, for what it holds outside the node. `for_good` is the operator's word that it
// will not be back. It is called on the node's thread.
using RemovalCheck =
    std::function<absl::Status(NodeId leaver, const std::vector<NodeId>& remaining, bool for_good)>;

// Calls `done` with the month's counts of the quotas, as part of an image, or with nothing. Any thread may
// call either.
using CountQuotas = std::function<void(std::function<void(std::string image_part)> done)>;

struct AdminOptions {
  http::ServerOptions http;  // The service supplies `authenticate`.

  // Each line is `NAME read|write SECRET`, or just a secret that may write. Read again when it changes.
  std::string token_file;

  HostProblems host_problems = [](Instant) { return std::vector<std::string>(); };
  HostProblems host_notes = host_problems;  // These leave the region healthy.
  RemovalCheck check_removal = [](NodeId, const std::vector<NodeId>&, bool) { return absl::OkStatus(); };
  CountQuotas count_quotas = [](const auto& done) { done(""); };
  UsageBackups* usage_backups = nullptr;  // It must outlive the service.
};

// Copies what `status` goes by, on the node's thread. What it returns counts the problems, on any.
[[nodiscard]] std::function<std::size_t()> look_for_problems(Instant now, const AllocatorNode& node,
                                                             std::vector<std::string> host_problems);

// One replica's HTTP API. Parsing and rendering happen on the service's threads, never on the node's.
class AdminService {
 public:
  // Serves the routes already in `router` beside its own, behind the same tokens and limits.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<AdminService>> start(AdminOptions options,
                                                                           PostToNode post,
                                                                           http::Router router = {});

  // Tasks that were posted earlier may still run, or be dropped, afterwards.
  virtual ~AdminService() = default;

  [[nodiscard]] virtual std::string url() const = 0;
  [[nodiscard]] virtual bool follows_token_file() const = 0;
};

}  // namespace tidegate
