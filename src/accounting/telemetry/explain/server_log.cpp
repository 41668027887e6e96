#include "telemetry/explain/server_log.h"

#include <algorithm>

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {
namespace {

// A question about one group reads one page for each second, however many groups there are.
constexpr std::size_t kLinesPerPage = 128;

// The bits of the column `averaged`.
constexpr unsigned kAveraged = 1;
constexpr unsigned kStalled = 2;

bool continues(const wire::Spell& spell, const wire::Spell& next) {
  const auto counts = [](const wire::Spell& one) {
    return one.received_packets() + one.socket_dropped_packets() > 0;
  };
  return spell.until() == next.from() && spell.lease_state() == next.lease_state() &&
         spell.averaged() == next.averaged() && spell.stalled() == next.stalled() && !counts(spell) &&
         !counts(next);
}

// A page ends only where the key changes.
template <typename Row>
void write_pages(Database& database, const char* insert, Second second, std::span<const Row> rows) {
  while (!rows.empty()) {
    const Key last_key = rows[std::min(rows.size(), kLinesPerPage) - 1].key;
    const std::span<const Row> page(rows.begin(), std::ranges::upper_bound(rows, last_key, {}, &Row::key));
    database.run(insert, second, last_key, Blob{pack(page)});
    rows = rows.subspan(page.size());
  }
}

template <typename Row>
std::vector<Row> read_pages(Database& database, const char* select, Second second, KeyRange keys,
                            std::optional<std::vector<Row>> (*unpack_page)(std::string_view)) {
  std::vector<Row> found;
  for (Rows rows = database.query(select, second, keys.first); rows.next();) {
    const std::optional<std::vector<Row>> page = unpack_page(rows.bytes(0));
    if (!page || page->empty()) throw_damaged("a stored second is damaged");
    std::ranges::copy_if(*page, std::back_inserter(found),
                         [&](const Row& row) { return keys.contains(row.key); });
    if (page->back().key >= keys.last) break;
  }
  return found;
}

}  // namespace

wire::Statement statement_in(const Rows& rows) {
  std::optional<wire::Statement> statement = unseal<wire::Statement>(rows.bytes(0));
  if (!statement) throw_damaged("a stored statement is damaged");
  return *std::move(statement);
}

ServerLog::ServerLog(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS seconds (
      second INTEGER PRIMARY KEY, footing INTEGER, averaged INTEGER, received INTEGER, socket_dropped INTEGER);
    CREATE TABLE IF NOT EXISTS pages (second INTEGER, last_key INTEGER, lines BLOB, PRIMARY KEY (second, last_key));
    CREATE TABLE IF NOT EXISTS talkers (second INTEGER, last_key INTEGER, page BLOB, PRIMARY KEY (second, last_key));
    CREATE TABLE IF NOT EXISTS ceilings (second INTEGER, last_key INTEGER, lines BLOB, PRIMARY KEY (second, last_key));
    CREATE TABLE IF NOT EXISTS statements (until INTEGER PRIMARY KEY, statement BLOB);
    CREATE TABLE IF NOT EXISTS peers (server INTEGER PRIMARY KEY, since INTEGER);
    CREATE TABLE IF NOT EXISTS marks (name TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS log_header (name TEXT PRIMARY KEY, value INTEGER) WITHOUT ROWID;
  )");
  hidden_until_ = database_.integer("SELECT value FROM log_header WHERE name = 'hidden_until'");
}

void ServerLog::append(Second second, const Condition& condition, std::span<const Line> lines,
                       std::span<const Talker> talkers, std::span<const Line> ceilings) {
  auto transaction = database_.begin();
  database_.run("INSERT INTO seconds VALUES (?, ?, ?, ?, ?)", second, condition.lease_state,
                (condition.averaged ? kAveraged : 0) | (condition.stalled ? kStalled : 0),
                condition.received_packets, condition.socket_dropped_packets);
  write_pages(database_, "INSERT INTO pages VALUES (?, ?, ?)", second, lines);
  write_pages(database_, "INSERT INTO talkers VALUES (?, ?, ?)", second, talkers);
  write_pages(database_, "INSERT INTO ceilings VALUES (?, ?, ?)", second, ceilings);
  transaction.commit();
}

void ServerLog::amend(Second second, std::vector<Line> more_lines, std::vector<Line> more_ceilings) {
  std::ranges::copy(lines(second), std::back_inserter(more_lines));
  std::ranges::copy(ceilings(second), std::back_inserter(more_ceilings));
  auto transaction = database_.begin();
  database_.run("UPDATE seconds SET averaged = averaged | ? WHERE second = ?", kAveraged, second);
  database_.run("DELETE FROM pages WHERE second = ?", second);
  database_.run("DELETE FROM ceilings WHERE second = ?", second);
  write_pages<Line>(database_, "INSERT INTO pages VALUES (?, ?, ?)", second,
                    sorted_and_merged(std::move(more_lines)));
  write_pages<Line>(database_, "INSERT INTO ceilings VALUES (?, ?, ?)", second,
                    sorted_and_merged(std::move(more_ceilings)));
  transaction.commit();
}

void ServerLog::append(const wire::Statement& statement) {
  database_.run("INSERT OR REPLACE INTO statements VALUES (?, ?)", statement.until(),
                Blob{seal(statement.SerializeAsString())});
}

bool ServerLog::is_marked_running() {
  return database_.integer("SELECT count(*) FROM marks WHERE name = 'running'") > 0;
}

void ServerLog::mark_running(bool running) {
  database_.run(running ? "INSERT OR IGNORE INTO marks VALUES ('running')"
                        : "DELETE FROM marks WHERE name = 'running'");
}

void ServerLog::forget_from(Second second) {
  auto transaction = database_.begin();
  database_.run("DELETE FROM statements WHERE until > ?", second);
  database_.run("DELETE FROM seconds WHERE second >= ?", second);
  database_.run("DELETE FROM pages WHERE second >= ?", second);
  database_.run("DELETE FROM talkers WHERE second >= ?", second);
  database_.run("DELETE FROM ceilings WHERE second >= ?", second);
  store_hidden_until(std::min(hidden_until_, second));
  transaction.commit();
  hidden_until_ = std::min(hidden_until_, second);
}

consensus::RegionId ServerLog::region() {
  return database_.integer("SELECT value FROM log_header WHERE name = 'region'");
}

void ServerLog::store_region(consensus::RegionId region) {
  database_.run("INSERT OR REPLACE INTO log_header VALUES ('region', ?)", region);
}

void ServerLog::store_hidden_until(Second second) {
  database_.run("INSERT OR REPLACE INTO log_header VALUES ('hidden_until', ?)", second);
}

void ServerLog::take_statements(Second until, const std::function<void(wire::Statement)>& take) {
  for (Rows rows = database_.query("SELECT statement FROM statements WHERE until <= ? ORDER BY until", until);
       rows.next();)
    take(statement_in(rows));
  database_.run("DELETE FROM statements WHERE until <= ?", until);
}

void ServerLog::store_revealed(Span span) {
  database_.run("DELETE FROM seconds WHERE second < ? AND (second < ? OR second >= ?)", hidden_until_,
                span.from, span.until);
  store_hidden_until(0);
}

Peers ServerLog::roster() {
  Peers servers;
  for (Rows rows = database_.query("SELECT server FROM peers"); rows.next();) servers.insert(rows.integer(0));
  return servers;
}

void ServerLog::store_roster(const Peers& servers) {
  auto transaction = database_.begin();
  database_.run("DELETE FROM peers");
  for (const std::uint16_t server : servers) database_.run("INSERT INTO peers VALUES (?, 0)", server);
  transaction.commit();
}

void ServerLog::expire_statements(Second now) {
  database_.run("DELETE FROM statements WHERE until > ? AND until < ?", hidden_until_,
                now - kStatementRetention);
}

void ServerLog::prune(Second now) {
  prune_detail(now - kDetailRetention);
  while (database_.used_bytes() > kMaxLogBytes) {
    const Span held = seconds_from(0);
    if (held.length() == 0) return;
    prune_detail(held.from + 60);
  }
}

void ServerLog::prune_detail(Second before) {
  // In this order, a second that is listed always has its pages.
  database_.run("DELETE FROM seconds WHERE second < ?", before);
  database_.run("DELETE FROM pages WHERE second < ?", before);
  database_.run("DELETE FROM talkers WHERE second < ?", before);
  database_.run("DELETE FROM ceilings WHERE second < ?", before);
}

std::vector<Line> ServerLog::lines(Second second, KeyRange keys) {
  return read_pages(database_, "SELECT lines FROM pages WHERE second = ? AND last_key >= ? ORDER BY last_key",
                    second, keys, unpack);
}

std::vector<Line> ServerLog::ceilings(Second second, KeyRange keys) {
  return read_pages(database_,
                    "SELECT lines FROM ceilings WHERE second = ? AND last_key >= ? ORDER BY last_key", second,
                    keys, unpack);
}

std::vector<Talker> ServerLog::talkers(Second second, KeyRange keys) {
  return read_pages(database_,
                    "SELECT page FROM talkers WHERE second = ? AND last_key >= ? ORDER BY last_key", second,
                    keys, unpack_talkers);
}

KeyRange ServerLog::keys_of_next(std::size_t count, Second second, Key first) {
  const Key last = database_.integer(
      "SELECT last_key FROM pages WHERE second = ? AND last_key >= ? ORDER BY last_key LIMIT 1 OFFSET ?",
      second, first, (count - 1) / kLinesPerPage);
  return last == 0 ? KeyRange{.first = first} : KeyRange{first, last};
}

bool is_out_of_service(const wire::Spell& spell) {
  const auto state = static_cast<LeaseState>(spell.lease_state());
  return state == LeaseState::kStarting || state == LeaseState::kStopped;
}

Span ServerLog::with_whole_stalls(Span span) {
  const auto is_late = [&](Second second) {
    return database_.integer("SELECT count(*) FROM seconds WHERE second = ? AND averaged != 0", second) > 0;
  };
  Span whole = span;
  for (Second second = span.from - 1; second >= span.from - kBacklogSeconds; --second) {
    if (is_late(second)) whole.from = second;
  }
  while (is_late(whole.from - 1)) --whole.from;
  for (Second second = span.until - kBacklogSeconds; second < span.until || is_late(second); ++second) {
    if (is_late(second)) whole.until = second + 1 + kBacklogSeconds;
  }
  return whole;
}

std::vector<wire::Spell> ServerLog::spells(Span span) {
  std::vector<wire::Spell> spells;
  Rows rows = database_.query("SELECT * FROM seconds WHERE second >= ? ORDER BY second",
                              std::max(span.from, hidden_until_));
  Second backlog_until = 0;
  while (rows.next() && rows.integer(0) < std::max(span.until, backlog_until)) {
    wire::Spell spell;
    spell.set_from(rows.integer(0));
    spell.set_until(spell.from() + 1);
    spell.set_lease_state(rows.integer(1));
    const auto flags = static_cast<unsigned>(rows.integer(2));
    spell.set_averaged((flags & kAveraged) != 0);
    spell.set_stalled((flags & kStalled) != 0);
    spell.set_socket_dropped_packets(rows.integer(4));
    if (spell.socket_dropped_packets() > 0 && (span.contains(spell.from()) || spell.averaged())) {
      backlog_until = spell.until() + kBacklogSeconds;
    }
    if (spell.from() < backlog_until || is_out_of_service(spell)) spell.set_received_packets(rows.integer(3));
    if (!spells.empty() && continues(spells.back(), spell)) {
      spells.back().set_until(spell.until());
    } else {
      spells.push_back(std::move(spell));
    }
  }
  return spells;
}

Span ServerLog::seconds_from(Second from) {
  const Second first = database_.integer("SELECT min(second) FROM seconds WHERE second >= ?", from);
  if (first == 0) return {from, from};
  return {first, database_.integer("SELECT max(second) FROM seconds") + 1};
}

void ServerLog::statements(Second after, const std::function<bool(wire::Statement)>& visit) {
  Rows rows = database_.query("SELECT statement FROM statements WHERE until > ? ORDER BY until", after);
  while (rows.next() && visit(statement_in(rows))) {
  }
}

bool ServerLog::has_statement_in(Span span) {
  Rows rows =
      database_.query("SELECT statement FROM statements WHERE until > ? ORDER BY until LIMIT 1", span.from);
  return rows.next() && statement_in(rows).from() < span.until;
}

bool ServerLog::has_statement_ending_at(Second second) {
  return database_.integer("SELECT count(*) FROM statements WHERE until = ?", second) > 0;
}

std::optional<wire::Statement> ServerLog::last_statement() {
  Rows rows = database_.query("SELECT statement FROM statements ORDER BY until DESC LIMIT 1");
  if (!rows.next()) return std::nullopt;
  return statement_in(rows);
}

}  // namespace tidegate::telemetry
