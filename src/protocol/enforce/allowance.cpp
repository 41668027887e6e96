#include "enforce/allowance.h"

#include <algorithm>
#include <utility>

namespace tidegate {

Allowance::Allowance(Instant now, const Ladder& ladder, Rate cap, Share slice, Instant since)
    : cap_(cap), price_(cap), slice_(slice), state_(ladder.state(now)) {
  resize(now, ladder, since);
}

// A raise that nobody granted may be the very area that this server has just given up.
void Allowance::follow(Instant now, const Ladder& ladder) { replace(now, ladder, slice_, now); }

void Allowance::set_cap(Instant now, const Ladder& ladder, Rate cap) {
  const bool changed = std::exchange(cap_, cap) != cap;
  price_ = Price(cap);
  if (changed && is_lent()) narrow(now, meter_.share());
  // What was sent alone was a rate, and is that much more of a cap that was cut long ago.
  if (state_ == LeaseState::kAlone && meter_.share() > 0)
    meter_.restate(std::max(meter_.share(), ladder.usable(state_, slice_, cap)));
  follow(now, ladder);
}

Instant Allowance::grant(Instant now, const Ladder& ladder, Share slice, Instant since) {
  if (ladder.state(now) != state_) follow(now, ladder);
  slice_ = slice;
  postponed_ = {};
  // The meter of a headless server does not follow its slice, so it cannot say when a part was last used.
  if (state_ == LeaseState::kHeadless) return unless_cutting(now, std::max(now + debt(now), owed_until_));
  // Without a lease or vouches there is room for one even share, and none for a second that is still in debt.
  if (owed_until_ > ladder.end_of(LeaseState::kLapsed)) since = std::max(since, owed_until_);
  // A new owner withholds only so much for a silent server once its short lease is over, debts included.
  const Share kept = std::min(slice, ladder.grace_share);
  const bool is_too_much = kept + owed(now) > ladder.grace_share + most_owed_beside(ladder.grace_share);
  if (is_too_much && kept > meter_.share() && owed_until_ > ladder.end_of(LeaseState::kLeased))
    since = std::max(since, owed_until_);
  const Instant free_from = resize(now, ladder, unless_cutting(now, std::max(since, owed_unseen_until_)));
  return unless_cutting(now, std::max(free_from, owed_unseen_until_));
}

void Allowance::replace(Instant now, const Ladder& ladder, Share slice, Instant since) {
  const Share lost = std::exchange(slice_, slice) - slice;
  state_ = ladder.state(now);
  // A debt from before a headless spell may outlast it, and is then still the old slice's to pay.
  if (const Instant paid = now + debt(now);
      state_ == LeaseState::kHeadless && lost > 0 && paid > ladder.headless_until) {
    owed_ = std::min(kWholeCap, owed(now) + lost);
    owed_until_ = std::max(owed_until_, paid);
  }
  const Share before = meter_.share();
  since = std::max(since, owed_until_);
  if (cutting_ && usable(ladder) > before)
    postponed_ = {now + kWindow, std::max({now + debt(now), since, meter_.raised_at()})};
  const Instant free_from = resize(now, ladder, unless_cutting(now, since));
  owed_unseen_until_ = std::max(owed_unseen_until_, free_from);
  cutting_unseen_ |= cutting_ && meter_.share() < before;
}

bool Allowance::lasts_to_pay(Instant now, const Ladder& ladder, std::uint32_t length) const {
  return meter_.can_repay(price_.of(length), now, ladder.held_until(state_, meter_.share()));
}

Instant Allowance::resize(Instant now, const Ladder& ladder, Instant since) {
  const Share share = usable(ladder);
  const Share was_small = std::exchange(small_share_, ladder.grace_share);
  if (is_lent() && (loan_.share > small_share_) != (loan_.share > was_small)) narrow(now, loan_.share);
  // The meter pays a debt sooner with a larger share. A bucket would keep all of that waiting for as long.
  if (share > meter_.share() && is_lent_slowly()) take_back(now);
  if (share > meter_.share()) meter_.raise(now, share, since, ladder.held_until(state_, share));
  if (share >= meter_.share()) {
    write_note(now);
    widen(now);
    return kLongAgo;
  }
  owed_ = std::min(kWholeCap, owed(now) + meter_.share() - share);
  Buckets* const buckets = loan_.buckets;
  if (is_lent()) narrow(now, share);
  meter_.cut(share);
  cutting_ = true;
  if (buckets != nullptr) buckets->conclude(now);
  date_cuts();
  write_note(now);
  return cutting_ ? kLongAgo : *meter_.cuts_free_from();
}

// The meter cannot yet say when a part that is being cut is free, so nothing in the note falls until it can.
void Allowance::write_note(Instant now) const {
  if (note_ == nullptr) return;
  const auto write = [this]<typename Value>(std::atomic<Value>& field, Value value) {
    field.store(cutting_ ? std::max(value, field.load()) : value, std::memory_order_release);
  };
  if (is_lent()) write(note_->is_lent, true);
  write(note_->share, std::min(kWholeCap, meter_.share() + owed(now)));
  write(note_->paid_by, std::max({meter_.paid_until(), meter_.raised_at(), owed_until_}));
  write(note_->open, meter_.reserved_time());
  write(note_->is_lent, is_lent());
}

void Allowance::date_cuts() {
  const std::optional<Instant> free_from = cutting_ ? meter_.cuts_free_from() : std::nullopt;
  if (!free_from) return;
  cutting_ = false;
  owed_until_ = std::max(owed_until_, *free_from);
  const Postponed raise = std::exchange(postponed_, {});
  meter_.hasten_raise(raise.until, std::max(raise.earliest, owed_until_));
  if (std::exchange(cutting_unseen_, false)) owed_unseen_until_ = std::max(owed_unseen_until_, *free_from);
}

}  // namespace tidegate
