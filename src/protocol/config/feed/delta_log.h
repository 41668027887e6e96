#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "config/feed/delta_pieces.h"
#include "config/group.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// The most batches that answer one request.
inline constexpr std::uint32_t kMostBatches = 128;

// The newest deltas, one for each version, within a budget of memory.
class DeltaLog {
 public:
  explicit DeltaLog(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Forgets everything. The next delta leads from `version`.
  void reset(ConfigVersion version);

  // `weight` is the table_weight() of the members that it adds and removes.
  void append(DeltaPieces delta, std::size_t weight = 0);

  [[nodiscard]] ConfigVersion newest() const { return base_ + deltas_.size(); }

  // The answer to a request for what follows a version below newest(): batches of whole deltas, or some
  // pieces of one.
  [[nodiscard]] std::vector<wire::Envelope> answer(const wire::DeltaRequest& request) const;

  // The deltas that lead up to `version`, as far back as they fit in `bytes`.
  // Those after `all_after` need only fit in the budget.
  [[nodiscard]] wire::DeltaBatch last_up_to(ConfigVersion version, std::size_t bytes,
                                            ConfigVersion all_after) const;

  [[nodiscard]] bool has_deltas_after(ConfigVersion version) const { return version >= base_; }
  [[nodiscard]] const DeltaPieces& delta_after(ConfigVersion version) const {
    return deltas_.at(version - base_).pieces;
  }

  // A running total of the work that the deltas up to this version give a server: one unit for each byte to
  // fetch, and one for each entry of its table to write. Forgotten deltas count as done.
  [[nodiscard]] std::uint64_t work_through(ConfigVersion version) const;

 private:
  struct Entry {
    DeltaPieces pieces;
    std::uint64_t work_through = 0;
  };

  [[nodiscard]] std::size_t pieces_after(ConfigVersion version) const;
  [[nodiscard]] std::vector<wire::Envelope> answer_in_pieces(const wire::DeltaRequest& request) const;

  std::size_t budget_bytes_;
  std::size_t bytes_ = 0;
  ConfigVersion base_ = 0;
  std::uint64_t base_work_ = 0;
  std::deque<Entry> deltas_;
};

}  // namespace tidegate
