#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "audit/tolerance.h"
#include "client/api_client.h"
#include "cluster/cluster.h"
#include "lab/sinks.h"
#include "net/endpoint.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

// The region that a scenario is played on, and the sinks that it forwards to.
class Site {
 public:
  struct Access {
    std::vector<Endpoint> servers;  // Their data ports, by number.
    ClientOptions api;
    audit::Tolerance tolerance;
    bool sink_for_each_server = false;  // Sink socket i hears from server i alone.
    std::unique_ptr<Sinks> sinks;       // Null if taps take the packets.
  };

  virtual ~Site() = default;

  [[nodiscard]] const Access& access() const { return access_; }

  // Returns once every server has this version of the configuration, and a lease.
  [[nodiscard]] virtual absl::Status settle(std::uint64_t version) = 0;

  // One thread at a time. The two calls after it may come from another.
  [[nodiscard]] virtual absl::StatusOr<AppliedFault> apply(const scenario::Fault& fault) = 0;

  // A site that cannot see into its nodes answers false and none.
  [[nodiscard]] virtual bool is_ready(NodeId node) const = 0;
  [[nodiscard]] virtual std::optional<NodeReport> report(NodeId node) const = 0;

 protected:
  explicit Site(Access access) : access_(std::move(access)) {}

 private:
  Access access_;
};

// Starts a region on loopback. It ends with the site, or with this process however that ends.
[[nodiscard]] absl::StatusOr<std::unique_ptr<Site>> start_local_site(const scenario::Scenario& scenario,
                                                                     const std::filesystem::path& dir);

struct RemoteOptions {
  std::filesystem::path manifest;  // A cluster.json.
  std::string sink;                // The local IP:PORT that is every server's next hop.
  std::string taps;                // Or else the local IP:PORT that taps connect to.
  std::string hook;                // A program that applies faults, given ACTION TARGET VALUE.
  http::ConnectionOptions connection;
  std::function<absl::Status(const scenario::ResolvedFault&)> apply;  // In place of a hook.
};

// Attaches to a region that is running on the operator's own hosts.
[[nodiscard]] absl::StatusOr<std::unique_ptr<Site>> open_remote_site(const scenario::Scenario& scenario,
                                                                     const RemoteOptions& options);

}  // namespace tidegate::lab
