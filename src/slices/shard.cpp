#include "slices/shard.h"

#include <algorithm>

namespace tidegate {
namespace {

// One run has at most this many rebalances, so that a storm leaves time for the leases.
constexpr std::size_t kRebalancesPerRun = 64 / kShards;

// A rebalance moves up the line when news has made it this much more pressing.
constexpr Duration kTurnGrain = 10ms;

}  // namespace

void Shard::take_reports() {
  for (const auto& [at, server, entry] : reports_) take_report(at, server, entry);
  reports_.clear();
}

void Shard::take_report(Instant now, std::uint16_t server, const ReportEntry& entry) {
  const CapId cap = entry.report.cap;
  const Rate rate = rate_of(cap);
  if (auto& [slot, till] = listing(cap);
      slot == nullptr && till.settle(now, peers_, server, entry.report, rate))
    return;
  Account& books = open(now, cap);
  if (entry.released_in) books.confirm_cut(now, server, now + *entry.released_in, rate);
  books.take_report(now, server, entry.report, rate);
  schedule(cap);
}

// Rebalances can wait, and then cover more news each. Tokens cannot, so every desk that is due is served.
void Shard::run_apart(Instant now) {
  const auto line_up = [&](CapId cap, Slot& slot) {
    (slot.joint ? joint_woken_ : woken_).push_back(cap);
    if (slot.turn == kNever && slot.account->rebalance_at() <= now)
      backlog_.emplace(slot.turn = line_time_ + slot.account->handicap(), cap);
  };
  timers_.run(now, [&](CapId cap) { return find_slot(cap); }, line_up);
  for (std::size_t count = 0; count < kRebalancesPerRun && !backlog_.empty();) {
    const auto [turn, cap] = backlog_.top();
    backlog_.pop();
    Slot* const slot = find_slot(cap);
    if (slot == nullptr || slot->turn != turn) continue;
    line_time_ = turn;
    ++count;
    slot->turn = kNever;
    slot->joint ? joint_rebalances_.push_back(cap) : rebalance(now, cap);
  }
  for (const CapId cap : woken_) serve(now, cap);
  woken_.clear();
}

void Shard::run_joint(Instant now) {
  for (const CapId cap : joint_rebalances_) rebalance(now, cap);
  for (const CapId cap : joint_woken_) serve(now, cap);
  joint_rebalances_.clear();
  joint_woken_.clear();
}

Instant Shard::next_run() const { return backlog_.empty() ? timers_.next() : kLongAgo; }

Account* Shard::find(CapId cap) const {
  const Slot* const slot = find_slot(cap);
  return slot == nullptr ? nullptr : slot->account.get();
}

Account& Shard::open(Instant now, CapId cap) {
  auto& [slot, till] = listing(cap);
  if (slot != nullptr) return *slot->account;
  if (free_numbers_.empty()) {
    free_numbers_.push_back(static_cast<AccountNumber>(slots_.size() * kShards + index_));
    slots_.emplace_back();
  }
  const AccountNumber number = free_numbers_.back();
  free_numbers_.pop_back();
  slot = &slots_[number / kShards];
  slot->account = std::make_unique<Account>(cap, number, peers_, desks_);
  // A fresh ledger would hand out the last window, a part of which the till has spent.
  if (const std::optional<Holding> debt = till.debt(now)) slot->account->adopt(now, 0, *debt);
  return *slot->account;
}

Account& Shard::open_joint(Instant now, CapId cap) {
  Account& books = open(now, cap);
  find_slot(cap)->joint = true;
  return books;
}

void Shard::schedule(CapId cap) {
  Slot& slot = *find_slot(cap);
  Instant due = slot.account->serve_at();
  if (slot.turn == kNever) {
    due = std::min(due, slot.account->rebalance_at());
  } else if (const Instant turn = line_time_ + slot.account->handicap(); turn < slot.turn - kTurnGrain) {
    backlog_.emplace(slot.turn = turn, cap);
  }
  timers_.wake(cap, slot, due);
}

void Shard::visit(AccountNumber number, absl::FunctionRef<void(Account&)> visitor) {
  Account* const books = slots_[number / kShards].account.get();
  if (books == nullptr) return;
  visitor(*books);
  schedule(books->cap());
}

void Shard::for_each(absl::FunctionRef<void(Account&)> visitor) {
  for (const Slot& slot : slots_) {
    if (slot.account) visit(slot.account->number(), visitor);
  }
}

Shard::Listing& Shard::listing(CapId cap) {
  const std::size_t page = cap / kShards / kPageCaps;
  if (page >= pages_.size()) pages_.resize(page + 1);
  if (!pages_[page]) pages_[page] = std::make_unique<Page>();
  return (*pages_[page])[cap / kShards % kPageCaps];
}

Shard::Slot* Shard::find_slot(CapId cap) const {
  const std::size_t page = cap / kShards / kPageCaps;
  return page < pages_.size() && pages_[page] ? (*pages_[page])[cap / kShards % kPageCaps].slot : nullptr;
}

void Shard::rebalance(Instant now, CapId cap) {
  Slot& slot = *find_slot(cap);
  slot.account->rebalance(now, limits(cap), overdrafts_from_, stranded);
  ++rebalances;
  if (!slot.account->at_rest(now)) return schedule(cap);
  free_numbers_.push_back(slot.account->number());
  slot = {};
  listing(cap) = {};
}

void Shard::serve(Instant now, CapId cap) {
  Account* const books = find(cap);
  if (books == nullptr) return;
  if (books->serve_at() <= now) books->serve(now);
  schedule(cap);
}

const GroupLimits& Shard::limits(CapId cap) const {
  static constexpr GroupLimits kUnused{};
  return group_of(cap) < limits_.size() ? limits_[group_of(cap)] : kUnused;
}

}  // namespace tidegate
