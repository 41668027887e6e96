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

  // False if there is no such chunk.
  [[nodiscard]] bool fill(std::size_t index, wire::TableChunk& chunk);

 private:
  // Positions run through the live slots, then the staged.
  [[nodiscard]] std::size_t end() const { return view_.groups.extent() + view_.staged.extent(); }
  [[nodiscard]] bool is_live(std::size_t position) const { return position < view_.groups.extent(); }
  [[nodiscard]] const GroupPtr& group_at(std::size_t position) const;
  [[nodiscard]] std::size_t cut_after(std::size_t position) const;

  ConfigView view_;
  std::vector<std::size_t> cuts_ = {
      0};  // Chunk i runs from cuts_[i] to cuts_[i + 1]. Found as they are needed.
};

}  // namespace tidegate
