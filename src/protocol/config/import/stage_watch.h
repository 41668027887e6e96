#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/config.pb.h"

namespace tidegate {

// How far an import has got. It differs after every step.
struct StageProgress {
  std::uint64_t stage = 0;  // Zero if there is none.
  std::uint64_t last_step = 0;

  bool operator==(const StageProgress&) const = default;
};

// Finds a stage whose importer has gone, by this replica's own clock: the times in commands come from wall
// clocks, which need not agree. Every replica follows, and the leader acts.
class StageWatch {
 public:
  static constexpr Duration kLongestIdle = 120s;

  void follow(Instant now, StageProgress progress);
  [[nodiscard]] Instant next_deadline() const { return due_; }

  // At the deadline. If the command is lost, another falls due soon.
  [[nodiscard]] wire::Command take_abort(Instant now);

 private:
  StageProgress progress_;
  Instant due_ = kNever;
};

}  // namespace tidegate
