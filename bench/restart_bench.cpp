// Times failover and restarts of allocators, on a loaded region of real processes that carries no packets.
//
//   restart_bench [SERVERS GROUPS MEMBERS]
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "client/api_client.h"
#include "cluster/cluster.h"
#include "cluster/patience.h"
#include "net/socket.h"
#include "region_size.h"
#include "scenario/workload.h"
#include "support/scratch_dir.h"

namespace tidegate {
namespace {

class Bench {
 public:
  explicit Bench(const scenario::WorkloadOptions& size)
      : cluster_(Cluster::up({.dir = dir_ / "cluster",
                              .servers = size.servers,
                              .next_hops = {Endpoint::of_socket(next_hop_.get()).to_string()},
                              .program = TIDEGATE_PROGRAM})
                     .value()),
        api_(ApiClient::create(local_cluster_options(dir_ / "cluster").value()).value()),
        version_(api_.load_groups(scenario::generate_workload(size).groups).value()) {}

  // From the kill until another replica leads.
  Duration fail_over() {
    const NodeId leader = cluster_->leader().value();
    const Instant start = local_now();
    fault("kill", "leader");
    await([&] { return cluster_->leader().value_or(leader) != leader; });
    return local_now() - start;
  }

  // From the start of one of two dead replicas until every server has a lease and may go above its even
  // share.
  Duration regain_majority(bool wipe) {
    const std::string first = to_string(cluster_->leader().value());
    fault("kill", first + " follower");
    std::this_thread::sleep_for(1s);
    return time_to_serve(wipe ? "wipe" : "start", first);
  }

  Duration restart_all() {
    fault("kill", "a0 a1 a2");
    std::this_thread::sleep_for(1s);
    return time_to_serve("start", "a0 a1 a2");
  }

  // One replica stays down.
  Duration cut_power() {
    const std::string others = fmt::format("a1 a2 s0-{}", cluster_->manifest().servers.size() - 1);
    fault("kill", "a0");
    fault("kill", others);
    return time_to_serve("start", others);
  }

  void report(const char* name, int runs, const std::function<Duration()>& run) {
    std::vector<double> millis;
    for (int i = 0; i < runs; ++i) {
      restore();
      millis.push_back(to_seconds(run()) * 1e3);
    }
    std::ranges::sort(millis);
    fmt::print("{}: median {:.0f} ms, worst {:.0f} ms of {}\n", name, millis[millis.size() / 2],
               millis.back(), runs);
  }

 private:
  void fault(std::string_view action, const std::string& target) {
    check(cluster_->apply(scenario::parse_fault(action, target, "").value()).ok(), "the fault is applied");
  }

  static void await(const std::function<bool()>& done) {
    check(wait_until(30s, std::cref(done)), "the region recovers");
  }

  Duration time_to_serve(std::string_view action, const std::string& replicas) {
    const Instant start = local_now();
    fault(action, replicas);
    check(cluster_->wait_until_settled(version_, 30s).ok(), "the region recovers");
    return local_now() - start;
  }

  void restore() {
    fault("start", "all");
    await([&] {
      return std::ranges::all_of(cluster_->manifest().allocators, [&](const auto& replica) {
        return cluster_->report(replica.id).gauges.ready;
      });
    });
    version_ = api_.put_group({"probe", {{Rate{20'000'000 + version_}, Rate{20'000'000}}}}).value();
    check(cluster_->wait_until_settled(version_, 30s).ok(), "the region settles");
  }

  ScratchDir dir_;
  Fd next_hop_ = bind_udp(Endpoint::loopback(0)).value();
  std::unique_ptr<Cluster> cluster_;
  ApiClient api_;
  std::uint64_t version_;
};

}  // namespace
}  // namespace tidegate

int main(int argc, char** argv) {
  tidegate::Bench bench(tidegate::region_size(argc, argv));
  bench.report("leader killed, until the next leads", 11, [&] { return bench.fail_over(); });
  bench.report("two killed and one restarted, until full service", 5,
               [&] { return bench.regain_majority(false); });
  bench.report("the same with an empty disk", 5, [&] { return bench.regain_majority(true); });
  bench.report("all three restarted", 5, [&] { return bench.restart_all(); });
  bench.report("everything but one replica restarted", 5, [&] { return bench.cut_power(); });
}
