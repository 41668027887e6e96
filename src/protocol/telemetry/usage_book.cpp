#include "telemetry/usage_book.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/node_id.h"
#include "telemetry/seal.h"

namespace tidegate::telemetry {
namespace {

// A row for each group and interval would be 260 million rows a month at 30,000 groups.
constexpr Key kKeysPerPage = 256;
constexpr int kInventoryLength = 2016;

// Of the fields that decide which statements are asked for, and where gaps end.
std::uint32_t check_of(const Account& account) {
  return checksum_of(fmt::format("{} {} {} {} {}", account.until, account.stopped, account.removed,
                                 account.hearsay.until, account.hearsay.drained));
}

}  // namespace

UsageBook::UsageBook(Database& database) : database_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS marks (name TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS accounts (server INTEGER PRIMARY KEY, began INTEGER, until INTEGER, stopped INTEGER);
    CREATE TABLE IF NOT EXISTS intervals (start INTEGER PRIMARY KEY, covered INTEGER, coverage BLOB);
    CREATE TABLE IF NOT EXISTS sums (start INTEGER, page INTEGER, tallies BLOB, PRIMARY KEY (start, page));
    CREATE TABLE IF NOT EXISTS sum_checks (
      start INTEGER, page INTEGER, checksum INTEGER, PRIMARY KEY (start, page)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS names (serial INTEGER PRIMARY KEY, name TEXT);
    CREATE INDEX IF NOT EXISTS serials ON names (name);
    CREATE TABLE IF NOT EXISTS deletions (serial INTEGER PRIMARY KEY, second INTEGER);
    CREATE INDEX IF NOT EXISTS deletions_by_time ON deletions (second);
    CREATE TABLE IF NOT EXISTS tenures (
      server INTEGER PRIMARY KEY, removed INTEGER, heard_until INTEGER, heard_stopped INTEGER, checksum INTEGER);
  )");
  whole_ = database_.integer("SELECT count(*) FROM marks WHERE name = 'whole'") > 0;
  // Earlier releases noted no removals, and took a server to have left with its last statement.
  Rows rows = database_.query(
      "SELECT accounts.*, coalesce(removed, max(until, 1)), coalesce(heard_until, until), "
      "coalesce(heard_stopped, stopped), checksum IS NULL, checksum FROM accounts LEFT JOIN tenures USING "
      "(server)");
  while (rows.next()) {
    const Account account{rows.integer(1),
                          rows.integer(2),
                          rows.integer(3) != 0,
                          rows.integer(4),
                          {rows.integer(5), rows.integer(6) != 0}};
    // A damaged account is opened anew, and the intervals' coverage keeps statements from counting twice.
    const bool sound = rows.integer(7) != 0 || rows.integer(8) == check_of(account);
    accounts_[rows.integer(0)] = sound ? account : Account{.began = account.began};
  }
}

void UsageBook::mark_whole() {
  database_.run("INSERT OR IGNORE INTO marks VALUES ('whole')");
  whole_ = true;
}

void UsageBook::set_roster(const std::set<std::uint16_t>& roster, Second now) {
  for (const std::uint16_t server : roster) {
    if (!accounts_.contains(server)) update(server, {.began = now});
  }
  for (const auto& [server, held] : accounts_) {
    if (roster.contains(server) == (held.removed == 0)) continue;
    Account account = held;
    account.removed = roster.contains(server) ? 0 : now;
    update(server, account);
  }
}

void UsageBook::adopt(const wire::Answer::Tenure& tenure) {
  if (tenure.server() >= kMaxNodeIndex || tenure.began() <= 0) return;
  const Account held = accounts_.contains(tenure.server()) ? accounts_.at(tenure.server()) : Account{};
  Account account = held;
  account.learn(tenure);
  if (account != held) update(tenure.server(), account);
}

void UsageBook::add(std::uint16_t server, const wire::Statement& statement) {
  const Second start = interval_of(statement.from());
  Account account = accounts_.contains(server) ? accounts_.at(server) : Account{};
  auto transaction = database_.begin();
  const Coverage before = coverage(start);
  Coverage covered = before;
  if (account.admit(server, statement, covered)) {
    Tallies more;
    add_to(more, statement.tallies());
    add_tallies(start, more);
  }
  if (covered != before) store(start, covered);
  store(server, account);
  transaction.commit();
  accounts_[server] = account;
}

void UsageBook::note_drained(std::uint16_t server) {
  if (!accounts_.contains(server)) return;
  Account account = accounts_.at(server);
  account.hearsay = std::max(account.hearsay, {account.until, /*drained=*/true});
  if (account != accounts_.at(server)) update(server, account);
}

void UsageBook::adopt(Second start, const wire::Answer::Interval& theirs) {
  const Coverage ours = coverage(start);
  Coverage coverage(theirs.coverage());
  Tallies tallies;
  add_to(tallies, theirs.tallies());
  if (!theirs.has_tallies() || !coverage.exceeds(ours) || lowers_a_sum(start, tallies)) {
    Coverage wiser = ours;
    wiser.learn(coverage);
    if (wiser != ours) store(start, wiser);
    return;
  }
  coverage.succeed(ours);
  auto transaction = database_.begin();
  erase({start, start + 1});
  add_tallies(start, tallies);
  store(start, coverage);

  Accounts accounts = accounts_;
  for (const auto& [server, part] : coverage.parts()) {
    if (part.reached == 0) continue;
    Account& account = accounts[server];
    const Second first = start + part.first_second();
    account.began = account.began == 0 ? first : std::min(account.began, first);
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

bool UsageBook::lowers_a_sum(Second start, const Tallies& tallies) {
  return std::ranges::any_of(this->tallies(start), [&](const auto& ours) {
    const auto theirs = tallies.find(ours.first);
    return ours.second > (theirs == tallies.end() ? 0 : theirs->second);
  });
}

void UsageBook::discard_damage() {
  auto transaction = database_.begin();
  for (const Second start : damaged_) erase({start, start + 1});
  transaction.commit();
  damaged_.clear();
}

void UsageBook::erase(Span starts) {
  database_.run("DELETE FROM intervals WHERE start >= ? AND start < ?", starts.from, starts.until);
  database_.run("DELETE FROM sums WHERE start >= ? AND start < ?", starts.from, starts.until);
  database_.run("DELETE FROM sum_checks WHERE start >= ? AND start < ?", starts.from, starts.until);
}

void UsageBook::throw_damage(Second start) {
  damaged_.insert(start);
  throw StorageError("the usage of one interval is damaged, and will be copied from the other replicas");
}

Coverage UsageBook::coverage(Second start) {
  Rows rows = database_.query("SELECT coverage FROM intervals WHERE start = ?", start);
  if (!rows.next()) return {};
  const std::optional<wire::Coverage> columns = unseal<wire::Coverage>(rows.bytes(0));
  if (!columns) throw_damage(start);
  return Coverage(*columns);
}

// The checksums are kept apart, so that they also show a page that is missing or in another's place. Earlier
// releases store none, and may have rewritten a page after a downgrade.
Tallies UsageBook::tallies(Second start, KeyRange keys) {
  const Key first = keys.first / kKeysPerPage;
  const Key last = keys.last / kKeysPerPage;
  std::map<std::int64_t, std::int64_t> expected;
  for (Rows rows =
           database_.query("SELECT page, checksum FROM sum_checks WHERE start = ? AND page BETWEEN ? AND ?",
                           start, first, last);
       rows.next();) {
    expected[rows.integer(0)] = rows.integer(1);
  }
  Tallies tallies;
  Rows rows =
      database_.query("SELECT page, tallies FROM sums WHERE start = ? AND page BETWEEN ? AND ? ORDER BY page",
                      start, first, last);
  while (rows.next()) {
    const std::string stored = rows.bytes(1);
    const auto check = expected.extract(rows.integer(0));
    const std::optional<wire::Tallies> page = unseal<wire::Tallies>(stored);
    if (!page || (check && is_sealed(stored) && check.mapped() != checksum_of(stored))) throw_damage(start);
    add_to(tallies, *page, keys);
  }
  if (!expected.empty()) throw_damage(start);
  return tallies;
}

wire::Answer::Inventory UsageBook::inventory(Second from) {
  wire::Answer::Inventory inventory;
  Rows rows = database_.query("SELECT start, covered FROM intervals WHERE start >= ? ORDER BY start LIMIT ?",
                              from, kInventoryLength);
  while (rows.next()) {
    inventory.add_starts(rows.integer(0));
    inventory.add_digests(rows.integer(1));
  }
  for (const auto& [server, account] : accounts_) *inventory.add_tenures() = account.tenure(server);
  inventory.set_names(name_count());
  inventory.set_more(inventory.starts_size() == kInventoryLength);
  return inventory;
}

std::int64_t UsageBook::digest(Second start) {
  return database_.integer("SELECT covered FROM intervals WHERE start = ?", start);
}

Span UsageBook::held(Span span, const Accounts& accounts, Second horizon) {
  Second began = horizon;
  for (const auto& [server, account] : accounts) began = std::min(began, account.began);
  const Second oldest = database_.integer("SELECT coalesce(min(start), ?) FROM intervals", horizon);
  const Second until = std::min(span.until, horizon + 1);
  const Second kept_from = std::min(oldest, horizon - kBookRetention + kInterval);
  return {interval_of(std::max({span.from, began, kept_from, until - 1 - kBookRetention + kInterval})),
          until};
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

Second UsageBook::expiry_clock(Second now) {
  const Second oldest = database_.integer("SELECT coalesce(min(start), ?) FROM intervals", now);
  if (oldest >= now - kBookRetention) return now;
  const Second last_kept = database_.integer(
      "SELECT start FROM intervals ORDER BY start DESC LIMIT 1 OFFSET ?", kBookRetention / kInterval - 1);
  return std::min(now, std::max(oldest, last_kept) + kBookRetention);
}

void UsageBook::prune(Second now) {
  auto transaction = database_.begin();
  erase({0, now - kBookRetention});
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
    const std::string stored = seal(to_wire(sums).SerializeAsString());
    database_.run("INSERT INTO sums VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET tallies = excluded.tallies",
                  start, page, Blob{stored});
    database_.run("INSERT OR REPLACE INTO sum_checks VALUES (?, ?, ?)", start, page, checksum_of(stored));
  }
}

void UsageBook::store(Second start, const Coverage& coverage) {
  database_.run("INSERT OR REPLACE INTO intervals VALUES (?, ?, ?)", start, coverage.digest(),
                Blob{seal(coverage.to_wire().SerializeAsString())});
}

void UsageBook::store(std::uint16_t server, const Account& account) {
  database_.run("INSERT OR REPLACE INTO accounts VALUES (?, ?, ?, ?)", server, account.began, account.until,
                account.stopped);
  database_.run("INSERT OR REPLACE INTO tenures VALUES (?, ?, ?, ?, ?)", server, account.removed,
                account.hearsay.until, account.hearsay.drained, check_of(account));
}

void UsageBook::update(std::uint16_t server, const Account& account) {
  auto transaction = database_.begin();
  store(server, account);
  transaction.commit();
  accounts_[server] = account;
}

}  // namespace tidegate::telemetry
