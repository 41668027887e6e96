#pragma once

#include <cstddef>
#include <vector>

#include "config/machine.h"
#include "wire/feed.pb.h"

namespace tidegate {

// One version of the servers' tables, cut into chunks as they are asked for. The cuts depend on the
// configuration alone.
class TableSnapshot {
 public:
  explicit TableSnapshot(ConfigView view) : view_(std::move(view)) {}

  [[nodiscard]] ConfigVersion version() const { return view_.version; }

  // Chunks become known in order.
  [[nodiscard]] bool knows(std::size_t index) const { return index < starts_.size(); }
  void fill(std::size_t index, wire::TableChunk& chunk);

 private:
  ConfigView view_;
  std::vector<std::size_t> starts_ = {
      0};  // Each chunk's first slot, counting the live ones, then the staged.
};

}  // namespace tidegate
