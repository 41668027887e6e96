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
  if (Slot& place = slot(cap); !place.account && place.till.settle(now, peers_, server, entry.report, rate))
    return;
  Account& books = open(now, cap);
  if (entry.released_in) books.confirm_cut(now, server, now + *entry.released_in, rate);
  books.take_report(now, server, entry.report, rate);
  schedule(cap);
}

// Rebalances can wait, and then cover more news each. Tokens cannot, so every desk that is due is served.
void Shard::run_apart(Instant now) {
  for (; !timers_.empty() && timers_.top().first <= now; timers_.pop()) {
    const auto [at, cap] = timers_.top();
    Slot& place = slot(cap);
    if (place.wake_at != at) continue;
    place.wake_at = kNever;
    (place.joint ? joint_woken_ : woken_).push_back(cap);
    if (place.turn == kNever && place.account->rebalance_at() <= now)
      backlog_.emplace(place.turn = line_time_ + place.account->handicap(), cap);
  }
  for (std::size_t count = 0; count < kRebalancesPerRun && !backlog_.empty();) {
    const auto [turn, cap] = backlog_.top();
    backlog_.pop();
    if (slot(cap).turn != turn) continue;
    line_time_ = turn;
    ++count;
    slot(cap).turn = kNever;
    slot(cap).joint ? joint_rebalances_.push_back(cap) : rebalance(now, cap);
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

Instant Shard::next_run() const {
  if (!backlog_.empty()) return kLongAgo;
  return timers_.empty() ? kNever : timers_.top().first;
}

Account* Shard::find(CapId cap) const {
  return cap / kShards < slots_.size() ? slots_[cap / kShards].account.get() : nullptr;
}

Account& Shard::open(Instant now, CapId cap) {
  Slot& place = slot(cap);
  if (!place.account) {
    place.account = std::make_unique<Account>(cap, peers_, desks_);
    place.place = static_cast<std::uint32_t>(caps_.size());
    caps_.push_back(cap);
    if (const std::optional<Holding> debt = place.till.debt(now)) place.account->adopt(now, 0, *debt);
  }
  return *place.account;
}

Account& Shard::open_joint(Instant now, CapId cap) {
  slot(cap).joint = true;
  return open(now, cap);
}

void Shard::schedule(CapId cap) {
  Slot& place = slot(cap);
  Instant due = place.account->serve_at();
  if (place.turn == kNever) {
    due = std::min(due, place.account->rebalance_at());
  } else if (const Instant turn = line_time_ + place.account->handicap(); turn < place.turn - kTurnGrain) {
    backlog_.emplace(place.turn = turn, cap);
  }
  if (due < place.wake_at) timers_.emplace(place.wake_at = due, cap);
}

void Shard::for_each(absl::FunctionRef<void(Account&)> visit) {
  for (const CapId cap : caps_) {
    visit(*find(cap));
    schedule(cap);
  }
}

Shard::Slot& Shard::slot(CapId cap) {
  if (cap / kShards >= slots_.size()) slots_.resize(cap / kShards + 1);
  return slots_[cap / kShards];
}

void Shard::rebalance(Instant now, CapId cap) {
  Slot& place = slot(cap);
  place.account->rebalance(now, limits(cap), overdrafts_from_, stranded);
  ++rebalances;
  if (!place.account->at_rest(now)) return schedule(cap);
  slot(caps_.back()).place = place.place;
  caps_[place.place] = caps_.back();
  caps_.pop_back();
  place = {};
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
