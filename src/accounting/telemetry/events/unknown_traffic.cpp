#include "telemetry/events/unknown_traffic.h"

#include <algorithm>
#include <optional>

namespace tidegate::telemetry {

void find_unknown_traffic(Rates& rates, const std::vector<NodeId>& roster, UsageBook& book) {
  const ServerAccounts& accounts = book.accounts();
  const Second second = rates.second;
  std::optional<Coverage> coverage;
  const auto may_have_run = [&](std::uint16_t server, const ServerAccount& account) {
    if (second <= account.began) return false;
    if (second >= account.until) return !account.stopped;
    if (!coverage) coverage = book.coverage(interval_of(second));
    const Coverage::Part part = coverage->part(server);
    return !(part.idle & ~part.recorded & ~part.doubted).test(second % kInterval);
  };
  for (const NodeId server : rates.missing) {
    const ServerAccount account =
        accounts.contains(server.index) ? accounts.at(server.index) : ServerAccount{};
    if (may_have_run(server.index, account)) rates.unknown.push_back(server);
    if (account.stopped) rates.passed.insert(server);    // It may stay off for long.
    if (account.until == 0) rates.passed.erase(server);  // Its first statement will say when it began.
  }
  for (const auto& [server, account] : accounts) {
    const bool was_listed = account.removed == 0 || second <= account.removed;
    if (was_listed && second < account.served_until() &&
        !std::ranges::binary_search(roster, server_id(server)) && may_have_run(server, account)) {
      rates.unknown.push_back(server_id(server));
      rates.passed.insert(server_id(server));
    }
  }
}

bool is_downtime(Second start, const std::vector<NodeId>& roster, const std::set<NodeId>& silent,
                 UsageBook& book) {
  const auto is_booked = [&](NodeId server) {
    const auto account = book.accounts().find(server.index);
    return account != book.accounts().end() && account->second.until >= start + kInterval;
  };
  const auto has_run = [](const auto& part) { return part.second.recorded.any(); };
  return std::ranges::any_of(roster, is_booked) &&
         std::ranges::all_of(roster,
                             [&](NodeId server) { return is_booked(server) || silent.contains(server); }) &&
         std::ranges::none_of(book.coverage(start).parts(), has_run);
}

}  // namespace tidegate::telemetry
