#include "session/opening.h"

#include <algorithm>

#include "enforce/ladder.h"
#include "lease/terms.h"

namespace tidegate {
namespace {

// A server may go by an older roster, but no lease or grace rests on one that lacks an active server.
Share largest_grace_share(const Region& region) {
  const auto active = std::ranges::count(region.servers, ServerState::kActive, &RosterEntry::state);
  return kWholeCap / static_cast<Share>(std::max<std::ptrdiff_t>(1, active));
}

}  // namespace

Opening::Opening(Instant now, const Region& region, Duration token_debt, Withheld& withheld)
    : withheld_(withheld),
      longest_debt_(at_least(token_debt)),
      token_debt_(longest_debt_),
      // From now on each renewal brings this owner's ballot, which ends a session with an earlier one.
      earlier_sessions_end_(now + at_least(kLeaseLength)),
      even_(even_share(region)),
      for_debts_(most_owed_beside(largest_grace_share(region))),
      // Every ledger charges the default slice anyway.
      for_grace_(largest_grace_share(region) - default_slice(region)),
      room_(kLedgerLimit - default_slice(region) * static_cast<Share>(region.servers.size())) {
  for (const RosterEntry& entry : region.servers) {
    awaited_.resize(std::max<std::size_t>(awaited_.size(), entry.id.index + 1));
    awaited_[entry.id.index] = Awaited{};
    tokens_paid_by_.insert(kNever);
    withheld_.add(for_debts_ + for_grace_, kNever);
  }
}

void Opening::note_short_lease_end(ServerIndex server, Instant ended_by) {
  if (Awaited* const awaited = find(server))
    awaited->short_lease_ends = std::min(awaited->short_lease_ends, ended_by);
  const Instant paid_by = std::max(ended_by, std::min(ended_by, earlier_sessions_end_) + token_debt_);
  note_tokens_paid(server, paid_by);
}

void Opening::note_most_held(ServerIndex server, Share share, Instant tokens_paid_by) {
  if (share <= even_) note_tokens_paid(server, tokens_paid_by);
}

void Opening::note_tokens_paid(ServerIndex server, Instant paid_by) {
  Awaited* const awaited = find(server);
  if (awaited == nullptr || paid_by >= awaited->tokens_paid_by) return;
  tokens_paid_by_.erase(tokens_paid_by_.find(awaited->tokens_paid_by));
  tokens_paid_by_.insert(paid_by);
  awaited->tokens_paid_by = paid_by;
}

bool Opening::note_lease_end(ServerIndex server, Instant ended_by) {
  Awaited* const awaited = find(server);
  if (awaited == nullptr || awaited->lease_ends != kNever) return false;
  note_short_lease_end(server, ended_by);
  free_sooner(for_debts_, awaited->lease_ends, ended_by);
  free_sooner(for_grace_, awaited->grace_ends, ended_by + at_least(kGraceLength));
  return true;
}

void Opening::note_greeting(ServerIndex server, Instant known_from) {
  Awaited* const awaited = find(server);
  if (awaited == nullptr) return;
  tokens_paid_by_.erase(tokens_paid_by_.find(awaited->tokens_paid_by));
  free_sooner(for_debts_, awaited->lease_ends, known_from);
  free_sooner(for_grace_, awaited->grace_ends, known_from);
  awaited_[server].reset();
}

void Opening::inherit(std::shared_ptr<const OutlineBook> outlines) {
  token_debt_ = std::min(longest_debt_, at_least(outlines->floor.token_debt));
  outlines_ = std::move(outlines);
  for (std::size_t server = 0; server < awaited_.size(); ++server) {
    const Instant ended_by = awaited_[server].value_or(Awaited{}).short_lease_ends;
    if (ended_by != kNever) note_short_lease_end(static_cast<ServerIndex>(server), ended_by);
  }
}

void Opening::brief(Instant now, Shard shard, Accounts& accounts) {
  const std::shared_ptr<const OutlineBook> outlines = std::move(outlines_);
  if (outlines == nullptr || tokens_paid_by_.empty()) return;
  std::vector<ServerIndex> silent;
  for (std::size_t server = 0; server < awaited_.size(); ++server) {
    if (awaited_[server]) silent.push_back(static_cast<ServerIndex>(server));
  }
  for (const auto& [cap, outline] : outlines->caps) {
    if (!shard.has(cap)) continue;
    accounts.visit(now, cap, [&](Account& account) {
      const Duration longer = std::min(longest_debt_, at_least(outline.token_debt)) - token_debt_;
      if (longer > 0s) account.ledger().adopt_pool_debt(*tokens_paid_by_.rbegin() + longer);
      if (!outline.holders) return;
      std::vector<ServerIndex> empty;
      std::ranges::set_difference(silent, *outline.holders, std::back_inserter(empty));
      const auto holders = static_cast<Share>(silent.size() - empty.size());
      account.adopt_outline(now, empty, holders * (for_debts_ + for_grace_));
    });
  }
}

// A welcome gives a server the default slice of caps that have no ledger, so those must fit as well.
Instant Opening::earliest() const {
  return tokens_paid_by_.empty() ? kLongAgo : std::max(*tokens_paid_by_.rbegin(), withheld_.fits_from(room_));
}

Opening::Awaited* Opening::find(ServerIndex server) {
  if (server >= awaited_.size()) return nullptr;
  std::optional<Awaited>& awaited = awaited_[server];
  return awaited ? &*awaited : nullptr;
}

void Opening::free_sooner(Share amount, Instant& end, Instant sooner) {
  if (sooner >= end) return;
  withheld_.remove(amount, end);
  withheld_.add(amount, sooner);
  end = sooner;
}

}  // namespace tidegate
