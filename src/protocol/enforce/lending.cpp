// How an Allowance lends its share to a Bucket, and takes it back.
//
// A bucket of depth D drains at W / (W + D) of the share, so no window W passes the share's area. Think of
// the share as thin layers that all see the same bucket. A layer that is cut is free once the backlog has
// drained, and a layer that is added must start with no room. The meter rests meanwhile. It only holds
// *covers*: reservations that keep a cut unconfirmed while a worker may still send on the old terms.
#include "base/check.h"
#include "enforce/allowance.h"

namespace tidegate {

Bucket::Tariff Allowance::tariff(Share share, Duration depth) const {
  using Wide = unsigned __int128;
  const Wide cost = (Wide(price_.of(1)) << Bucket::kPriceBits) * (kWindow + depth).count();
  // At the limit, a byte costs a second and nothing can be drawn.
  const auto price = static_cast<std::uint64_t>(std::min(cost / area(share, kWindow), Wide{1} << 62U));
  return {(price | 1U) + (share > small_share_ ? 2 : 1)};
}

bool Allowance::try_lend(Instant now, Buckets& buckets, CapId cap, Duration depth, Duration least_room) {
  check(depth <= kDeepestSlowBucket && !is_lent(), "a share is lent once, to a bucket that drains in time");
  const Share share = meter_.share();
  if (share == 0 || covers_ > 0 || meter_.raised_at() > now) return false;
  const auto spare = static_cast<Share>(area(share, depth) / (kWindow + depth).count());
  const Area savings = meter_.savings(now, spare);
  // A debt is counted against the rate rounded down, and savings against the whole share.
  const Duration room{savings < 0 ? savings / std::max(1, share - spare - 1) - 1 : savings / share};
  if (room < least_room) return false;

  // Packets that the meter has paid for take room until they have left.
  const Duration inherited = meter_.reserved_time() * (kWindow + depth).count() / kWindow.count();
  if (inherited > kDeepestBucket) return false;
  loan_ = {.buckets = &buckets,
           .cap = cap,
           .share = share,
           .inherited = payments_ == 0 ? 0ns : inherited + 1ns,
           .inherited_payments = payments_};
  write_note(now);
  loan_.generation =
      buckets[cap].open(tariff(share, depth), depth, now + depth - std::min(room, depth), loan_.inherited);
  return true;
}

bool Allowance::is_too_long(std::uint32_t length) const {
  return is_lent() && !is_lent_slowly() && loan_.bucket().tariff().cost_of(length) > loan_.bucket().depth();
}

void Allowance::take_back(Instant now) {
  const Duration open = loan_.bucket().close();
  // A slow bucket's debt becomes the meter's, so that a raise shortens it.
  const Duration debt = is_lent_slowly() ? loan_.bucket().debt(now) : 0s;
  meter_.void_savings(std::max(loan_.bucket().paid_until() - debt, meter_.paid_until()));
  if (debt > 0s) meter_.settle(meter_.cover(area(loan_.share, debt)), now);
  postponed_.earliest = std::max(postponed_.earliest, loan_.bucket().paid_until());
  const Loan loan = std::exchange(loan_, {});
  if (open > 0ns) recall(now, loan, area(loan.share, open), true);
  write_note(now);
}

void Allowance::widen(Instant now) {
  if (!is_lent() || loan_.share == meter_.share() || meter_.raised_at() > now) return;
  Bucket& bucket = loan_.bucket();
  const Duration room = std::max(bucket.depth() - bucket.debt(now), 0ns);
  bucket.charge(now, room - room * loan_.share / meter_.share());
  loan_.share = meter_.share();
  bucket.set_tariff(tariff(loan_.share, bucket.depth()));
}

void Allowance::narrow(Instant now, Share share) {
  if (share == 0 || price_.is_void()) return take_back(now);
  loan_.share = std::min(loan_.share, share);
  loan_.bucket().set_tariff(tariff(loan_.share, loan_.bucket().depth()));
  recall(now, loan_, 0, false);
}

void Allowance::recall(Instant now, const Loan& loan, Area open, bool closes) {
  Buckets& buckets = *loan.buckets;
  buckets.recall(loan.cap);
  buckets.pending_.push_back({buckets.recalls_.load(), this, meter_.cover(open + 1), loan.generation, closes,
                              std::max(kDeepestBucket, loan.bucket().depth())});
  ++covers_;
  if (closes) buckets.conclude(now);
}

void Allowance::conclude(const Buckets::Pending& recall, Instant left_by) {
  --covers_;
  if (recall.closes) {
    meter_.settle(recall.cover, left_by);
  } else {
    const bool same_bucket = loan_.generation == recall.generation;
    meter_.uncover(recall.cover,
                   left_by + (same_bucket ? loan_.bucket().backlog(left_by) : recall.longest_backlog));
  }
  date_cuts();
  write_note(left_by);
}

std::optional<Allowance::Payment> Allowance::try_pay(Instant now, std::uint32_t length, Instant held_until) {
  if (is_lent_slowly() && loan_.bucket().tariff().cost_of(length) > loan_.bucket().depth()) take_back(now);
  Payment payment{.generation = loan_.generation};
  if (is_lent()) {
    Bucket& bucket = loan_.bucket();
    payment.cost = bucket.tariff().cost_of(length);
    const Duration limit = longest_backlog(now + kShortestBatch, held_until - kDeepestBucket);
    if (now + kDeepestBucket >= held_until || !bucket.try_draw(loan_.generation, now, payment.cost, limit))
      return std::nullopt;
    payment.margin = std::max(kDeepestBucket, bucket.unsettled());
    payment.reservation = meter_.cover(price_.of(length));
  } else {
    const std::optional<Meter::Reservation> reservation =
        meter_.try_reserve(now, price_.of(length), now, held_until);
    if (!reservation) return std::nullopt;
    payment.reservation = *reservation;
  }
  ++payments_;
  write_note(now);
  return payment;
}

void Allowance::cancel(const Payment& payment) {
  --payments_;
  meter_.cancel(payment.reservation);
  if (is_lent()) loan_.bucket().cancel(payment.generation, payment.cost);
}

void Allowance::settle(const Payment& payment, Instant left_by) {
  --payments_;
  if (!is_lent()) {
    meter_.settle(payment.reservation, left_by, kBurstMargin);
  } else {
    Bucket& bucket = loan_.bucket();
    if (payment.generation == loan_.generation) {
      bucket.settle(loan_.generation, payment.cost, left_by);
    } else if (--loan_.inherited_payments == 0) {
      bucket.settle(loan_.generation, loan_.inherited, left_by);
    }
    meter_.uncover(payment.reservation, left_by + bucket.backlog(left_by));
  }
  date_cuts();
  write_note(left_by);
}

}  // namespace tidegate
