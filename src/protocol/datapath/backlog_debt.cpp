#include "datapath/backlog_debt.h"

#include <algorithm>

namespace tidegate {

// The backlogs of all threads together may be 0.25% of a second's cap, which fits in the promised 1%.
std::int64_t BacklogDebt::Account::free_backlog() const { return cap.even_share / 400; }

// A thread that stays under half of its even share, debt included, is spared, unless other threads make the
// cap busy.
bool BacklogDebt::Account::must_repay(std::uint32_t length) const {
  return owed > 0 && !cap.has_room &&
         (cap.is_busy || sent + owed + length > cap.even_share / (1s / kPeriod) / 2);
}

void BacklogDebt::advance(Instant now, bool is_delayed) {
  if (now >= period_end_) {
    start_period();
    period_end_ = now - kPeriod < period_end_ ? period_end_ + kPeriod : now + kPeriod;
  }
  is_delayed_ = is_delayed;
  was_delayed_ |= is_delayed;
}

void BacklogDebt::start_period() {
  has_debts_ = false;
  for (auto& [cap, account] : accounts_) {
    account.owed = was_delayed_ ? account.peak_backlog - account.free_backlog() : 0;
    account.peak_backlog = account.backlog;
    account.sent = 0;
    has_debts_ |= account.owed > 0;
  }
  absl::erase_if(accounts_,
                 [](const auto& entry) { return entry.second.backlog == 0 && entry.second.owed <= 0; });
  was_delayed_ = is_delayed_;
}

void BacklogDebt::add(const Caps& caps, std::uint32_t length) {
  for (const Cap& cap : caps) {
    Account& account = accounts_[cap.id];
    account.cap = cap;
    account.backlog += length;
    account.peak_backlog = std::max(account.peak_backlog, account.backlog);
  }
}

void BacklogDebt::remove(const Caps& caps, std::uint32_t length) {
  for (const Cap& cap : caps) accounts_[cap.id].backlog -= length;
}

bool BacklogDebt::admit(const Caps& caps, std::uint32_t length, bool is_stalled) {
  absl::InlinedVector<Account*, 4> accounts;
  for (const Cap& cap : caps) {
    const auto found = accounts_.find(cap.id);
    if (found == accounts_.end()) continue;
    found->second.cap.has_room = cap.has_room;
    accounts.push_back(&found->second);
  }
  const bool admitted = std::ranges::none_of(accounts, [&](const Account* account) {
    return account->must_repay(length) || (is_stalled && account->backlog > account->free_backlog());
  });
  for (Account* const account : accounts) {
    if (admitted) {
      account->sent += length;
    } else {
      account->owed -= length;
    }
  }
  return admitted;
}

}  // namespace tidegate
