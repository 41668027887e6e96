#include "police/meter.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace tidegate {
namespace {

// Spending this close together shares a log entry, which bounds the log.
constexpr std::int64_t kLogSlotNs = Duration{500us}.count();

[[nodiscard]] bool same_slot(Instant a, Instant b) {
  return a.time_since_epoch().count() / kLogSlotNs == b.time_since_epoch().count() / kLogSlotNs;
}

[[nodiscard]] std::int64_t scale_up(std::int64_t value, Share numerator, Share denominator) {
  return static_cast<std::int64_t>((static_cast<__int128>(value) * numerator + denominator - 1) /
                                   denominator);
}

}  // namespace

void Meter::raise(Instant now, Share share, Instant since, Instant held_until) {
  check(share > share_, "a raise adds to the share");
  const Instant start = std::max({now, since, raised_at_, spent_until_});
  if (paid_until_ > start) {
    // The larger share pays the debt sooner, but only if it is held for that long.
    const Instant sooner = start + Duration{scale_up((paid_until_ - start).count(), share_, share)};
    if (sooner <= held_until) paid_until_ = sooner;
  } else if (start > now) {
    paid_until_ = start;
  }
  if (since > now - kWindow) raises_.push_back({since, share - share_});
  raised_at_ = std::max(raised_at_, since);
  share_ = share;
}

void Meter::cut(Share share) {
  check(share >= 0 && share < share_, "a cut takes from the share");
  restate(share);
}

void Meter::restate(Share share) {
  spent_ = 0;
  if (share == 0) {
    log_.clear();
    raises_.clear();
  }
  for (std::uint32_t i = 0; i < log_.size(); ++i) {
    log_[i].cost = scale_up(log_[i].cost, share, share_);
    spent_ += log_[i].cost;
  }
  for (Raise& raise : raises_) raise.amount = static_cast<Share>(scale_up(raise.amount, share, share_));
  share_ = share;
}

Area Meter::unspent(Instant now) {
  forget_before(now - kWindow);
  return unspent_at(now);
}

Area Meter::unspent_at(Instant time) const {
  const Instant start = time - kWindow;
  Area left = area(share_, kWindow) - spent_;
  for (const Raise& raise : raises_) left -= area(raise.amount, std::clamp(raise.since, start, time) - start);
  for (std::uint32_t i = 0; i < log_.size() && log_[i].at <= start; ++i) left += log_[i].cost;
  return left;
}

Duration Meter::idle(Instant now, Instant busy_until) {
  constexpr Duration kHarmless = 12ms;
  if (share_ == 0 || now <= busy_until) return 0s;
  return std::min(now - busy_until, Duration{unspent(now) / share_} - kHarmless);
}

Area Meter::payable(Instant now, Instant deadline) const {
  return area(share_, std::clamp(deadline - std::max(now, paid_until_), Duration::zero(), kWindow));
}

Instant Meter::guard_opens(Instant now, Area cost) {
  if (cost > area(share_, kWindow)) return kNever;
  const Area missing = cost - unspent(now);
  if (missing <= 0) return now;

  // The window gains worth while recent raises slide into it, and loses spending as that slides out.
  Share growth = 0;
  for (const Raise& raise : raises_) growth += raise.amount;
  Area freed = 0;
  Instant step = now;
  for (std::uint32_t i = 0; i < log_.size(); ++i) {
    const Instant leaves = log_[i].at + kWindow;
    if (freed + area(growth, leaves - now) >= missing) break;
    step = leaves;
    freed += log_[i].cost;
    if (freed >= missing) return step;
  }
  return growth == 0 ? step : std::max(step, now + Duration{(missing - freed) / growth + 1});
}

void Meter::spend(Instant at, Area cost) {
  if (cost == 0) return;
  paid_until_ = std::max(paid_until_, at) + time_to_pay(cost);
  spend_again(at, cost);
}

void Meter::spend_again(Instant at, Area cost) {
  spent_until_ = std::max(spent_until_, at);
  spent_ += cost;
  if (!log_.empty() && same_slot(log_.back().at, at)) {
    log_.back() = {std::max(log_.back().at, at), log_.back().cost + cost};
    return;
  }
  log_.push_back({at, cost});
  for (std::uint32_t i = log_.size() - 1; i > 0 && log_[i - 1].at > at; --i) std::swap(log_[i - 1], log_[i]);
}

// The log does not say whose spending is whose. Moving the oldest leaves the rest on record no earlier than
// it happened.
void Meter::postpone(Instant from, Instant to, Area cost) {
  std::uint32_t first = log_.size();
  while (first > 0 && log_[first - 1].at >= from) --first;
  Area moved = 0;
  for (std::uint32_t i = first; i < log_.size() && log_[i].at < to; ++i) {
    const Area part = std::min(cost - moved, log_[i].cost);
    log_[i].cost -= part;
    moved += part;
  }
  if (moved > 0) {
    spent_ -= moved;
    spend_again(to, moved);
  }
  Area since = 0;
  for (std::uint32_t i = log_.size(); i > first; --i) {
    since += log_[i - 1].cost;
    if (since > 0) paid_until_ = std::max(paid_until_, log_[i - 1].at + time_to_pay(since));
  }
}

void Meter::forget_before(Instant start) {
  while (!log_.empty() && log_.front().at <= start) {
    spent_ -= log_.front().cost;
    log_.pop_front();
  }
  if (raises_.empty()) return;
  const auto old =
      std::ranges::remove_if(raises_, [start](const Raise& raise) { return raise.since <= start; });
  raises_.erase(old.begin(), old.end());
}

Duration Meter::time_to_pay(Area cost) const {
  check(share_ > 0, "only a share can be spent");
  return Duration{(cost + share_ - 1) / share_};
}

}  // namespace tidegate
