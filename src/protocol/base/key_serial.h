#pragma once

#include <cstdint>
#include <map>

#include "base/node_id.h"

namespace tidegate {

// Tells the keys of one server's name apart. It is zero until one is first revoked.
using KeySerial = std::uint32_t;

// For each server that has had a key revoked, the serial of its next. All lower ones are revoked.
using KeySerials = std::map<NodeId, KeySerial>;

[[nodiscard]] inline KeySerial least_serial(const KeySerials& serials, NodeId node) {
  const auto found = serials.find(node);
  return found == serials.end() ? 0 : found->second;
}

}  // namespace tidegate
