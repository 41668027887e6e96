#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/ring.h"
#include "base/time.h"
#include "enforce/share.h"

namespace tidegate {

// A share's guard remembers a burst this much longer. Otherwise it would let the next through exactly
// a window later, and a little jitter on the way to the next hop could put both into one second.
inline constexpr Duration kBurstMargin = 3ms;

// Keeps one holder's traffic within the area that it owns, in every window of kWindow, past and future.
//
// Two rules do that. The *guard*: what was spent in the trailing window never passes what the share was worth
// over that window. The *debt*: spending is paid off at the share's rate, like a token bucket's, and must be
// paid off while the share is still sure to be held.
//
// Traffic is reserved before it leaves and settled afterwards, at the time by which it is known to have left.
// So a late sender costs only its lateness, and what was not sent costs nothing.
//
// A cut splits the meter in proportion. The part given up takes its fraction of the spending with it, and is
// free once its debt is paid. What remains therefore looks as if it had never been larger, so the worth of
// the window never shrinks and the guard needs to look at the present window only.
class Meter {
 public:
  struct Reservation {
    Area cost = 0;
    std::uint32_t cuts = 0;  // How many the meter had seen.
  };

  [[nodiscard]] Share share() const { return share_; }

  // The added part has been this holder's since `since`, which may be past or future.
  void raise(Instant now, Share share, Instant since, Instant held_until);

  // If the last raise is still to begin at `planned`, it begins at `since` instead, and so does the paying
  // for what was spent since it was made. Older debts must be paid by then.
  void hasten_raise(Instant planned, Instant since);

  void cut(Share share);

  // Scales the share and all that was spent of it alike, so the debt takes as long as before. Unlike raise(),
  // it backdates what it adds: that is safe only if the larger share was held all along.
  void restate(Share share);

  // Others may have used the share before `since`. All debts from before then must have been paid by then.
  void void_savings(Instant since);

  // From when all that was cut carries no traffic. Unknown while a reservation from before a cut is open.
  [[nodiscard]] std::optional<Instant> cuts_free_from() const;

  // Refuses unless both rules hold for traffic that leaves between `now` and `latest_use`.
  [[nodiscard]] std::optional<Reservation> try_reserve(Instant now, Area cost, Instant latest_use,
                                                       Instant held_until);

  // Whether `cost`, spent at `use`, would be paid off by `held_until`, with all that is owed or reserved.
  [[nodiscard]] bool can_repay(Area cost, Instant use, Instant held_until) const;

  // The guard remembers a burst for `margin` longer than a window.
  void settle(Reservation reservation, Instant left_by, Duration margin = {});
  void cancel(Reservation reservation);

  // A reservation that neither rule can refuse, for traffic that a Bucket has paid for. uncover() closes it
  // without a charge: a cut that came meanwhile is free from `paid_by`.
  [[nodiscard]] Reservation cover(Area cost);
  void uncover(Reservation reservation, Instant paid_by);

  // The most that can be spent at once, if all of the share but `spare` is spent evenly from then on.
  [[nodiscard]] Area savings(Instant now, Share spare) const;
  [[nodiscard]] Instant raised_at() const { return raised_at_; }
  [[nodiscard]] Instant paid_until() const { return paid_until_; }

  // How long the open reservations take to pay.
  [[nodiscard]] Duration reserved_time() const { return time_to_pay(reserved()); }

  // How long the debt takes to pay, if all that is reserved leaves now. Later, it takes no longer.
  [[nodiscard]] Duration debt(Instant now) const { return debt_start(now) - now + reserved_time(); }

  // Whether the guard will allow `cost` at `time`, if nothing more is spent.
  [[nodiscard]] bool guard_allows(Instant time, Area cost) const;

  // A time at which to ask the guard again; kNever if the share is too small.
  [[nodiscard]] Instant guard_opens(Instant now, Area cost) const;

  // Whether nothing is left that a meter which had always lain idle would lack.
  [[nodiscard]] bool at_rest(Instant now) const;

  // Start to load the parts of the log that the guard reads, or that settle() writes.
  void prefetch_guard() const;
  void prefetch_settle() const;

 private:
  struct Spending {
    Instant at;
    Area cost = 0;
  };
  struct Raise {
    Instant since;
    Share amount = 0;
  };
  struct Earlier {  // The open reservations that were made between two cuts.
    std::uint32_t cuts = 0;
    Area cost = 0;
    std::uint64_t ratio = 0;  // What the cuts since have left of them.
  };

  [[nodiscard]] Area reserved() const;
  [[nodiscard]] Area unspent(Instant time) const;  // Counts the whole log.
  [[nodiscard]] Instant debt_start(Instant use) const { return std::max({paid_until_, raised_at_, use}); }
  [[nodiscard]] Duration time_to_pay(Area cost) const;
  Area close(Reservation reservation);
  [[nodiscard]] bool is_burst(Instant at, Area cost, Duration span) const;
  void record(Instant at, Area cost);
  void forget_before(Instant start);

  Share share_ = 0;
  std::uint32_t cuts_ = 0;
  Instant paid_until_ = kLongAgo;
  Instant raised_at_ = kLongAgo;  // The latest start of a raise. The whole share pays no debt before it.
  Instant latest_use_ = kLongAgo;
  Area spent_ = 0;     // The sum of `log_`.
  Area reserved_ = 0;  // Since the last cut.
  std::vector<Earlier> earlier_;

  // What was cut is free this long after that time, once `earlier_` is empty.
  Instant cuts_paid_until_ = kLongAgo;
  Duration cuts_reserved_time_{};

  Ring<Spending, absl::InlinedVector<Spending, 4>> log_;  // The trailing window, oldest first.
  absl::InlinedVector<Raise, 1> raises_;  // Parts of the share that have been held for less than a window.

  // The first entries of the log, as far as guard_allows() last added them up. Its next call goes on from
  // there.
  struct Summed {
    std::uint32_t entries = 0;
    Area cost = 0;
  };
  mutable Summed summed_;
};

}  // namespace tidegate
