#pragma once

#include <functional>
#include <set>
#include <utility>

#include "telemetry/billing/server_account.h"

// A server on an old disk states that it has been off since that disk's last stop. Its peers know better:
// a server whose start the replicas have not booked tells them of it, and they put that in their statements.
// So does one whose disk is too slow to take the mark of its start.
namespace tidegate::telemetry {

// Seconds in which servers are known to have run.
using Sightings = std::set<std::pair<std::uint16_t, Second>>;

// Adds what a server's statement shows, once the coverage of its interval has been offered it.
void note_sightings(std::uint16_t server, const wire::Statement& statement, const Coverage& coverage,
                    Sightings& sightings);

// Takes out those that their servers' statements have gone past. If such a second was not recorded, a run was
// lost, and it may have lasted into the next second that was. A second whose records are `undecided` waits.
void settle_sightings(Sightings& sightings, ServerAccounts& accounts,
                      const std::map<std::uint16_t, Span>& undecided,
                      const std::function<Coverage&(Second start)>& coverage_of);

}  // namespace tidegate::telemetry
