#pragma once

#include <cstdint>
#include <string>

#include "base/node_id.h"

namespace tidegate::store {

// A number in POSIX shared memory, which outlives the process but not the machine's boot. Zero takes no room.
// No call waits for a disk. Trouble is logged, and leaves zero.
class SharedNumber {
 public:
  // For the server that listens on `address` in this network namespace, whatever its data directory.
  SharedNumber(NodeId server, const std::string& address);

  [[nodiscard]] std::uint64_t get() const;
  void set(std::uint64_t number) const;

 private:
  std::string name_;
};

}  // namespace tidegate::store
