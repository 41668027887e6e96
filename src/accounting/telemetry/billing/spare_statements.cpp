#include "telemetry/billing/spare_statements.h"

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {
namespace {

constexpr std::size_t kMaxAnswerBytes = std::size_t{128} << 10;

}  // namespace

SpareStatements::SpareStatements(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS spares (
      start INTEGER, server INTEGER, since INTEGER, until INTEGER, spare BLOB, PRIMARY KEY (start, server, since));
  )");
}

void SpareStatements::keep(std::uint16_t server, const wire::Statement& statement) {
  wire::Spare spare;
  spare.set_server(server);
  *spare.mutable_statement() = statement;
  database_.run("INSERT OR REPLACE INTO spares VALUES (?, ?, ?, ?, ?)", interval_of(statement.from()), server,
                statement.from(), statement.until(), Blob{seal(spare.SerializeAsString())});
}

void SpareStatements::offer(Second start, const Coverage& held, wire::Answer::Interval& answer) {
  std::size_t bytes = 0;
  Rows rows = database_.query("SELECT server, since, until, spare FROM spares WHERE start = ?", start);
  while (bytes < kMaxAnswerBytes && rows.next()) {
    if (!held.can_take(rows.integer(0), {rows.integer(1), rows.integer(2)})) continue;
    const std::string stored = rows.bytes(3);
    std::optional<wire::Spare> spare = unseal<wire::Spare>(stored);
    if (!spare || !is_sealed(stored)) continue;
    bytes += stored.size();
    *answer.add_spares() = *std::move(spare);
  }
}

std::set<Second> SpareStatements::intervals() {
  std::set<Second> starts;
  for (Rows rows = database_.query("SELECT DISTINCT start FROM spares"); rows.next();)
    starts.insert(rows.integer(0));
  return starts;
}

void SpareStatements::drop(Span starts) {
  database_.run("DELETE FROM spares WHERE start >= ? AND start < ?", starts.from, starts.until);
}

void SpareStatements::trim(const std::set<Second>& starts, std::int64_t most_bytes) {
  std::int64_t excess = database_.integer("SELECT sum(length(spare)) FROM spares") - most_bytes;
  for (const Second start : starts) {
    if (excess <= 0) return;
    excess -= database_.integer("SELECT sum(length(spare)) FROM spares WHERE start = ?", start);
    drop({start, start + 1});
  }
}

}  // namespace tidegate::telemetry
