#include "cluster/harness.h"

#include <sys/mman.h>

#include <cstdlib>

#include "absl/strings/numbers.h"
#include "base/check.h"
#include "cluster/memory.h"
#include "net/fd.h"

namespace tidegate {
namespace {

class HarnessSupervisor final : public Supervisor {
 public:
  HarnessSupervisor(ClusterMemory& memory, NodeId self)
      : faults_(memory.harness, memory.network_faults),
        gauges_(memory.harness.gauges_of(self)),
        earlier_(gauges_.load().counters) {}

  [[nodiscard]] const Faults& faults() const override { return faults_; }
  void publish(const Gauges& gauges) override { gauges_.store(gauges, earlier_); }

 private:
  InjectedFaults faults_;
  SharedGauges& gauges_;
  NodeCounters earlier_;  // Those of this node's earlier processes.
};

}  // namespace

void SharedGauges::store(const Gauges& gauges, const NodeCounters& earlier) {
  for (std::size_t i = 0; i < counters_.size(); ++i) {
    counters_[i].store(earlier.*kCounters[i] + gauges.counters.*kCounters[i], std::memory_order_relaxed);
  }
  applied_version_.store(gauges.applied_version, std::memory_order_relaxed);
  leader_term_.store(gauges.leader_term, std::memory_order_relaxed);
  owned_shards_.store(gauges.owned_shards, std::memory_order_relaxed);
  ready_.store(gauges.ready, std::memory_order_relaxed);
  leased_.store(gauges.leased, std::memory_order_relaxed);
  vouched_.store(gauges.vouched, std::memory_order_relaxed);
  live_.store(true, std::memory_order_release);
}

Gauges SharedGauges::load() const {
  NodeCounters counters;
  for (std::size_t i = 0; i < counters_.size(); ++i) counters.*kCounters[i] = counters_[i];
  return {counters, applied_version_, leader_term_, ready_, leased_, vouched_, owned_shards_};
}

void SharedGauges::reset() {
  store({.counters = load().counters});
  live_ = false;
}

std::unique_ptr<Supervisor> inherited_supervisor(NodeId self) {
  const char* const number = std::getenv(Harness::kDescriptorVariable);
  int descriptor = -1;
  if (number == nullptr || !absl::SimpleAtoi(number, &descriptor)) return nullptr;
  const Fd memory(descriptor);
  void* const mapped =
      mmap(nullptr, sizeof(ClusterMemory), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  check(mapped != MAP_FAILED, "the keeper passes on the cluster's memory");
  return std::make_unique<HarnessSupervisor>(*static_cast<ClusterMemory*>(mapped), self);
}

}  // namespace tidegate
