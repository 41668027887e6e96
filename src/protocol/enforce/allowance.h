#pragma once

#include "enforce/buckets.h"
#include "enforce/debt_note.h"
#include "enforce/ladder.h"
#include "enforce/meter.h"

namespace tidegate {

// What one server may send of one cap without tokens: its slice, as the ladder limits it. Only a Flight can
// spend it, or a WorkerCredit while it is lent.
class Allowance {
 public:
  // A cap that has lain idle on `slice`, which has been usable in this state from `since` on.
  Allowance(Instant now, const Ladder& ladder, Rate cap, Share slice, Instant since);

  [[nodiscard]] Share slice() const { return slice_; }
  [[nodiscard]] Rate cap() const { return cap_; }
  [[nodiscard]] const Price& price() const { return price_; }
  [[nodiscard]] const Meter& meter() const { return meter_; }

  // Call it whenever the state or the ladder's shares have changed. Until then nothing can be spent.
  void follow(Instant now, const Ladder& ladder);
  void set_cap(Instant now, const Ladder& ladder, Rate cap);

  // What counts beside the slice while the ladder `keeps_slices`, from the next follow() on.
  void keep_as_well(Share share) { also_kept_ = share; }

  // The owner's word. A larger slice has belonged to nobody else since `since`. Returns from when whatever
  // this server has lost by it carries no traffic. While is_cutting() that is a window away, and owed_until()
  // will have a closer answer.
  Instant grant(Instant now, const Ladder& ladder, Share slice, Instant since);

  // A change that the owner's books do not follow: of the default slice, or of the lease.
  void replace(Instant now, const Ladder& ladder, Share slice, Instant since);

  // Whether the share is sure to be held for long enough to pay for such a packet, after its present debt.
  // A slice above the even share is held only for the short lease, so it may fail where a smaller one would
  // not.
  [[nodiscard]] bool lasts_to_pay(Instant now, const Ladder& ladder, std::uint32_t length) const;

  // What was given up, and is paying a debt until owed_until().
  [[nodiscard]] Share owed(Instant now) const { return cutting_ || now < owed_until_ ? owed_ : 0; }
  [[nodiscard]] Instant owed_until() const { return owed_until_; }

  // Takes on such a debt from the server's last process. Call it before the first share.
  void inherit_debt(Share owed, Instant until) {
    owed_ = owed;
    owed_until_ = owed_unseen_until_ = until;
  }

  // From now on it keeps that up to date.
  void keep_note(Instant now, DebtNote& note) {
    note_ = &note;
    write_note(now);
  }
  [[nodiscard]] DebtNote* note() const { return note_; }

  // Whether another thread may still be sending on what was given up. Then owed_until() is not known yet.
  [[nodiscard]] bool is_cutting() const { return cutting_; }

  [[nodiscard]] bool at_rest(Instant now) const {
    return !is_lent() && meter_.at_rest(now) && owed_until_ + kWindow < now;
  }

  // ---- Lending the share to workers (lending.cpp). The bucket follows every change of the share and the
  // cap.

  // Opens the cap's bucket, unless the last window's traffic would leave it less than `least_room`. The
  // Allowance must then stay where it is until it is at rest.
  [[nodiscard]] bool try_lend(Instant now, Buckets& buckets, CapId cap, Duration depth, Duration least_room);
  void take_back(Instant now);
  [[nodiscard]] bool is_lent() const { return loan_.buckets != nullptr; }

  [[nodiscard]] bool is_lent_slowly() const { return is_lent() && loan_.bucket().is_slow(); }

  // Whether the share is lent to an ordinary bucket that could not take such a packet even if it were empty.
  // A slow one is taken back instead.
  [[nodiscard]] bool is_too_long(std::uint32_t length) const;

  // Passes on a raise, once it has begun.
  void widen(Instant now);

 private:
  friend class Buckets;
  friend class Flight;

  struct Loan {
    Buckets* buckets = nullptr;
    CapId cap = 0;
    Bucket::Generation generation = 0;
    Share share = 0;
    Duration inherited{};  // Open in the bucket until the payments from before it have all been settled.
    std::uint32_t inherited_payments = 0;

    [[nodiscard]] Bucket& bucket() const { return (*buckets)[cap]; }
  };

  struct Payment {
    Meter::Reservation reservation;
    Bucket::Generation generation = 0;  // Of the bucket that paid, if one did.
    Duration cost{};
    Duration margin{};  // It must leave this long before the share ends, for the bucket to drain.
  };

  [[nodiscard]] std::optional<Payment> try_pay(Instant now, std::uint32_t length, Instant held_until);
  void settle(const Payment& payment, Instant left_by);
  void cancel(const Payment& payment);

  [[nodiscard]] Share usable(const Ladder& ladder) const {
    const bool keeps = state_ == LeaseState::kHeadless && ladder.keeps_slices;
    return ladder.usable(state_, keeps ? std::max(slice_, std::min(kWholeCap, slice_ + also_kept_)) : slice_,
                         cap_);
  }
  [[nodiscard]] Bucket::Tariff tariff(Share share, Duration depth) const;
  void narrow(Instant now, Share share);
  void recall(Instant now, const Loan& loan, Area open, bool closes);
  void conclude(const Buckets::Pending& recall, Instant left_by);
  void date_cuts();
  void write_note(Instant now) const;
  [[nodiscard]] Instant unless_cutting(Instant now, Instant time) const {
    return cutting_ ? std::max(time, now + kWindow) : time;
  }
  [[nodiscard]] Duration debt(Instant now) const {
    return meter_.debt(now) + (is_lent() ? std::max(kDeepestBucket, loan_.bucket().depth()) : 0s);
  }

  // Returns from when what was cut is free; kLongAgo if nothing was, or if is_cutting().
  Instant resize(Instant now, const Ladder& ladder, Instant since);

  Meter meter_;
  Rate cap_;
  Price price_;
  Share slice_ = 0;
  Share also_kept_ = 0;
  LeaseState state_ = LeaseState::kAlone;  // The meter's share is what this state allows.

  Share owed_ = 0;
  Instant owed_until_ = kLongAgo;
  Instant owed_unseen_until_ = kLongAgo;  // For the part that the owner does not know to be in debt.
  bool cutting_ = false;
  bool cutting_unseen_ = false;

  // A raise that nobody granted, put off for a window because the end of a cut was not known.
  struct Postponed {
    Instant until = kNever;
    Instant earliest;
  } postponed_;

  Loan loan_;
  DebtNote* note_ = nullptr;
  Share small_share_ = 0;       // The most that outlasts a short lease.
  std::uint32_t payments_ = 0;  // In flights.
  std::uint32_t covers_ = 0;    // Of recalls that are not complete.
};

}  // namespace tidegate
