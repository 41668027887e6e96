#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <random>

#include "base/node_id.h"
#include "base/time.h"

namespace tidegate {

// The network faults of a loopback cluster. It lives in memory that all of its nodes share, so a fault binds
// paused and restarted nodes too, as soon as it is written. Any process may call any method at any time.
class LinkFaults {
 public:
  static constexpr std::size_t kServers = 1024;
  static constexpr std::size_t kAllocators = 64;
  static constexpr std::size_t kNodes = kServers + kAllocators;

  // Below kNodes, or nothing for a node that no loopback cluster has.
  [[nodiscard]] static std::optional<std::size_t> position_of(NodeId node);

  void cut(NodeId from, NodeId to);
  void degrade(NodeId node, Duration delay, Duration jitter, double loss);  // Adds to what is there.
  void heal();

  [[nodiscard]] bool is_cut(NodeId from, NodeId to) const;

  // Draws one message's delay, or nothing if it is lost.
  [[nodiscard]] std::optional<Duration> cross(NodeId from, NodeId to, std::mt19937_64& random) const;

 private:
  struct Link {
    std::atomic<Duration::rep> delay;
    std::atomic<Duration::rep> jitter;
    std::atomic<double> loss;
  };

  // All zeros means no fault.
  std::array<std::array<std::atomic<std::uint64_t>, kNodes / 64>, kNodes> cuts_;  // By sender, then receiver.
  std::array<Link, kNodes> links_;
};

}  // namespace tidegate
