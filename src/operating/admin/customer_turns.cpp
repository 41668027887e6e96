#include "admin/customer_turns.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidegate::admin {
namespace {

// A call costs twice the time that it ran, and at least this. A customer may run so far into debt.
constexpr Duration kLeastCost = 40ms;
constexpr Duration kMostDebt = 10s;

}  // namespace

absl::Status CustomerTurns::enter(Instant now, Call call, Start start) {
  if (now >= next_sweep_) {
    next_sweep_ = now + kMostDebt;
    std::erase_if(accounts_, [now](const auto& entry) {
      return entry.second.open == 0 && entry.second.paid_until <= now;
    });
  }
  Account& account = accounts_[call.customer];
  if (account.open == kMostOpen)
    return absl::ResourceExhaustedError(
        fmt::format("a group's tokens may have {} calls open at once", kMostOpen));
  if (account.paid_until > now + kMostDebt)
    return absl::ResourceExhaustedError(
        "this group's tokens have made too many calls; try again in a second");
  if (call.only_waits && waiting_ >= most_waiting_)
    return absl::ResourceExhaustedError("too many readers wait for events; ask without wait");
  ++account.open;
  waiting_ += call.only_waits ? 1 : 0;
  account.paid_until = std::max(account.paid_until, now) + kLeastCost;
  queue_.emplace_back(call, std::move(start));
  return absl::OkStatus();
}

void CustomerTurns::leave(Instant now, Call call) {
  Account& account = accounts_.at(call.customer);
  --account.open;
  --(call.only_waits ? waiting_ : running_);
  if (call.only_waits) return;
  const Duration cost = 2 * (now - std::exchange(account.running_since, kNever));
  if (cost > kLeastCost) account.paid_until += cost - kLeastCost;
}

std::vector<CustomerTurns::Start> CustomerTurns::take_due(Instant now) {
  std::vector<Start> due;
  for (auto next = queue_.begin(); next != queue_.end();) {
    auto& [call, start] = *next;
    Account& account = accounts_.at(call.customer);
    if (!call.only_waits) {
      if (running_ == kMostRunning || account.running_since != kNever) {
        ++next;
        continue;
      }
      ++running_;
      account.running_since = now;
    }
    due.push_back(std::move(start));
    next = queue_.erase(next);
  }
  return due;
}

}  // namespace tidegate::admin
