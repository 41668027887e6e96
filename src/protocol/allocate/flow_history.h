#pragma once

#include "policy/tuning.h"

namespace tidegate {

// What one server's reports of a cap have shown about how long its demand will last.
class FlowHistory {
 public:
  struct Change {
    double before = 0;
    double after = 0;
    double cap = 0;  // All in bytes a second.
    bool is_full = false;
    Duration round_trip{};
  };

  // Returns whether it is a surge.
  bool follow(Instant now, const Change& change);

  // The demand has only just leapt, or has lately proved to be a pulse.
  [[nodiscard]] bool surges(Instant now) const { return now < surges_until_; }

  // Whether the history of a flow that has ended bears on nothing any more.
  [[nodiscard]] bool is_spent(Instant now) const {
    return !surges(now - tuning::kHandOver) && now >= surged_at_ + tuning::kLongestPulse &&
           hop(now).rate == 0;
  }

  [[nodiscard]] Instant began_at() const { return began_at_; }

  // A flow that has lately ended before a slice would have paid for its move, and has not come back.
  struct Hop {
    double rate = 0;
    Duration stay{};  // It would have had to last so long.
  };
  [[nodiscard]] Hop hop(Instant now) const { return now < hopped_at_ + hop_.stay ? hop_ : Hop{}; }

 private:
  Instant surged_at_ = kLongAgo;
  Instant surges_until_ = kLongAgo;
  Instant began_at_ = kLongAgo;
  Instant hopped_at_ = kLongAgo;
  Hop hop_;
};

}  // namespace tidegate
