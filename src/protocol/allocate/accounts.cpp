#include "allocate/accounts.h"

#include "base/prefetch.h"
#include "base/slots.h"

namespace tidegate {
namespace {

constexpr std::size_t kMostPlansAtOnce = 64;

}  // namespace

Account& Accounts::open(CapId cap) {
  const CapId index = shards_.index_in_shard(cap);
  cover_slot(by_index_, group_of(index), 2);
  std::unique_ptr<Account>& account = by_index_[index];
  if (!account) {
    account = std::make_unique<Account>(cap, fleet_);
    if (group_of(index) < limits_.size()) account->set_limits(limits_[group_of(index)]);
  }
  return *account;
}

void Accounts::visit(Instant now, CapId cap, Visit visit) {
  Account& account = open(cap);
  visit(account);
  schedule(now, account);
}

void Accounts::for_each(Instant now, Visit visit) {
  for (const auto& account : by_index_) {
    if (account) this->visit(now, account->cap(), visit);
  }
}

void Accounts::for_each_claimed_by(Instant now, ServerIndex server, Visit visit) {
  for (const CapId cap :
       std::vector(fleet_.servers[server].claims.begin(), fleet_.servers[server].claims.end()))
    this->visit(now, cap, visit);
}

void Accounts::limits_changed(Instant now, GroupId group) {
  for (const CapId cap : {cap_id(group, Direction::kIngress), cap_id(group, Direction::kEgress)}) {
    if (find(cap) != nullptr)
      visit(now, cap, [&](Account& account) { account.set_limits(limits_[place_of(shards_, group)]); });
  }
}

// Every busy cap counts every server among its claimants, though most hold and want nothing of it. If those
// called for plans too, late servers would make work without bound for their owner.
void Accounts::reach_changed(Instant now, ServerIndex server) {
  const bool needs_slices = fleet_.gets_no_tokens(now, server);
  for (const CapId cap : fleet_.servers[server].claims) {
    const Account* const known = find(cap);
    if (known != nullptr && (needs_slices || known->claims().has(server)))
      visit(now, cap, [](Account& account) { account.touch(); });
  }
}

void Accounts::plan_now(Instant now, Account& account) {
  account.replan(now, stranded_);
  account.list_reserves(now, reserves_);
  schedule(now, account);
}

void Accounts::prefetch(CapId cap, std::vector<const Account*>& loaded) const {
  const Account* const account = find(cap);
  if (account == nullptr) return;
  prefetch_object(*account);
  loaded.push_back(account);
}

void Accounts::prefetch_due(Instant now, std::vector<const Account*>& loaded) const {
  timers_.peek_due(now, [&](CapId cap) { prefetch(cap, loaded); });
}

void Accounts::tick(Instant now) {
  const auto replan = [&](CapId cap, Account& account) {
    account.at_rest(now) ? by_index_[shards_.index_in_shard(cap)].reset() : plan_now(now, account);
  };
  timers_.run(now, [&](CapId cap) { return find(cap); }, replan, kMostPlansAtOnce);
}

}  // namespace tidegate
