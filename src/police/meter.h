#pragma once

#include <absl/container/inlined_vector.h>

#include "base/time.h"
#include "police/ring.h"
#include "police/share.h"

namespace tidegate {

// Keeps one holder's traffic within the area that it owns, in every window of kWindow, past and future.
//
// Two rules do that. The *guard*: what was spent in the trailing window never passes what the share was worth
// over that window. The *debt*: spending is paid off at the share's rate, like a token bucket's, and must be
// paid off while the share is still sure to be held.
//
// A cut splits the meter in proportion. The part given up takes its fraction of the spending with it, and is
// free once the debt is paid. What remains therefore looks as if it had never been larger, so the worth of
// the window never shrinks and the guard needs to look at the present window only.
class Meter {
 public:
  [[nodiscard]] Share share() const { return share_; }

  // When the debt is, or was, paid off.
  [[nodiscard]] Instant paid_until() const { return paid_until_; }

  // From when a share that this meter gives up carries none of its traffic.
  [[nodiscard]] Instant free_from() const { return std::max(paid_until_, raised_at_); }

  // The added part has been this holder's since `since`, which may be past or future.
  void raise(Instant now, Share share, Instant since, Instant held_until);
  void cut(Share share);

  // Scales the share and all that was spent of it alike, so the debt takes as long as before. Unlike raise(),
  // it backdates what it adds: that is safe only if the larger share was held all along.
  void restate(Share share);

  // What the guard allows now.
  [[nodiscard]] Area unspent(Instant now);

  // What the guard will allow at a later time, if nothing more is spent.
  [[nodiscard]] Area unspent_at(Instant time) const;

  // For how long the share has lain unused since `busy_until`, if that shows in the window as a whole. A
  // meter that its guard holds back is out of debt now and then, and loses nothing by it.
  [[nodiscard]] Duration idle(Instant now, Instant busy_until);

  // What can be spent now and paid off by `deadline`.
  [[nodiscard]] Area payable(Instant now, Instant deadline) const;

  // A time at which to ask unspent() again for `cost`; kNever if the share is too small for it.
  [[nodiscard]] Instant guard_opens(Instant now, Area cost);

  // Records traffic that has left, or will have, by `at`. The caller has checked both rules.
  void spend(Instant at, Area cost);

  // Makes the guard count traffic whose debt has been paid already.
  void spend_again(Instant at, Area cost);

  // Of the traffic recorded at `from` or later, `cost` really left as late as `to`.
  void postpone(Instant from, Instant to, Area cost);

 private:
  struct Spending {
    Instant at;
    Area cost = 0;
  };
  struct Raise {
    Instant since;
    Share amount = 0;
  };

  void forget_before(Instant start);
  [[nodiscard]] Duration time_to_pay(Area cost) const;

  Share share_ = 0;
  Instant paid_until_ = kLongAgo;
  Instant raised_at_ = kLongAgo;  // The latest start of a raise. Debt before it stays as it is.
  Instant spent_until_ =
      kLongAgo;     // The latest spending, which for tokens lies ahead. No raise hastens that.
  Area spent_ = 0;  // The sum of `log_`.
  // The trailing window, oldest first. That of a quiet cap fits in place, and is read with its gate.
  Ring<Spending, absl::InlinedVector<Spending, 8>> log_;
  absl::InlinedVector<Raise, 2> raises_;  // Parts of the share that have been held for less than a window.
};

}  // namespace tidegate
