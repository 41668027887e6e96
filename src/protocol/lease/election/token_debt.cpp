#include "lease/election/token_debt.h"

#include <algorithm>

#include "lease/stamper.h"

namespace tidegate::lease {
namespace {

// Within this time, a token that was lent under an older limit or an older ballot is used and paid for.
constexpr Duration kPeriod = at_least(kLeaseLength + kLongestTokenDebt);

}  // namespace

void DeclaredDebt::note(Ballot ballot, std::uint64_t stamp, Duration declared) {
  if (declared == 0s) return;
  declared = std::min(declared, kLongestTokenDebt);
  const bool is_newest = ballot != ballot_ || Stamper::is_later(stamp, stamp_);
  declared_ = is_newest ? declared : std::max(declared_, declared);
  if (!is_newest) return;
  ballot_ = ballot;
  stamp_ = stamp;
}

void DebtDeclarer::set_quorum(const Quorum& quorum) {
  seats_ = quorum.reseat(quorum_, seats_);
  quorum_ = quorum;
}

void DebtDeclarer::hear(std::size_t seat, Instant asked, Duration declared) {
  if (asked > lowered_at_) seats_[seat] = {true, std::max(seats_[seat].declared, declared)};
}

Duration DebtDeclarer::take_office(Instant now) {
  const auto remembered = [&](std::size_t seat) {
    return seats_[seat].has_answered ? Instant{seats_[seat].declared} : kNever;
  };
  const Duration inherited = std::min(quorum_.earliest(remembered).time_since_epoch(), kLongestTokenDebt);
  // This owner may die while the earlier owners' debts still stand, so its declaration must cover them.
  wanted_ = {kShortestTokenDebt, inherited, 0s};
  start_period(now);
  return inherited;
}

bool DebtDeclarer::need(Duration debt) {
  if (period_ends_ == kNever) return false;
  const Duration before = declared();
  // With half as much again, a debt that grows slowly never waits for the replicas.
  wanted_[0] = std::clamp(debt * 3 / 2, wanted_[0], kLongestTokenDebt);
  return declared() > before;
}

void DebtDeclarer::tick(Instant now) {
  if (now < period_ends_) return;
  wanted_ = {kShortestTokenDebt, wanted_[0], wanted_[1]};
  start_period(now);
}

void DebtDeclarer::start_period(Instant now) {
  period_ends_ = now + kPeriod;
  lowered_at_ = now;
  for (Seat& seat : seats_) seat.declared = std::min(seat.declared, declared());
}

Duration DebtDeclarer::limit() const {
  const Instant agreed = quorum_.latest([&](std::size_t seat) { return Instant{seats_[seat].declared}; });
  return std::min(agreed.time_since_epoch(), std::max(wanted_[0], wanted_[1]));
}

}  // namespace tidegate::lease
