#include "allocate/loans.h"

#include "base/prefetch.h"

namespace tidegate {

void Loans::open(AskKey key, std::uint32_t bytes, std::span<const Part> parts, Instant expires_at) {
  open_.emplace(key, removed_ + entries_.size());
  auto count = static_cast<std::uint32_t>(parts.size());
  for (const Part& part : parts) entries_.push_back({part, key, expires_at, bytes, std::exchange(count, 0)});
}

void Loans::take(Instant now, std::uint32_t session, std::span<const Receipt> receipts, Instant used_by) {
  const auto ledger_at = [&](std::uint32_t place) -> Ledger& {
    return entries_[place].part.account->ledger();
  };
  closing_.clear();
  for (const Receipt& receipt : receipts) {
    const auto loan = open_.find({session, receipt.ask});
    if (loan == open_.end()) continue;
    const std::uint32_t place = loan->second - removed_;
    open_.erase(loan);
    closing_.emplace_back(place, receipt.used);
    prefetch_object(entries_[place]);
  }
  for (const auto& [place, used] : closing_) prefetch_object(ledger_at(place));
  for (const auto& [place, used] : closing_) ledger_at(place).pool().prefetch_settle();
  for (const auto& [place, used] : closing_) close(now, place, used, used_by);
}

void Loans::tick(Instant now) {
  for (; !entries_.empty(); entries_.pop_front(), ++removed_) {
    const Entry& first = entries_.front();
    if (first.open_parts == 0) continue;
    if (now < first.expires_at) return;
    open_.erase(first.key);
    close(now, 0, true, now);
  }
}

void Loans::close(Instant now, std::uint32_t place, bool used, Instant used_by) {
  const std::uint32_t parts = std::exchange(entries_[place].open_parts, 0);
  for (std::uint32_t i = 0; i < parts; ++i) {
    const auto [account, reservation] = entries_[place + i].part;
    if (used) {
      account->ledger().settle(now, reservation, used_by);
    } else {
      account->ledger().cancel(now, reservation);
      account->pool().refund(entries_[place].bytes);
    }
  }
}

}  // namespace tidegate
