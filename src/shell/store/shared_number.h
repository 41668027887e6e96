#pragma once

#include <cstdint>
#include <string>

#include "base/node_id.h"
#include "store/shared_file.h"

namespace tidegate::store {

// A number in a SharedFile. Zero takes no room. Trouble is logged, and leaves zero.
class SharedNumber {
 public:
  // For the node that listens on `address` in this network namespace, whatever its data directory.
  SharedNumber(NodeId node, const std::string& address);

  [[nodiscard]] std::uint64_t get() const;
  void set(std::uint64_t number) const;

 private:
  SharedFile file_;
};

}  // namespace tidegate::store
