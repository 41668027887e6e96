#pragma once

#include <cstddef>
#include <cstdint>
#include <ctime>
#include <memory>
#include <span>

#include "packet/verdict.h"
#include "traffic.h"

namespace tidegate::bench {

inline constexpr std::size_t kBatch = 32;

// Leaves out the time that other programs have the core.
[[nodiscard]] inline Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// One way to take a batch of parsed packets to their groups, and from there to verdicts.
class Path {
 public:
  virtual ~Path() = default;

  virtual void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) = 0;

  // Returns how many packets to forward.
  virtual std::size_t police(Instant now, std::span<const PacketHeader> packets,
                             std::span<const Charge> charges) = 0;

  // The work of the server's control thread, and that of other machines.
  [[nodiscard]] virtual bool has_control_work(Instant /*now*/) const { return false; }
  virtual void control(Instant /*now*/) {}
  virtual void run_region(Instant /*now*/) {}
};

[[nodiscard]] std::unique_ptr<Path> tidegate_path(const Traffic& traffic);

// Abseil's hash map with prefetching, before tidegate's policer.
[[nodiscard]] std::unique_ptr<Path> abseil_path(const Traffic& traffic);

// rte_hash's bulk look-up, and an rte_meter for each group and direction. Null if DPDK does not start.
[[nodiscard]] std::unique_ptr<Path> dpdk_path(const Traffic& traffic);

}  // namespace tidegate::bench
