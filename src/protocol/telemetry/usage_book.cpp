#include "telemetry/usage_book.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

// A row for each group and interval would be 260 million rows a month at 30,000 groups.
constexpr Key kKeysPerPage = 256;
constexpr int kInventoryLength = 2016;

}  // namespace

bool Account::admit(std::uint16_t server, const wire::Statement& statement, Coverage& coverage) {
  if (!is_well_formed(statement) || statement.from() < until) return false;
  const bool newcomer = until == 0 && statement.first();
  // An empty disk cannot know that its server crashed in the very second that it starts with.
  const bool partial = statement.partial() || (statement.first() && statement.from() == until && !stopped);
  began = newcomer || began == 0 ? statement.from() : std::min(began, statement.from());
  until = statement.until();
  stopped = statement.stopped();
  return coverage.admit(server, statement, newcomer, partial);
}

UsageBook::UsageBook(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS marks (name TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS accounts (server INTEGER PRIMARY KEY, began INTEGER, until INTEGER, stopped INTEGER);
    CREATE TABLE IF NOT EXISTS intervals (start INTEGER PRIMARY KEY, covered INTEGER, coverage BLOB);
    CREATE TABLE IF NOT EXISTS sums (start INTEGER, page INTEGER, tallies BLOB, PRIMARY KEY (start, page));
    CREATE TABLE IF NOT EXISTS names (serial INTEGER PRIMARY KEY, name TEXT);
    CREATE INDEX IF NOT EXISTS serials ON names (name);
    CREATE TABLE IF NOT EXISTS deletions (serial INTEGER PRIMARY KEY, second INTEGER);
    CREATE INDEX IF NOT EXISTS deletions_by_time ON deletions (second);
  )");
  whole_ = database_.integer("SELECT count(*) FROM marks WHERE name = 'whole'") > 0;
  for (Rows rows = database_.query("SELECT * FROM accounts"); rows.next();) {
    accounts_[rows.integer(0)] = {rows.integer(1), rows.integer(2), rows.integer(3) != 0};
  }
}

void UsageBook::mark_whole() {
  database_.run("INSERT OR IGNORE INTO marks VALUES ('whole')");
  whole_ = true;
}

void UsageBook::expect(std::uint16_t server, Second now) {
  if (accounts_.contains(server)) return;
  store(server, Account{.began = now});
  accounts_[server] = {.began = now};
}

void UsageBook::add(std::uint16_t server, const wire::Statement& statement) {
  const Second start = interval_of(statement.from());
  Account account = accounts_.contains(server) ? accounts_.at(server) : Account{};
  auto transaction = database_.begin();
  if (Coverage covered = coverage(start); account.admit(server, statement, covered)) {
    Tallies more;
    add_to(more, statement.tallies());
    add_tallies(start, more);
    store(start, covered);
  }
  store(server, account);
  transaction.commit();
  accounts_[server] = account;
}

void UsageBook::adopt(Second start, const Coverage& coverage, const Tallies& tallies) {
  if (!coverage.exceeds(this->coverage(start))) return;
  auto transaction = database_.begin();
  database_.run("DELETE FROM sums WHERE start = ?", start);
  add_tallies(start, tallies);
  store(start, coverage);

  Accounts accounts = accounts_;
  for (const auto& [server, part] : coverage.parts()) {
    Account& account = accounts[server];
    if (account.began == 0 || account.began >= start + kInterval) account.began = start;
    // A whole book may hold an earlier interval that it could not replace, and still needs statements for it.
    if (!whole_ && start + part.reached > account.until) {
      account.until = start + part.reached;
      account.stopped = part.stopped;
    }
    store(server, account);
  }
  transaction.commit();
  accounts_ = std::move(accounts);
}

Coverage UsageBook::coverage(Second start) {
  Rows rows = database_.query("SELECT coverage FROM intervals WHERE start = ?", start);
  return rows.next() ? Coverage(rows.message<wire::Coverage>(0)) : Coverage();
}

Tallies UsageBook::tallies(Second start, KeyRange keys) {
  Tallies tallies;
  Rows rows =
      database_.query("SELECT tallies FROM sums WHERE start = ? AND page BETWEEN ? AND ? ORDER BY page",
                      start, keys.first / kKeysPerPage, keys.last / kKeysPerPage);
  while (rows.next()) add_to(tallies, rows.message<wire::Tallies>(0), keys);
  return tallies;
}

wire::Answer::Inventory UsageBook::inventory(Second from) {
  wire::Answer::Inventory inventory;
  Rows rows = database_.query("SELECT start, covered FROM intervals WHERE start >= ? ORDER BY start LIMIT ?",
                              from, kInventoryLength);
  while (rows.next()) {
    inventory.add_starts(rows.integer(0));
    inventory.add_covered_seconds(rows.integer(1));
  }
  inventory.set_names(name_count());
  inventory.set_more(inventory.starts_size() == kInventoryLength);
  return inventory;
}

Second UsageBook::covered_seconds(Second start) {
  return database_.integer("SELECT covered FROM intervals WHERE start = ?", start);
}

void UsageBook::name(std::span<const NamedGroup> groups) {
  auto transaction = database_.begin();
  for (const NamedGroup& group : groups) {
    database_.run("INSERT OR IGNORE INTO names VALUES (?, ?)", group.serial, group.name);
    database_.run("DELETE FROM deletions WHERE serial = ?", group.serial);
  }
  transaction.commit();
}

void UsageBook::keep_only(const absl::flat_hash_set<Serial>& existing, Second now) {
  auto transaction = database_.begin();
  std::vector<Serial> misfiled;
  for (Rows rows = database_.query("SELECT serial, second FROM names LEFT JOIN deletions USING (serial)");
       rows.next();) {
    if (existing.contains(rows.integer(0)) == (rows.integer(1) != 0)) misfiled.push_back(rows.integer(0));
  }
  for (const Serial serial : misfiled) {
    if (existing.contains(serial)) {
      database_.run("DELETE FROM deletions WHERE serial = ?", serial);
    } else {
      database_.run("INSERT INTO deletions VALUES (?, ?)", serial, now);
    }
  }
  transaction.commit();
}

wire::Answer::Names UsageBook::names_after(Serial after, std::size_t limit) {
  wire::Answer::Names names;
  Rows rows = database_.query(
      "SELECT serial, name, second FROM names LEFT JOIN deletions USING (serial) WHERE serial > ? "
      "ORDER BY serial LIMIT ?",
      after, limit);
  while (rows.next()) {
    names.add_serials(rows.integer(0));
    names.add_names(rows.bytes(1));
    names.add_deleted_at(rows.integer(2));
  }
  return names;
}

// A name comes with its time of deletion, or the books would hand an expired one to and fro for good.
void UsageBook::adopt(const wire::Answer::Names& names, Second now) {
  auto transaction = database_.begin();
  for (int row = 0; row < std::min({names.serials_size(), names.names_size(), names.deleted_at_size()});
       ++row) {
    const bool expired = names.deleted_at(row) != 0 && names.deleted_at(row) < now - kBookRetention;
    if (expired || name_of(names.serials(row))) continue;
    database_.run("INSERT INTO names VALUES (?, ?)", names.serials(row), names.names(row));
    if (names.deleted_at(row) == 0) continue;
    database_.run("INSERT OR REPLACE INTO deletions VALUES (?, ?)", names.serials(row),
                  names.deleted_at(row));
  }
  transaction.commit();
}

std::int64_t UsageBook::name_count() { return database_.integer("SELECT count(*) FROM names"); }

std::vector<NamedGroup> UsageBook::groups_after(Serial after, std::size_t limit) {
  std::vector<NamedGroup> groups;
  Rows rows = database_.query("SELECT * FROM names WHERE serial > ? ORDER BY serial LIMIT ?", after, limit);
  while (rows.next()) groups.push_back({static_cast<Serial>(rows.integer(0)), rows.bytes(1)});
  return groups;
}

std::vector<Serial> UsageBook::serials_named(const std::string& name) {
  std::vector<Serial> serials;
  Rows rows = database_.query("SELECT serial FROM names WHERE name = ? ORDER BY serial", name);
  while (rows.next()) serials.push_back(rows.integer(0));
  return serials;
}

std::optional<std::string> UsageBook::name_of(Serial serial) {
  Rows rows = database_.query("SELECT name FROM names WHERE serial = ?", serial);
  if (!rows.next()) return std::nullopt;
  return rows.bytes(0);
}

void UsageBook::prune(Second now) {
  auto transaction = database_.begin();
  database_.run("DELETE FROM intervals WHERE start < ?", now - kBookRetention);
  database_.run("DELETE FROM sums WHERE start < ?", now - kBookRetention);
  database_.run("DELETE FROM names WHERE serial IN (SELECT serial FROM deletions WHERE second < ?)",
                now - kBookRetention);
  database_.run("DELETE FROM deletions WHERE second < ?", now - kBookRetention);
  transaction.commit();
}

void UsageBook::add_tallies(Second start, const Tallies& more) {
  for (auto it = more.begin(); it != more.end();) {
    const Key page = it->first / kKeysPerPage;
    const KeyRange keys{page * kKeysPerPage, (page + 1) * kKeysPerPage - 1};
    Tallies sums = tallies(start, keys);
    for (; it != more.end() && keys.contains(it->first); ++it) sums[it->first] += it->second;
    database_.run("INSERT INTO sums VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET tallies = excluded.tallies",
                  start, page, Blob{to_wire(sums).SerializeAsString()});
  }
}

void UsageBook::store(Second start, const Coverage& coverage) {
  database_.run("INSERT OR REPLACE INTO intervals VALUES (?, ?, ?)", start, coverage.covered_seconds(),
                Blob{coverage.to_wire().SerializeAsString()});
}

void UsageBook::store(std::uint16_t server, const Account& account) {
  database_.run("INSERT OR REPLACE INTO accounts VALUES (?, ?, ?, ?)", server, account.began, account.until,
                account.stopped);
}

}  // namespace tidegate::telemetry
