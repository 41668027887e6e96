#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "config/state/machine.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// One version of the servers' tables, cut into chunks as they are asked for. The cuts depend on the
// configuration alone.
class TableSnapshot {
 public:
  explicit TableSnapshot(const ConfigMachine& machine)
      : view_(machine.view()), plans_(machine.table_plans()) {}

  [[nodiscard]] ConfigVersion version() const { return view_.version; }

  // Finds where a few more chunks begin. Once it is true, chunk() has only that chunk's work to do.
  [[nodiscard]] bool seek(std::size_t index);

  // Null if there is no such chunk. One that is kept is not built again.
  [[nodiscard]] std::shared_ptr<const wire::Envelope> chunk(std::size_t index, bool keep);
  [[nodiscard]] std::size_t kept_bytes() const { return kept_bytes_; }

 private:
  // Before a group, or some way into a large one.
  struct Cut {
    std::size_t position = 0;
    std::size_t offset = 0;
  };

  // Positions run through the live slots, then the staged.
  [[nodiscard]] std::size_t end() const { return view_.groups.extent() + view_.staged.extent(); }
  [[nodiscard]] bool is_live(std::size_t position) const { return position < view_.groups.extent(); }
  [[nodiscard]] const GroupPtr& group_at(std::size_t position) const;
  [[nodiscard]] Cut cut_after(Cut cut) const;
  [[nodiscard]] std::string delta_of(std::size_t index) const;

  ConfigView view_;
  TablePlans plans_;
  std::vector<std::shared_ptr<const wire::Envelope>> kept_;  // By index.
  std::size_t kept_bytes_ = 0;
  // Chunk i runs from cuts_[i] to cuts_[i + 1]. Found as they are needed.
  std::vector<Cut> cuts_ = {Cut{}};
};

}  // namespace tidegate
