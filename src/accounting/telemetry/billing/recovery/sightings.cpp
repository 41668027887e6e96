#include "telemetry/billing/recovery/sightings.h"

#include <algorithm>

#include "base/node_id.h"

namespace tidegate::telemetry {
namespace {

void doubt_run(std::uint16_t server, Second since, ServerAccount& account,
               const std::function<Coverage&(Second start)>& coverage_of) {
  const auto part_at = [&](Second second) { return coverage_of(interval_of(second)).part(server); };
  if (part_at(since).recorded[since % kInterval]) return;
  account.began = std::min(account.began, since);
  // A server states idle time only this far back.
  Second second = std::max(since, account.until - kBookRetention);
  for (; second < account.until; ++second) {
    const Coverage::Part part = part_at(second);
    if (part.recorded[second % kInterval]) break;
    if (part.idle[second % kInterval]) coverage_of(interval_of(second)).doubt(server, second);
  }
  coverage_of(interval_of(second)).doubt(server, second);
  if (second == account.until) account.stopped = false;
}

}  // namespace

void note_sightings(std::uint16_t server, const wire::Statement& statement, const Coverage& coverage,
                    Sightings& sightings) {
  if (!is_well_formed(statement)) return;
  for (const wire::Statement::Sighting& sighting : statement.sightings()) {
    if (sighting.server() < kMaxNodeIndex && sighting.second() > 0)
      sightings.emplace(sighting.server(), sighting.second());
  }
  // Idle time that is in doubt is a lost run too.
  const Second last = statement.until() - 1;
  if (statement.idle() && coverage.part(server).doubted[last % kInterval]) sightings.emplace(server, last);
}

void settle_sightings(Sightings& sightings, ServerAccounts& accounts,
                      const std::map<std::uint16_t, Span>& undecided,
                      const std::function<Coverage&(Second start)>& coverage_of) {
  std::erase_if(sightings, [&](const auto& sighting) {
    const auto& [server, second] = sighting;
    const auto account = accounts.find(server);
    if (account == accounts.end() || account->second.until <= second) return false;
    if (undecided.contains(server) && undecided.at(server).contains(second)) return false;
    doubt_run(server, second, account->second, coverage_of);
    return true;
  });
}

}  // namespace tidegate::telemetry
