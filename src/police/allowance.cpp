#include "police/allowance.h"

#include <algorithm>

namespace tidegate {
namespace {

// No debt is longer, even where the share is held for good.
constexpr Duration kLongestDebt = 800ms;

// The slices that a server holds as its pledge ends are about to be cut, and a long debt would keep them from
// others.
constexpr Duration kReturnTime = 400ms;
constexpr Duration kReturningDebt = 100ms;

constexpr Duration kEvenShareDepth = 40ms;
constexpr Duration kUnpacedDepth = 150ms;
constexpr Duration kHorizonRetry = 5ms;

constexpr std::uint32_t kFullPacket = 1500;

}  // namespace

double Allowance::bytes_per_second() const { return tidegate::bytes_per_second(share(), cap_); }

Holding Allowance::holding(Instant now) const {
  Holding holding{.terms = terms_};
  if (owed_until_ > now) {
    holding.owed = owed_;
    holding.owed_until = owed_until_;
  }
  if (tokens_paid_at_ > now) {
    holding.owed = kWholeCap;
    holding.owed_until = std::max(holding.owed_until, tokens_paid_at_);
  }
  return holding;
}

void Allowance::set_cap(Instant now, const Stance& stance, Rate cap) {
  cap_ = cap;
  area_per_byte_ = cap.bits_per_second == 0 ? 0 : area_per_byte(cap);
  // What was sent alone was a rate, and is that much more of a cap that was cut long ago.
  if (stance.rung == Rung::kAlone && share() > 0)
    meter_.restate(
        std::max(share(), stance.tenure.usable(stance.rung, terms_.slice + terms_.overdraft, cap)));
  refresh(now, stance);
}

void Allowance::set_terms(Instant now, const Stance& stance, const Terms& terms, Instant since) {
  // A granted raise on the top rung comes out of the owner's pool, or is an overdraft. Any other may be the
  // very area that this server has just given up, and then must wait for that to be free.
  const bool from_pool = stance.rung == Rung::kFull && terms.regime != Regime::kQuiet &&
                         terms.slice + terms.overdraft > terms_.slice + terms_.overdraft;
  terms_ = terms;
  if (now >= terms_.overdraft_until) terms_.overdraft = 0;
  const Share share = stance.tenure.usable(stance.rung, terms_.slice + terms_.overdraft, cap_);
  if (share > meter_.share()) {
    meter_.raise(now, share, from_pool ? since : std::max(since, owed_until_),
                 stance.tenure.held_until(stance.rung, share));
  } else if (share < meter_.share()) {
    owed_ = std::min(kWholeCap, (owed_until_ > now ? owed_ : 0) + meter_.share() - share);
    meter_.cut(share);
    owed_until_ = std::max(owed_until_, meter_.free_from());
  }
}

void Allowance::add_tokens(Instant now, const Tokens& tokens) {
  tokens_.insert(std::ranges::upper_bound(tokens_, tokens.until, {}, &Lot::until),
                 {now + tokens.wait, tokens.until, tokens.bytes, tokens.refused_through, now + tokens.debt});
}

Instant Allowance::tokens_change_at(Instant now) const {
  Instant next = kNever;
  for (const Lot& lot : tokens_) next = std::min(next, now < lot.from ? lot.from : lot.until);
  return next;
}

Instant Allowance::expire_tokens(Instant now) {
  const auto live = std::ranges::upper_bound(tokens_, now, {}, &Lot::until);
  const Instant last = live == tokens_.begin() ? kLongAgo : std::prev(live)->until;
  tokens_.erase(tokens_.begin(), live);
  return last;
}

Instant Allowance::ready_at(Instant now, const Stance& stance, std::uint32_t length, bool paced) {
  if (terms_.overdraft > 0 && now >= terms_.overdraft_until) refresh(now, stance);
  if (has_tokens(now, stance, length)) return now;
  if (share() == 0 || area_per_byte_ == 0) return kNever;
  const Instant turn = meter_.paid_until() - (paced ? depth(stance, length) : kUnpacedDepth);
  if (turn > now) return turn;
  const Area cost = length * area_per_byte_;
  const Instant end = horizon(now, stance);
  if (meter_.payable(now, end) < cost) {
    // Renewals keep the horizon about as far off as it is now.
    const Duration payment = time_for(length);
    if (payment > kLongestDebt) return kNever;
    return std::max(now + kHorizonRetry, std::max(now, meter_.paid_until()) + payment - (end - now));
  }
  return meter_.guard_opens(now, cost);
}

Instant Allowance::pay(Instant now, const Stance& stance, std::uint32_t length) {
  if (!has_tokens(now, stance, length)) {
    meter_.spend(now, length * area_per_byte_);
    return kNever;
  }
  Instant until = kNever;
  for (Lot& lot : tokens_) {
    if (now < lot.from || lot.until <= now || length == 0) continue;
    const std::uint32_t part = std::min(length, lot.bytes);
    lot.bytes -= part;
    length -= part;
    until = std::min(until, lot.until);
    note_tokens_used(lot.paid_at);
  }
  std::erase_if(tokens_, [](const Lot& lot) { return lot.bytes == 0; });
  return until;
}

std::uint32_t Allowance::advance(Instant now, const Stance& stance, Instant until, Duration span) {
  if (area_per_byte_ == 0 || until > stance.tenure.end_of(stance.rung)) return 0;
  if (terms_.overdraft > 0 && until > terms_.overdraft_until) return 0;
  // The debt may start as late as `until`.
  const Instant deadline = std::min(now + depth(stance, 0), horizon(now, stance) - (until - now));
  const Area room = std::min({area(share(), span), meter_.payable(now, deadline), meter_.unspent(now)});
  return static_cast<std::uint32_t>(std::clamp<Area>(room / area_per_byte_, 0, 1 << 30));
}

Duration Allowance::time_for(double bytes) const {
  const double rate = bytes_per_second();
  return bytes >= rate * 60 ? 60s : from_seconds(bytes / rate);
}

bool Allowance::strained(Instant now, const Stance& stance, std::uint32_t length) const {
  const Duration room = std::min(depth(stance, length), horizon(now, stance) - now);
  return meter_.paid_until() > now + room / 2;
}

bool Allowance::at_rest(Instant now) const {
  return std::max({meter_.free_from(), owed_until_, tokens_paid_at_}) + kWindow < now;
}

bool Allowance::has_tokens(Instant now, const Stance& stance, std::uint32_t length) const {
  std::uint64_t bytes = 0;
  for (const Lot& lot : tokens_) bytes += lot.from <= now && now < lot.until ? lot.bytes : 0;
  return bytes >= length && stance.rung == Rung::kFull;
}

// How far ahead of its slice a server may run. When the cap is full the guard turns any lead into a hole one
// second later, so the lead stays small there.
Duration Allowance::depth(const Stance& stance, std::uint32_t length) const {
  const double packet = std::max(length, kFullPacket);
  if (stance.rung == Rung::kHeadless || stance.rung == Rung::kUnvouched)
    return std::min(kEvenShareDepth, 5ms + time_for(8 * packet));
  switch (stance.rung == Rung::kFull ? terms_.regime : Regime::kTight) {
    case Regime::kQuiet:
    case Regime::kRoomy:
      return 20ms + time_for(static_cast<double>(cap_.bits_per_second) / 8 * 0.02);
    case Regime::kTight:
      return 5ms + time_for(std::max<double>(packet, 24 * kFullPacket));
    case Regime::kFull:
    case Regime::kOver:
      break;
  }
  return 4ms + time_for(2 * packet);
}

Instant Allowance::horizon(Instant now, const Stance& stance) const {
  const bool returning = now < stance.tenure.pledged_until + kReturnTime && stance.rung > Rung::kHeadless;
  const Duration longest = returning ? kReturningDebt : kLongestDebt;
  return std::min(now + longest, stance.tenure.held_until(stance.rung, share()));
}

}  // namespace tidegate
