#include "telemetry/billing/recovery/foreign_statements.h"

#include <algorithm>
#include <limits>

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {
namespace {

constexpr std::size_t kLargestKeysListed = 5;

Tallies largest_of(const Tallies& tallies) {
  std::vector<std::pair<Key, std::uint64_t>> largest(std::min(tallies.size(), kLargestKeysListed));
  const auto bytes = [](const auto& tally) { return tally.second; };
  std::ranges::partial_sort_copy(tallies, largest, std::greater(), bytes, bytes);
  return {largest.begin(), largest.end()};
}

wire::ForeignUsage::Records summary_of(Database& database, consensus::RegionId region) {
  wire::ForeignUsage::Records records;
  records.set_region(region);
  records.set_from(std::numeric_limits<Second>::max());
  Tallies tallies;
  for (Rows rows = database.query("SELECT statement FROM foreign_statements WHERE region = ?", region);
       rows.next();) {
    const wire::Statement statement = statement_in(rows);
    records.set_from(std::min(records.from(), statement.from()));
    if (!statement.idle()) records.set_until(std::max(records.until(), statement.until()));
    add_to(tallies, statement.tallies());
  }
  records.set_until(std::max(records.until(), records.from()));  // All of them may be idle.
  for (const auto& [key, bytes] : tallies) records.set_bytes(records.bytes() + bytes);
  *records.mutable_largest() = to_wire(largest_of(tallies));
  return records;
}

}  // namespace

ForeignStatements::ForeignStatements(Database& database, ServerLog& log) : database_(database), log_(log) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS foreign_statements (id INTEGER PRIMARY KEY, region INTEGER, statement BLOB);
    CREATE TABLE IF NOT EXISTS ended_stays (until INTEGER PRIMARY KEY, region INTEGER);
    CREATE TABLE IF NOT EXISTS adoptions (second INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS discards (region INTEGER PRIMARY KEY);
  )");
  summarise();
}

void ForeignStatements::end_stay(const Stay& stay) {
  auto transaction = database_.begin();
  database_.run("INSERT OR IGNORE INTO ended_stays VALUES (?, ?)", stay.until, stay.region);
  log_.store_hidden_until(stay.until);
  log_.store_region(stay.next_region);
  transaction.commit();
}

void ForeignStatements::set_aside() {
  if (database_.integer("SELECT count(*) FROM ended_stays") == 0) return;
  auto transaction = database_.begin();
  for (Rows stay = database_.query("SELECT until, region FROM ended_stays ORDER BY until"); stay.next();) {
    log_.take_statements(stay.integer(0),
                         [&](const wire::Statement& statement) { store(stay.integer(1), statement); });
  }
  database_.run("DELETE FROM ended_stays");
  transaction.commit();
  summarise();
}

void ForeignStatements::adopt(consensus::RegionId region, Second now) {
  auto transaction = database_.begin();
  std::vector<std::int64_t> adopted;
  Span span{now, 0};
  for (Rows rows = database_.query("SELECT statement, id FROM foreign_statements WHERE region = ?", region);
       rows.next();) {
    wire::Statement statement = statement_in(rows);
    if (statement.until() > now || log_.has_statement_in({statement.from(), statement.until()})) continue;
    statement.set_adopted(true);
    log_.append(statement);
    adopted.push_back(rows.integer(1));
    span = {std::min(span.from, statement.from()), std::max(span.until, statement.until())};
  }
  if (adopted.empty()) return summarise();
  for (const std::int64_t id : adopted) database_.run("DELETE FROM foreign_statements WHERE id = ?", id);
  database_.run("INSERT INTO adoptions VALUES (?)", std::max(now, summary_.adopted_at() + 1));
  log_.store_revealed(span);
  transaction.commit();
  log_.hide_until(0);
  summarise();
}

void ForeignStatements::discard(consensus::RegionId region) {
  auto transaction = database_.begin();
  database_.run("INSERT OR IGNORE INTO discards SELECT region FROM foreign_statements WHERE region = ?",
                region);
  database_.run("DELETE FROM foreign_statements WHERE region = ?", region);
  transaction.commit();
  summarise();
}

void ForeignStatements::store(consensus::RegionId region, const wire::Statement& statement) {
  database_.run("INSERT INTO foreign_statements (region, statement) VALUES (?, ?)", region,
                Blob{seal(statement.SerializeAsString())});
}

void ForeignStatements::summarise() {
  wire::ForeignUsage summary;
  summary.set_adopted_at(database_.integer("SELECT max(second) FROM adoptions"));
  for (Rows rows = database_.query("SELECT DISTINCT region FROM foreign_statements ORDER BY region");
       rows.next();)
    *summary.add_kept_aside() = summary_of(database_, rows.integer(0));
  for (Rows rows =
           database_.query("SELECT region FROM discards EXCEPT SELECT region FROM foreign_statements");
       rows.next();)
    summary.add_kept_aside()->set_region(rows.integer(0));
  summary_ = std::move(summary);
}

}  // namespace tidegate::telemetry
