#include "daemon/harness.h"

#include <sys/mman.h>

#include <bit>
#include <cstdlib>

#include "absl/strings/numbers.h"
#include "base/check.h"
#include "net/fd.h"

namespace tidegate {
namespace {

using CounterWords = std::array<std::uint64_t, sizeof(NodeCounters) / sizeof(std::uint64_t)>;

}  // namespace

void SharedGauges::store(const Gauges& gauges, const NodeCounters& earlier) {
  const auto recent = std::bit_cast<CounterWords>(gauges.counters);
  const auto old = std::bit_cast<CounterWords>(earlier);
  for (std::size_t i = 0; i < counters_.size(); ++i) {
    counters_[i].store(old[i] + recent[i], std::memory_order_relaxed);
  }
  applied_version_.store(gauges.applied_version, std::memory_order_relaxed);
  leader_term_.store(gauges.leader_term, std::memory_order_relaxed);
  owner_ballot_.store(gauges.owner_ballot, std::memory_order_relaxed);
  ready_.store(gauges.ready, std::memory_order_relaxed);
  leased_.store(gauges.leased, std::memory_order_relaxed);
  vouched_.store(gauges.vouched, std::memory_order_relaxed);
  live_.store(true, std::memory_order_release);
}

Gauges SharedGauges::load() const {
  CounterWords words;
  for (std::size_t i = 0; i < words.size(); ++i) words[i] = counters_[i];
  return {std::bit_cast<NodeCounters>(words),
          applied_version_,
          leader_term_,
          ready_,
          leased_,
          vouched_,
          owner_ballot_};
}

void SharedGauges::reset() {
  store({.counters = load().counters});
  live_ = false;
}

Harness* Harness::inherited() {
  static Harness* const harness = []() -> Harness* {
    const char* const number = std::getenv(kDescriptorVariable);
    int descriptor = -1;
    if (number == nullptr || !absl::SimpleAtoi(number, &descriptor)) return nullptr;
    const Fd memory(descriptor);
    void* const mapped = mmap(nullptr, sizeof(Harness), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
    check(mapped != MAP_FAILED, "the keeper passes on the cluster's memory");
    return static_cast<Harness*>(mapped);
  }();
  return harness;
}

}  // namespace tidegate
