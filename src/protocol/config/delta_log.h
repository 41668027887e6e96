#pragma once

#include <cstddef>
#include <deque>
#include <string>

#include "config/group.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// The newest deltas, one for each version, within a budget of memory.
class DeltaLog {
 public:
  explicit DeltaLog(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Forgets everything. The next delta leads from `version`.
  void reset(ConfigVersion version);
  void append(std::string delta);

  [[nodiscard]] ConfigVersion newest() const { return base_ + deltas_.size(); }

  // The answer to a request for what follows `after`, which is below newest().
  [[nodiscard]] wire::Envelope answer(ConfigVersion after) const;

 private:
  std::size_t budget_bytes_;
  std::size_t bytes_ = 0;
  ConfigVersion base_ = 0;
  std::deque<std::string> deltas_;
};

}  // namespace tidegate
