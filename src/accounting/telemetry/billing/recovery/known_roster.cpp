#include "telemetry/billing/recovery/known_roster.h"

#include <algorithm>

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

wire::Roster roster_of(const Region& region) {
  wire::Roster roster;
  roster.set_version(region.roster_version);
  for (const RosterEntry& server : region.servers) roster.add_servers(server.id.index);
  return roster;
}

KnownRoster::KnownRoster(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS known_roster (one INTEGER PRIMARY KEY, roster BLOB);
    CREATE TABLE IF NOT EXISTS roster_followed (one INTEGER PRIMARY KEY, until INTEGER);
  )");
  followed_until_ = database_.integer("SELECT until FROM roster_followed");
  if (Rows rows = database_.query("SELECT roster FROM known_roster"); rows.next())
    known_ = unseal<wire::Roster>(rows.bytes(0)).value_or(wire::Roster{});
}

bool KnownRoster::leads_to(const wire::Roster& roster) const {
  if (covers(roster.version())) return true;
  std::vector<std::uint32_t> changed;
  std::ranges::set_symmetric_difference(known_->servers(), roster.servers(), std::back_inserter(changed));
  return changed.size() == roster.version() - version();
}

void KnownRoster::raise(const wire::Roster& roster) {
  if (known_ && roster.version() <= version()) return;
  database_.run("INSERT OR REPLACE INTO known_roster VALUES (1, ?)", Blob{seal(roster.SerializeAsString())});
  known_ = roster;
}

void KnownRoster::follow_until(Second second) {
  if (second == followed_until_) return;
  database_.run("INSERT OR REPLACE INTO roster_followed VALUES (1, ?)", second);
  followed_until_ = second;
}

}  // namespace tidegate::telemetry
