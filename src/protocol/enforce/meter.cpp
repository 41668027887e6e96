#include "enforce/meter.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"

namespace tidegate {
namespace {

// Spending this close together shares a log entry, at the later time. That bounds the log.
constexpr Duration kLogSlot = 500us;

// Ratios are fixed-point numbers, and scaling by one rounds up.
constexpr unsigned kRatioBits = 32;

[[nodiscard]] std::uint64_t ratio_of(Share numerator, Share denominator) {
  return ((static_cast<std::uint64_t>(numerator) << kRatioBits) + denominator - 1) / denominator;
}

[[nodiscard]] std::int64_t scale(std::int64_t value, std::uint64_t ratio) {
  return static_cast<std::int64_t>((static_cast<__int128>(value) * ratio + (1ULL << kRatioBits) - 1) >>
                                   kRatioBits);
}

[[nodiscard]] std::int64_t slot_of(Instant time) { return time.time_since_epoch() / kLogSlot; }

}  // namespace

void Meter::raise(Instant now, Share share, Instant since, Instant held_until) {
  check(share > share_, "a raise adds to the share");
  const Instant start = std::max({now, since, raised_at_});
  if (paid_until_ > start) {
    // The larger share pays the debt sooner, but only if it is held for that long. Otherwise it begins after
    // the debt, or losing it again would carry a part of the debt off unpaid.
    const Instant sooner = start + Duration{scale((paid_until_ - start).count(), ratio_of(share_, share))};
    if (sooner <= held_until) {
      paid_until_ = sooner;
    } else {
      since = paid_until_;
    }
  }
  forget_before(now - kWindow);  // A meter that is lent, or a pool that is never asked, reserves nothing.
  if (since > now - kWindow) raises_.push_back({since, share - share_});
  raised_at_ = std::max(raised_at_, since);
  share_ = share;
}

void Meter::hasten_raise(Instant planned, Instant since) {
  if (raised_at_ != planned || raises_.empty() || raises_.back().since != planned) return;
  since = std::min(since, planned);
  if (paid_until_ > planned) paid_until_ -= planned - since;
  raised_at_ = raises_.back().since = since;
}

void Meter::cut(Share share) {
  check(share >= 0 && share < share_, "a cut takes from the share");
  if (earlier_.empty()) {
    cuts_paid_until_ = kLongAgo;
    cuts_reserved_time_ = {};
  }
  cuts_paid_until_ = debt_start(cuts_paid_until_);
  cuts_reserved_time_ = std::max(cuts_reserved_time_, reserved_time());
  restate(share);
}

void Meter::restate(Share share) {
  const std::uint64_t ratio = ratio_of(share, share_);
  for (Earlier& earlier : earlier_) earlier.ratio = scale(static_cast<std::int64_t>(earlier.ratio), ratio);
  if (reserved_ > 0) earlier_.push_back({cuts_, std::exchange(reserved_, 0), ratio});
  ++cuts_;
  if (share == 0) {
    log_.clear();
    raises_.clear();
  }
  spent_ = 0;
  summed_ = {};
  for (std::uint32_t i = 0; i < log_.size(); ++i) {
    log_[i].cost = scale(log_[i].cost, ratio);
    spent_ += log_[i].cost;
  }
  for (Raise& raise : raises_) raise.amount = static_cast<Share>(scale(raise.amount, ratio));
  share_ = share;
}

void Meter::void_savings(Instant since) {
  raised_at_ = std::max(raised_at_, since);
  raises_.assign({{raised_at_, share_}});
  forget_before(since - 1ns);
}

std::optional<Instant> Meter::cuts_free_from() const {
  if (!earlier_.empty()) return std::nullopt;
  return cuts_paid_until_ + cuts_reserved_time_;
}

std::optional<Meter::Reservation> Meter::try_reserve(Instant now, Area cost, Instant latest_use,
                                                     Instant held_until) {
  forget_before(now - kWindow);
  if (cost <= 0 || cost > unspent(now)) return std::nullopt;
  const Instant use = std::max({now, latest_use, reserved() > 0 ? latest_use_ : kLongAgo});
  if (!can_repay(cost, use, held_until)) return std::nullopt;
  latest_use_ = use;
  reserved_ += cost;
  return Reservation{cost, cuts_};
}

bool Meter::can_repay(Area cost, Instant use, Instant held_until) const {
  const Duration time_left = std::clamp(held_until - debt_start(use), Duration::zero(), kWindow);
  return reserved() + cost <= area(share_, time_left);
}

void Meter::settle(Reservation reservation, Instant left_by, Duration margin) {
  if (reservation.cuts != cuts_) cuts_paid_until_ = std::max(cuts_paid_until_, left_by);
  const Area cost = close(reservation);
  if (cost == 0) return;
  paid_until_ = debt_start(left_by) + time_to_pay(cost);
  record(margin > 0s && is_burst(left_by, cost, margin) ? left_by + margin : left_by, cost);
}

void Meter::cancel(Reservation reservation) { close(reservation); }

Meter::Reservation Meter::cover(Area cost) {
  reserved_ += cost;
  return {cost, cuts_};
}

void Meter::uncover(Reservation reservation, Instant paid_by) {
  if (reservation.cuts != cuts_) cuts_paid_until_ = std::max(cuts_paid_until_, paid_by);
  close(reservation);
}

// The worst window starts at an entry of the log, or at either end.
Area Meter::savings(Instant now, Share spare) const {
  Area spent = 0;
  const auto left_if_from = [&](Instant start) {
    Area left = area(share_, now - start) + area(spare, start + kWindow - now) - spent;
    for (const Raise& raise : raises_)
      left -= area(raise.amount, std::clamp(raise.since, start, now) - start);
    return left;
  };
  for (std::uint32_t i = 0; i < log_.size(); i += kCacheLineBytes / sizeof(Spending))
    prefetch_object(log_[log_.size() - 1 - i].at);
  Area least = left_if_from(now);
  for (std::uint32_t i = log_.size(); i > 0 && log_[i - 1].at > now - kWindow; --i) {
    spent += log_[i - 1].cost;
    least = std::min(least, left_if_from(std::min(now, log_[i - 1].at)));
  }
  return std::min(least, left_if_from(now - kWindow));
}

bool Meter::guard_allows(Instant time, Area cost) const {
  const Area missing = cost - unspent(time);
  if (missing <= 0) return true;
  const auto has_left_window = [&](std::uint32_t place) { return log_[place].at <= time - kWindow; };
  auto& [entries, freed] = summed_;
  while (entries > 0 && !has_left_window(entries - 1)) freed -= log_[--entries].cost;
  while (freed < missing && entries < log_.size() && has_left_window(entries)) freed += log_[entries++].cost;
  return freed >= missing;
}

Instant Meter::guard_opens(Instant now, Area cost) const {
  if (cost > area(share_, kWindow)) return kNever;
  const Area missing = cost - unspent(now);
  if (missing <= 0) return now;

  // The window gains worth while recent raises slide into it, and loses spending as that slides out.
  Share growth = 0;
  for (const Raise& raise : raises_) growth += raise.since > now - kWindow ? raise.amount : 0;
  Area freed = 0;
  Instant step = now;
  for (std::uint32_t i = 0; i < log_.size(); ++i) {
    const Instant leaves = std::max(now, log_[i].at + kWindow);
    if (freed + area(growth, leaves - now) >= missing) break;
    step = leaves;
    freed += log_[i].cost;
    if (freed >= missing) return step;
  }
  return growth == 0 ? kNever : std::max(step, now + Duration{(missing - freed) / growth + 1});
}

bool Meter::at_rest(Instant now) const {
  return reserved_ == 0 && earlier_.empty() && debt_start(*cuts_free_from()) + kWindow < now;
}

void Meter::prefetch_guard() const {
  if (log_.empty()) return;
  for (const std::uint32_t place : {0U, 2U, std::max(1U, summed_.entries) - 1, summed_.entries + 1})
    prefetch_object(log_[place].at);
  if (!raises_.empty()) prefetch_object(raises_.front());
}

void Meter::prefetch_settle() const {
  if (log_.empty()) return;
  for (const std::uint32_t place : {std::max(2U, log_.size()) - 2, log_.size()})
    prefetch_object(log_[place].at);
}

Area Meter::reserved() const {
  Area sum = reserved_;
  for (const Earlier& earlier : earlier_) sum += scale(earlier.cost, earlier.ratio);
  return sum;
}

Area Meter::unspent(Instant time) const {
  const Instant start = time - kWindow;
  Area left = area(share_, kWindow) - spent_ - reserved();
  for (const Raise& raise : raises_) left -= area(raise.amount, std::clamp(raise.since, start, time) - start);
  return left;
}

Duration Meter::time_to_pay(Area cost) const {
  if (cost == 0) return {};
  check(share_ > 0, "only a share can be spent");
  return Duration{(cost + share_ - 1) / share_};
}

// Returns the part that is still this meter's to pay.
Area Meter::close(Reservation reservation) {
  if (reservation.cuts == cuts_) {
    reserved_ -= reservation.cost;
    check(reserved_ >= 0, "a reservation is closed once");
    return reservation.cost;
  }
  const auto earlier = std::ranges::find(earlier_, reservation.cuts, &Earlier::cuts);
  check(earlier != earlier_.end() && earlier->cost >= reservation.cost, "a reservation is closed once");
  const Area cost = scale(reservation.cost, earlier->ratio);
  earlier->cost -= reservation.cost;
  if (earlier->cost == 0) earlier_.erase(earlier);
  return cost;
}

// Whether the `span` up to `at` would hold half as much again as the share's worth.
bool Meter::is_burst(Instant at, Area cost, Duration span) const {
  for (std::uint32_t i = log_.size(); i > 0 && log_[i - 1].at > at - span; --i)
    cost += log_[i - 1].at <= at + kLogSlot ? log_[i - 1].cost : 0;
  return cost > area(share_, span * 3 / 2);
}

void Meter::record(Instant at, Area cost) {
  spent_ += cost;
  std::uint32_t place = log_.size();
  while (place > 0 && slot_of(log_[place - 1].at) > slot_of(at)) --place;
  if (place <= summed_.entries) summed_ = {};
  if (place > 0 && slot_of(log_[place - 1].at) == slot_of(at)) {
    log_[place - 1] = {std::max(log_[place - 1].at, at), log_[place - 1].cost + cost};
    return;
  }
  log_.push_back({at, cost});
  for (std::uint32_t i = log_.size() - 1; i > place; --i) std::swap(log_[i - 1], log_[i]);
}

void Meter::forget_before(Instant start) {
  while (!log_.empty() && log_.front().at <= start) {
    spent_ -= log_.front().cost;
    if (summed_.entries > 0) summed_ = {summed_.entries - 1, summed_.cost - log_.front().cost};
    log_.pop_front();
  }
  log_.trim();  // Otherwise every cap would keep the memory of its busiest second.
  if (raises_.empty()) return;
  const auto old =
      std::ranges::remove_if(raises_, [start](const Raise& raise) { return raise.since <= start; });
  raises_.erase(old.begin(), old.end());
}

}  // namespace tidegate
