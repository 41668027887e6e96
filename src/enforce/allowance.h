#pragma once

#include "enforce/ladder.h"
#include "enforce/meter.h"

namespace tidegate {

// What one server may send of one cap without tokens: its slice, as the ladder limits it. Only a Flight can
// spend it.
class Allowance {
 public:
  // A cap that has lain idle on `slice`, which has been usable on this rung from `since` on.
  Allowance(Instant now, const Ladder& ladder, Rate cap, Share slice, Instant since);

  [[nodiscard]] Share slice() const { return slice_; }
  [[nodiscard]] Rate cap() const { return cap_; }
  [[nodiscard]] const Price& price() const { return price_; }
  [[nodiscard]] const Meter& meter() const { return meter_; }

  // Call it whenever the rung or the ladder's shares have changed. Until then nothing can be spent.
  void follow(Instant now, const Ladder& ladder);
  void set_cap(Instant now, const Ladder& ladder, Rate cap);

  // The owner's word. A larger slice has belonged to nobody else since `since`. Returns from when whatever
  // this server has lost by it carries no traffic.
  Instant grant(Instant now, const Ladder& ladder, Share slice, Instant since);

  // A change that the owner's books do not follow: of the default slice, or of the lease.
  void replace(Instant now, const Ladder& ladder, Share slice, Instant since);

  // What was given up, and is paying a debt until owed_until().
  [[nodiscard]] Share owed(Instant now) const { return now < owed_until_ ? owed_ : 0; }
  [[nodiscard]] Instant owed_until() const { return owed_until_; }

  [[nodiscard]] bool at_rest(Instant now) const { return meter_.at_rest(now) && owed_until_ + kWindow < now; }

 private:
  friend class Flight;

  // Returns from when what was cut is free; kLongAgo if nothing was.
  Instant resize(Instant now, const Ladder& ladder, Instant since);

  Meter meter_;
  Rate cap_;
  Price price_;
  Share slice_ = 0;
  Rung rung_ = Rung::kAlone;  // The meter's share is what this rung allows.

  Share owed_ = 0;
  Instant owed_until_ = kLongAgo;
  Instant owed_unseen_until_ = kLongAgo;  // For the part that the owner does not know to be in debt.
};

}  // namespace tidegate
