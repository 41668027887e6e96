#include "datapath/backlog_debt.h"

#include <algorithm>

namespace tidegate {
namespace {

// A backlog of this much of a cap's traffic may leave on top of a full second.
constexpr Duration kLongestBacklog = 7ms;

}  // namespace

// The backlogs of all threads together may be 0.25% of a second's cap, which fits in the promised 1%.
std::int64_t BacklogDebt::Account::free_backlog() const { return even_share / 400; }

// A thread that stays under half of its even share, debt included, is spared: its group is most likely far
// below its cap.
bool BacklogDebt::Account::must_repay(std::uint32_t length) const {
  return owed > 0 && sent + owed + length > even_share / (1s / kPeriod) / 2;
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
    account.even_share = cap.even_share;
    account.backlog += length;
    account.peak_backlog = std::max(account.peak_backlog, account.backlog);
  }
}

void BacklogDebt::remove(const Caps& caps, std::uint32_t length) {
  for (const Cap& cap : caps) accounts_[cap.id].backlog -= length;
}

bool BacklogDebt::admit(const Caps& caps, std::uint32_t length, bool is_stalled) {
  absl::InlinedVector<Account*, 4> accounts;
  bool admitted = true;
  for (const Cap& cap : caps) {
    const auto found = accounts_.find(cap.id);
    if (found == accounts_.end()) continue;
    const Account& account = *accounts.emplace_back(&found->second);
    const bool is_full = (is_stalled && account.backlog > account.free_backlog()) ||
                         (is_delayed_ && account.backlog > cap.whole / (1s / kLongestBacklog));
    admitted &= !is_full && !account.must_repay(length);
  }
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
