#include "telemetry/billing/recovery/late_starts.h"

namespace tidegate::telemetry {

LateStarts::LateStarts(Database& database) : database_(database) {
  database_.define(
      "CREATE TABLE IF NOT EXISTS late_starts (server INTEGER PRIMARY KEY, added INTEGER, started INTEGER)");
  for (Rows rows = database_.query("SELECT * FROM late_starts WHERE added > 0"); rows.next();)
    waits_[rows.integer(0)] = {rows.integer(1), rows.integer(2)};
}

void LateStarts::note_statement(std::uint16_t server, const wire::Statement& statement) {
  const auto found = waits_.find(server);
  if (found == waits_.end()) return;
  const Span wait = found->second;
  if (wait.length() > 0 || statement.until() <= wait.from) return;
  if (statement.first() && statement.from() > wait.from) return store(server, {wait.from, statement.from()});
  forget(server);
}

void LateStarts::forget(std::uint16_t server) {
  database_.run("DELETE FROM late_starts WHERE server = ?", server);
  waits_.erase(server);
}

std::map<std::uint16_t, Span> LateStarts::waits() const {
  std::map<std::uint16_t, Span> ended = waits_;
  std::erase_if(ended, [](const auto& entry) { return entry.second.until <= entry.second.from; });
  return ended;
}

void LateStarts::store(std::uint16_t server, Span wait) {
  database_.run("INSERT OR REPLACE INTO late_starts VALUES (?, ?, ?)", server, wait.from, wait.until);
  waits_[server] = wait;
}

}  // namespace tidegate::telemetry
