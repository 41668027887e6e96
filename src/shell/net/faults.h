#pragma once

#include <optional>
#include <random>

#include "base/node_id.h"
#include "base/time.h"

namespace tidegate {

// What a test makes of a node's links and disk. Only the checking program has an implementation.
class Faults {
 public:
  virtual ~Faults() = default;

  [[nodiscard]] virtual bool is_cut(NodeId from, NodeId to) const = 0;

  // Draws one message's delay, or nothing if it is lost.
  [[nodiscard]] virtual std::optional<Duration> cross(NodeId from, NodeId to,
                                                      std::mt19937_64& random) const = 0;

  // What is wrong with just one of two networks, on top of those.
  [[nodiscard]] virtual bool is_cut_on(std::size_t network, NodeId from, NodeId to) const = 0;
  [[nodiscard]] virtual std::optional<Duration> cross_on(std::size_t network, NodeId from, NodeId to,
                                                         std::mt19937_64& random) const = 0;

  [[nodiscard]] virtual Duration disk_delay(NodeId node) const = 0;
};

}  // namespace tidegate
