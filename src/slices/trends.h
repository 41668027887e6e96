#pragma once

#include "base/time.h"
#include "police/lag.h"
#include "slices/plan.h"

// What a cap's rebalances remember from one to the next, so that they act on what lasts and not on flickers.
// Each trend says through review_at() when time alone would change its answer.
namespace tidegate {

// Whether demand has stayed at the cap. A move makes demand look doubled for a moment, and queues must not be
// shortened for that.
class OverloadTrend {
 public:
  void observe(Instant now, double load);
  void restart(Instant now) { since_ = now; }
  void assume_overloaded() { since_ = kLongAgo; }
  [[nodiscard]] bool overloaded(Instant now) const;
  [[nodiscard]] Instant review_at(Instant now) const;

 private:
  Instant since_ = kNever;
  Instant dip_since_ = kNever;
};

// On a full cap, a share that is all in use is moved only for fairness. Each move wastes a little, and more
// if the demand that called for it was a flicker, so that waits until the imbalance has lasted.
class FairnessTrend {
 public:
  void observe(Instant now, bool fair, double load);
  void restart() { unfair_since_ = kNever; }
  [[nodiscard]] bool due(Instant now) const { return now >= review_at(); }
  [[nodiscard]] Instant review_at() const;

  // The load when the shares last matched demand.
  [[nodiscard]] double fair_load() const { return fair_load_; }

 private:
  Instant unfair_since_ = kNever;
  double fair_load_ = 0;
};

// How long the packets of an overloaded cap wait, on average over its queues. Traffic that moves takes this
// with it, and adds the time for which the move left shares idle, so that a move delays packets but drops no
// more.
class DelayTrend {
 public:
  // `needed` is what keeps the present shares busy. Returns how much longer the queues are to be.
  Duration observe(Instant now, Duration needed, Duration idled, Duration longest);

 private:
  Instant observed_at_ = kLongAgo;
  double usual_seconds_ = 0;
  Lag delay_;
};

// The thin level of plan.h. It rises at once, and falls only after there has been room for a while.
class ThinTrend {
 public:
  void observe(Instant now, const ThinMargins& margins, double spare);
  [[nodiscard]] int level() const { return level_; }
  [[nodiscard]] Instant review_at() const { return review_at_; }

 private:
  int level_ = 0;
  Instant needed_at_ = kLongAgo;
  Instant review_at_ = kNever;
};

}  // namespace tidegate
