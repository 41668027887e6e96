#include "telemetry/billing/recovery/known_roster.h"

#include <algorithm>
#include <vector>

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

wire::Roster roster_of(const Region& region) {
  wire::Roster roster;
  roster.set_version(region.roster_version);
  for (const RosterEntry& server : region.servers) roster.add_servers(server.id.index);
  return roster;
}

KnownRoster::KnownRoster(Database& database) : database_(database) {
  database_.define("CREATE TABLE IF NOT EXISTS known_roster (one INTEGER PRIMARY KEY, roster BLOB)");
  if (Rows rows = database_.query("SELECT roster FROM known_roster"); rows.next())
    known_ = unseal<wire::Roster>(rows.bytes(0)).value_or(wire::Roster{});
}

// Each version adds or removes one server.
bool KnownRoster::leads_to(const wire::Roster& roster) const {
  if (!known_ || roster.version() <= version()) return true;
  std::vector<std::uint32_t> changed;
  std::ranges::set_symmetric_difference(known_->servers(), roster.servers(), std::back_inserter(changed));
  return changed.size() == roster.version() - version();
}

void KnownRoster::raise(const wire::Roster& roster) {
  if (known_ && roster.version() <= version()) return;
  database_.run("INSERT OR REPLACE INTO known_roster VALUES (1, ?)", Blob{seal(roster.SerializeAsString())});
  known_ = roster;
}

}  // namespace tidegate::telemetry
