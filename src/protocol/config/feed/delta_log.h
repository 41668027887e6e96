#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "config/feed/delta_pieces.h"
#include "config/group.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// The newest deltas, one for each version, within a budget of memory.
class DeltaLog {
 public:
  explicit DeltaLog(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Forgets everything. The next delta leads from `version`.
  void reset(ConfigVersion version);
  void append(DeltaPieces delta);

  [[nodiscard]] ConfigVersion newest() const { return base_ + deltas_.size(); }

  // The answer to a request for what follows a version below newest(): a batch of whole deltas, or some
  // pieces of one.
  [[nodiscard]] std::vector<wire::Envelope> answer(const wire::DeltaRequest& request) const;

  [[nodiscard]] bool has_deltas_after(ConfigVersion version) const { return version >= base_; }

 private:
  std::size_t budget_bytes_;
  std::size_t bytes_ = 0;
  ConfigVersion base_ = 0;
  std::deque<DeltaPieces> deltas_;
};

}  // namespace tidegate
