#include "base/status.h"
#include "cluster/layout.h"
#include "lab/site.h"
#include "scenario/lowest_cap.h"

namespace tidegate::lab {
namespace {

constexpr Duration kSettlePatience = 120s;

class LocalSite final : public Site {
 public:
  LocalSite(Access access, std::unique_ptr<Cluster> cluster, ClusterLayout layout)
      : Site(std::move(access)), cluster_(std::move(cluster)), layout_(std::move(layout)) {}

  // The logs stay.
  ~LocalSite() override {
    cluster_->down();
    std::error_code ignored;
    std::filesystem::remove_all(layout_.disks(), ignored);
    std::filesystem::remove_all(layout_.saved_disks(), ignored);
  }

  absl::Status settle(std::uint64_t version) override {
    return cluster_->wait_until_settled(version, kSettlePatience);
  }
  absl::StatusOr<AppliedFault> apply(const scenario::Fault& fault) override { return cluster_->apply(fault); }
  bool is_ready(NodeId node) const override { return cluster_->is_ready(node); }
  std::optional<NodeReport> report(NodeId node) const override { return cluster_->report(node); }

 private:
  std::unique_ptr<Cluster> cluster_;
  ClusterLayout layout_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Site>> start_local_site(const scenario::Scenario& scenario,
                                                       const std::filesystem::path& dir) {
  Site::Access access{.sink_for_each_server = true};
  TIDEGATE_ASSIGN(access.sinks, Sinks::open(Endpoint::loopback(0), scenario.servers));
  ClusterOptions options{.dir = dir, .servers = scenario.servers, .allocators = scenario.allocators};
  options.zones = scenario.zones;
  if (scenario.tolerates_zone) options.tolerated_dead = "zone";
  options.min_cap = lowest_cap(scenario, options.min_cap);
  for (std::size_t i = 0; i < access.sinks->size(); ++i)
    options.next_hops.push_back(access.sinks->address(i));
  TIDEGATE_ASSIGN(std::unique_ptr<Cluster> cluster, Cluster::up(options));
  TIDEGATE_ASSIGN(access.api, local_cluster_options(dir));
  access.tolerance = {cluster->manifest().tolerated_dead,
                      scenario.tolerates_zone ? scenario.zones : std::uint16_t{0}};
  for (const ClusterManifest::Server& server : cluster->manifest().servers) {
    TIDEGATE_ASSIGN(access.servers.emplace_back(), Endpoint::parse(server.data));
  }
  return std::make_unique<LocalSite>(std::move(access), std::move(cluster), ClusterLayout{dir});
}

}  // namespace tidegate::lab
