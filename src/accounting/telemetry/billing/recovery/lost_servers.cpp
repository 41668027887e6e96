#include "telemetry/billing/recovery/lost_servers.h"

#include <algorithm>

namespace tidegate::telemetry {

void LostHistory::add(Span period) {
  if (period.from >= period.until) return;
  Second& start = start_by_end.try_emplace(period.until, period.from).first->second;
  start = std::min(start, period.from);
}

void LostHistory::note_statement(const wire::Statement& statement, ServerAccount& account) {
  // A new region's servers may start before its allocators, but they get no lease and forward nothing.
  const bool was_in_service =
      !statement.leased().empty() || !statement.tallies().bytes().empty() || statement.stopped();
  // `founded` errs on the early side, for the sake of this region's own first statements.
  const Second lost_before = statement.adopted() && founded != 0 ? founded + kFoundingTime : founded;
  if (statement.from() >= lost_before || !was_in_service) return;
  const Second start = interval_of(statement.from());
  add({start, founded + kFoundingTime});
  // The statements before its oldest one have expired.
  if (account.began == statement.from() && !statement.first()) account.began = start;
}

Coverage::Seconds LostHistory::seconds_in(Second interval_start) const {
  Coverage::Seconds seconds;
  for (const auto& [end, start] : start_by_end) seconds |= seconds_of({start, end}, interval_start);
  return seconds;
}

}  // namespace tidegate::telemetry
