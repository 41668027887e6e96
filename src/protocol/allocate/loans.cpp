#include "allocate/loans.h"

#include "base/prefetch.h"

namespace tidegate {

void Loans::open(AskKey key, std::uint32_t bytes, std::span<const Part> parts, Instant expires_at) {
  open_.emplace(key, removed_ + entries_.size());
  auto count = static_cast<std::uint32_t>(parts.size());
  for (const Part& part : parts) entries_.push_back({part, key, expires_at, bytes, std::exchange(count, 0)});
}

void Loans::take(Instant now, std::uint32_t session, std::span<const Receipt> receipts, Instant used_by) {
  for (const Receipt& receipt : receipts) {
    if (const auto loan = open_.extract({session, receipt.ask}))
      close(now, loan.mapped() - removed_, receipt, used_by);
  }
}

void Loans::prefetch(int step, AskKey key) const {
  if (step == 0) return open_.prefetch(key);
  const auto loan = open_.find(key);
  if (loan == open_.end()) return;
  const Entry& entry = entries_[loan->second - removed_];
  if (step == 1) prefetch_object(entry);
  if (step == 2) prefetch_object(entry.part.account->ledger());
  if (step == 3) entry.part.account->ledger().pool().prefetch_settle();
}

void Loans::tick(Instant now) {
  for (; !entries_.empty(); entries_.pop_front(), ++removed_) {
    const Entry& first = entries_.front();
    if (first.open_parts == 0) continue;
    if (now < first.expires_at) return;
    open_.erase(first.key);
    close(now, 0, {.used = true}, now);
  }
}

void Loans::close(Instant now, std::uint32_t place, const Receipt& receipt, Instant used_by) {
  const std::uint32_t parts = std::exchange(entries_[place].open_parts, 0);
  const std::uint32_t bytes = entries_[place].bytes;
  const std::uint32_t left = receipt.used ? std::min(receipt.left, bytes - 1) : bytes;
  for (std::uint32_t i = 0; i < parts; ++i) {
    auto [account, reservation] = entries_[place + i].part;
    if (left > 0) {
      // It rounds down, so that what was used is never charged short.
      const auto unused = static_cast<Area>(static_cast<__int128>(reservation.cost) * left / bytes);
      reservation.cost -= unused;
      account->ledger().cancel(now, {unused, reservation.cuts});
      account->pool().refund(left);
    }
    if (receipt.used) account->ledger().settle(now, reservation, used_by);
  }
}

}  // namespace tidegate
