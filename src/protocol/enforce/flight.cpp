#include "enforce/flight.h"

#include <algorithm>

namespace tidegate {

bool Flight::try_spend(Instant now, const Ladder& ladder, std::span<Allowance* const> caps,
                       std::span<Token* const> tokens, std::uint32_t length) {
  const LeaseState state = ladder.state(now);
  unsigned paid = 0;
  for (const Token* const token : tokens) {
    if (!allows_tokens(state) || now >= token->until || token->bytes < length) return false;
    paid |= token->pays;
  }
  const std::size_t before = payments_.size();
  for (std::size_t i = 0; i < caps.size(); ++i) {
    if ((paid >> i & 1U) != 0) continue;
    Allowance& cap = *caps[i];
    const Instant held_until = ladder.held_until(state, cap.meter_.share());
    const std::optional<Allowance::Payment> payment =
        cap.state_ == state ? cap.try_pay(now, length, held_until) : std::nullopt;
    if (!payment) {
      for (; payments_.size() > before; payments_.pop_back())
        payments_.back().payer->cancel(payments_.back().payment);
      return false;
    }
    payments_.push_back({&cap, *payment, held_until});
  }
  for (Token* const token : tokens) {
    token->bytes -= length;
    tokens_until_ = std::min(tokens_until_, token->until);
    last_token_until_ = std::max(last_token_until_, token->until);
  }
  return true;
}

Instant Flight::last_deadline() const {
  return empty() || !payments_.empty() ? slices_deadline() : last_token_until_;
}

Instant Flight::slices_deadline() const {
  Instant deadline = kNever;
  for (const Payment& payment : payments_) {
    const Duration margin = payment.payment.margin;
    deadline = std::min(deadline, margin > 0s ? payment.held_until - margin
                                              : payment.held_until - payment.payer->meter_.reserved_time());
  }
  return deadline;
}

void Flight::land(Instant time) {
  for (const Payment& payment : payments_) payment.payer->settle(payment.payment, time);
  payments_.clear();
  tokens_until_ = kNever;
  last_token_until_ = kLongAgo;
}

}  // namespace tidegate
