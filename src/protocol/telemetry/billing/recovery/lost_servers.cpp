#include "telemetry/billing/recovery/lost_servers.h"

#include <algorithm>

#include "base/node_id.h"

namespace tidegate::telemetry {
namespace {

Second earliest_in(const ServerAccounts& accounts, Second founded) {
  for (const auto& [server, account] : accounts) {
    if (account.until != 0) founded = std::min(founded, account.began);
  }
  return founded;
}

// A new region's servers may start before its allocators, but they forward nothing and run on.
bool shows_lost_region(const Founding& founding, const ServerAccount& before,
                       const wire::Statement& statement) {
  if (before.until != 0 && before.until < std::min(founding.second, statement.from())) return true;
  return statement.from() < founding.second && (statement.stopped() || !statement.tallies().bytes().empty());
}

// A server's records may begin with a new disk, so each owes all the time that any brings.
void backdate(const Founding& founding, ServerAccounts& accounts) {
  const Second earliest = earliest_in(accounts, founding.second);
  for (auto& [server, account] : accounts) {
    if (!founding.servers.contains(server) && account.began >= founding.second) continue;
    account.began = std::min(account.began, earliest);
    if (account.last().until == 0) account.hearsay = {account.began + 1};  // It is no newcomer.
  }
}

void note_departures(const Founding& founding, std::uint16_t witness, const wire::Statement& statement,
                     ServerAccounts& accounts) {
  for (int row = 0; row < statement.departed_size(); ++row) {
    if (statement.departed(row) >= kMaxNodeIndex) continue;
    const Second since = row < statement.departed_since_size() ? statement.departed_since(row) : 0;
    Second began = std::max(since, accounts.at(witness).began);
    if (began < founding.second) began = earliest_in(accounts, began);
    const auto [entry, is_new] = accounts.try_emplace(
        statement.departed(row), ServerAccount{.began = began, .removed = statement.until()});
    ServerAccount& leaver = entry->second;
    const bool is_unheard = !is_new && leaver.until == 0 && !leaver.last().drained;
    if (is_unheard && leaver.removed != 0 && since >= leaver.served_until()) {  // It had come back.
      leaver.hearsay = {since + 1};
      leaver.removed = std::max(statement.until(), since + 1);
    }
  }
}

}  // namespace

void recall_lost_servers(const Founding& founding, std::uint16_t server, const ServerAccount& before,
                         const wire::Statement& statement, ServerAccounts& accounts) {
  if (accounts.at(server).until == before.until) return;  // It was not admitted.
  const bool follows_expired = before.until == 0 && !statement.first() && statement.from() < founding.second;
  if (follows_expired) {
    Second& began = accounts.at(server).began;
    began = std::min(began, interval_of(statement.from()));
  }
  note_departures(founding, server, statement, accounts);
  if (follows_expired || shows_lost_region(founding, before, statement)) backdate(founding, accounts);
}

}  // namespace tidegate::telemetry
