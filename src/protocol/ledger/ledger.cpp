#include "ledger/ledger.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"

namespace tidegate {
namespace {

// Releases this close together are booked as one, at the later time. That bounds the list.
constexpr Duration kReleaseSlot = 1ms;

[[nodiscard]] std::int64_t slot_of(Instant time) { return time.time_since_epoch() / kReleaseSlot; }

}  // namespace

std::optional<Grant> Ledger::propose(Instant now, ServerIndex server, Share slice) {
  const Share before = granted(server);
  if (slice > before && outline_ && !call_for_record(outline_->allows_holder(server))) return std::nullopt;
  if (slice > before) slice = before + std::min(slice - before, free(now));
  if (slice < 0 || slice == before || charged(server) != before) return std::nullopt;
  Entry& entry = list(server);
  if (slice > before) {
    const Instant since = take(now, slice - before);
    entry = {server, slice, slice, std::max(entry.since, since)};
    return Grant(server, slice, since, false, false);
  }
  entry.granted = slice;
  return Grant(server, slice, now, true, false);
}

std::optional<Grant> Ledger::propose_default(Instant now, ServerIndex server) {
  const Entry* const entry = find(server);
  const Share slice = terms_.default_slice;
  // A default slice is taken to have been held for a whole window.
  if (entry == nullptr || entry->granted != slice || entry->charged != slice || entry->since + kWindow > now)
    return std::nullopt;
  entries_.erase(entries_.begin() + (entry - entries_.data()));
  return Grant(server, slice, now - kWindow, false, true);
}

void Ledger::propose_pool(Instant now, Share share, Share overdraft, Mode mode) {
  follow_pool(now);
  share = std::max(0, share);
  if (const Share more = std::min(share - pool_share_, free(now)); more > 0 && now >= terms_.vouched_since) {
    pool_share_ += more;
    pool_.raise(now, pool_share_ + overdraft_, std::max(take(now, more), terms_.vouched_since), kNever);
  } else if (share < pool_share_ && pool_cut_ == 0) {
    pool_cut_ = std::exchange(pool_share_, share) - share;
    pool_.cut(pool_share_ + overdraft_);
  }
  if (mode != Mode::kLoose) overdraft = 0;
  if (overdraft > 0 && now >= std::max(terms_.overdrafts_from, overdraft_until_ + kOverdraftPause))
    overdraft_until_ = now + kOverdraftLength;
  follow_pool(now);
  if (now < overdraft_until_) set_overdraft(now, std::clamp(overdraft, 0, kWholeCap));
  check_sum();
}

std::optional<Meter::Reservation> Ledger::try_lend(Instant now, Area cost, Instant until) {
  follow_pool(now);
  const std::optional<Meter::Reservation> loan =
      pool_.try_reserve(now, cost, until, std::min(terms_.vouched_until, now + at_most(kLongestTokenDebt)));
  if (!loan) return std::nullopt;
  const Duration debt = pool_.debt(now);
  terms_.needed_token_debt = std::max(terms_.needed_token_debt, debt);
  if (outline_allows(now, debt) && debt <= terms_.token_debt) return loan;
  pool_.cancel(*loan);
  return std::nullopt;
}

void Ledger::settle(Instant now, Meter::Reservation loan, Instant used_by) {
  pool_.settle(loan, used_by, kBurstMargin);
  follow_pool(now);
}

void Ledger::cancel(Instant now, Meter::Reservation loan) {
  pool_.cancel(loan);
  follow_pool(now);
}

void Ledger::confirm(Instant now, ServerIndex server, Instant free_from) {
  if (is_listed(server)) lower_charge(now, list(server), granted(server), free_from);
}

void Ledger::reclaim(Instant now, ServerIndex server, Instant lease_ended, Duration grace) {
  Entry& entry = list(server);
  lower_charge(now, entry, std::min(entry.charged, terms_.even), lease_ended);
  lower_charge(now, entry, std::min(entry.charged, terms_.alone), lease_ended + at_least(grace));
  entry.granted = entry.charged;
}

std::optional<Grant> Ledger::reclaim_excess(Instant now, ServerIndex server, Instant ended_by) {
  if (charged(server) <= terms_.even) return std::nullopt;
  Entry& entry = list(server);
  // A cut that is on its way stays open by one unit, or its confirmation could be taken for a later cut's.
  const Share open = entry.charged > entry.granted ? 1 : 0;
  lower_charge(now, entry, terms_.even + open, ended_by);
  if (entry.granted <= terms_.even) return std::nullopt;
  entry.granted = terms_.even;
  return Grant(server, entry.granted, now, false, false);
}

void Ledger::adopt(Instant now, ServerIndex server, Share slice) {
  Entry& entry = list(server);
  // Until the books are known, nothing has been handed out that a release would have to be dated for.
  lower_charge(now, entry, std::min(entry.charged, slice), now < terms_.known_since ? kLongAgo : now);
  if (slice > 0 && outline_) call_for_record(outline_->allows_holder(server));
  charged_ += slice - entry.charged;
  entry.granted = entry.charged = slice;
}

void Ledger::adopt_debt(Instant now, Share amount, Instant until) {
  charged_ += amount;
  release(now, amount, until);
}

void Ledger::set_reserve(Instant now, Share reserve) {
  if (reserve < reserve_) adopt_debt(now, reserve_ - reserve, now);  // It is handed on without its past.
  reserve_ = reserve;
}

void Ledger::admit(ServerIndex server) {
  entries_.insert(std::ranges::lower_bound(entries_, server, {}, &Entry::server), {.server = server});
}

void Ledger::dismiss(Instant now, ServerIndex server) {
  release(now, charged(server), now);
  std::erase_if(entries_, [server](const Entry& entry) { return entry.server == server; });
}

void Ledger::review_outline(Instant now) {
  if (!terms_.keeps_outlines) return;
  const bool knows_holders =
      listed() == terms_.servers && now >= known_since() && terms_.withheld.at(now) == 0;
  if (!outline_ && !knows_holders) return;
  outline().review_debt(now);
  const bool starts_watch = outline_->review_holders(now);
  if (starts_watch && !knows_holders) outline_->forget_holders();
  if (starts_watch && knows_holders) {
    std::vector<ServerIndex> holders;
    for (const Entry& entry : entries_) {
      if (entry.charged > 0) holders.push_back(entry.server);
    }
    outline_->watch_holders(now, std::move(holders), releases_.empty() ? now : releases_.back().free_from);
  }
  call_for_record();
}

void Ledger::note_outline_recorded() {
  outline_->note_recorded();
  call_for_record();
}

OutlineKeeper& Ledger::outline() {
  if (!outline_) outline_ = std::make_unique<OutlineKeeper>();
  return *outline_;
}

// Returns `result`.
bool Ledger::call_for_record(bool result) {
  if (outline_->take_call()) terms_.outlines_due.push_back(cap_);
  return result;
}

bool Ledger::outline_allows(Instant now, Duration debt) {
  if (debt <= kUnrecordedDebt || !terms_.keeps_outlines) return true;
  return call_for_record(outline().allows_debt(now, debt));
}

std::optional<Grant> Ledger::restate(Instant now, ServerIndex server) const {
  const Entry* const entry = find(server);
  if (entry == nullptr) return std::nullopt;
  return Grant(server, entry->granted, now, entry->charged > entry->granted, false);
}

Share Ledger::granted(ServerIndex server) const {
  const Entry* const entry = find(server);
  return entry == nullptr ? terms_.default_slice : entry->granted;
}

Share Ledger::charged(ServerIndex server) const {
  const Entry* const entry = find(server);
  return entry == nullptr ? terms_.default_slice : entry->charged;
}

Share Ledger::free(Instant now) const {
  return now < known_since() ? 0 : static_cast<Share>(std::max<std::int64_t>(0, balance(now)));
}

bool Ledger::fits(Instant now) const { return now >= pool_debt_until_ && balance(now) >= 0; }

std::int64_t Ledger::balance(Instant now) const {
  std::int64_t balance = kLedgerLimit - charged_ - reserve_;
  balance -= withheld(now);
  for (auto later = releases_.rbegin(); later != releases_.rend() && later->free_from > now; ++later)
    balance -= later->amount;
  return balance;
}

Instant Ledger::next_change(Instant now) const {
  const auto* const next = std::ranges::upper_bound(releases_, now, {}, &Release::free_from);
  return std::min({next == releases_.end() ? kNever : next->free_from, terms_.withheld.next_fall(now),
                   overdraft_ > 0 ? overdraft_until_ : kNever, now < known_since() ? known_since() : kNever,
                   outline_ ? outline_->next_review() : kNever});
}

void Ledger::prefetch_entries() const { prefetch_array(entries_); }

bool Ledger::at_rest(Instant now) const {
  return entries_.empty() && pool_.at_rest(now) && now > overdraft_until_ + kOverdraftPause &&
         (!outline_ || outline_->at_rest()) && now > known_since() + kWindow &&
         (releases_.empty() || releases_.back().free_from + kWindow < now);
}

// A plan walks the servers in order, several times, so the last place or the next is nearly always right.
std::size_t Ledger::place_of(ServerIndex server) const {
  const auto is_place = [&](std::size_t place) {
    return place <= entries_.size() && (place == entries_.size() || entries_[place].server >= server) &&
           (place == 0 || entries_[place - 1].server < server);
  };
  if (!is_place(last_place_)) ++last_place_;
  if (!is_place(last_place_)) last_place_ = server;  // Right while every server is listed.
  if (!is_place(last_place_))
    last_place_ = std::ranges::lower_bound(entries_, server, {}, &Entry::server) - entries_.begin();
  return last_place_;
}

const Ledger::Entry* Ledger::find(ServerIndex server) const {
  const std::size_t place = place_of(server);
  return place < entries_.size() && entries_[place].server == server ? &entries_[place] : nullptr;
}

Ledger::Entry& Ledger::list(ServerIndex server) {
  const auto entry = entries_.begin() + static_cast<std::ptrdiff_t>(place_of(server));
  if (entry != entries_.end() && entry->server == server) return *entry;
  return *entries_.insert(entry, {server, terms_.default_slice, terms_.default_slice});
}

// A share that came to the server after `free_from` was somebody else's until then.
void Ledger::lower_charge(Instant now, Entry& entry, Share charged, Instant free_from) {
  release(now, std::exchange(entry.charged, charged) - charged, std::max(free_from, entry.since));
}

void Ledger::release(Instant now, Share amount, Instant free_from) {
  charged_ -= amount;
  check(amount >= 0 && charged_ >= 0, "only what is charged is released");
  releases_.erase(releases_.begin(),
                  std::ranges::upper_bound(releases_, now - kWindow, {}, &Release::free_from));
  if (amount == 0 || free_from <= now - kWindow) return;
  auto* const place = std::ranges::find_if(
      releases_, [&](const Release& other) { return slot_of(other.free_from) >= slot_of(free_from); });
  if (place != releases_.end() && slot_of(place->free_from) == slot_of(free_from)) {
    *place = {std::max(place->free_from, free_from), place->amount + amount};
  } else {
    releases_.insert(place, {free_from, amount});
  }
}

Instant Ledger::take(Instant now, Share amount) {
  charged_ += amount;
  std::int64_t free = kLedgerLimit - charged_ - reserve_;
  Instant since = now - kWindow;
  for (auto later = releases_.rbegin(); later != releases_.rend() && later->free_from > since; ++later) {
    if (free - later->amount < withheld(later->free_from - 1ns)) {
      since = later->free_from;
      break;
    }
    free -= later->amount;
  }
  if (free < most_withheld_) since = std::max(since, terms_.withheld.fits_from(free));
  since = std::max(since, known_since());
  check(free >= 0 && since <= now, "only what is free is handed out");
  return since;
}

// The meter times only its latest cut, so one of the pool's own share must be booked first.
void Ledger::set_overdraft(Instant now, Share overdraft) {
  if (overdraft > overdraft_) pool_.raise(now, pool_share_ + overdraft, now, kNever);
  if (overdraft < overdraft_) pool_.cut(pool_share_ + overdraft);
  overdraft_ = overdraft;
}

void Ledger::follow_pool(Instant now) {
  if (pool_cut_ > 0) {
    if (const std::optional<Instant> free_from = pool_.cuts_free_from())
      release(now, std::exchange(pool_cut_, 0), *free_from);
  }
  if (now >= overdraft_until_) set_overdraft(now, 0);
  if (pool_vouched_since_ != terms_.vouched_since) {
    pool_vouched_since_ = terms_.vouched_since;
    if (pool_.share() > 0) pool_.void_savings(pool_vouched_since_);
  }
}

void Ledger::check_sum() const {
  std::int64_t sum = std::int64_t{unlisted()} + pool_share_ + pool_cut_;
  for (const Entry& entry : entries_) sum += entry.charged;
  check(sum == charged_, "the books add up");
}

}  // namespace tidegate
