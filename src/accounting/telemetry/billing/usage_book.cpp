#include "telemetry/billing/usage_book.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/node_id.h"
#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {
namespace {

// A row for each group and interval would be 260 million rows a month at 30,000 groups.
constexpr Key kKeysPerPage = 256;
constexpr int kInventoryLength = 2016;
constexpr Second kBriefAbsence = 40;  // Books are compared every 30 s.

// Of the fields that decide which statements are asked for, and where gaps end.
std::string ending_of(const ServerAccount& account) {
  return fmt::format("{} {} {} {} {}", account.until, account.stopped, account.removed, account.hearsay.until,
                     account.hearsay.drained);
}

std::uint32_t check_of(const ServerAccount& account) {
  return checksum_of(fmt::format("{} {}", account.began, ending_of(account)));
}

}  // namespace

UsageBook::UsageBook(Database& database)
    : database_(database), known_roster_(database), spares_(database), late_starts_(database) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS marks (name TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS accounts (server INTEGER PRIMARY KEY, began INTEGER, until INTEGER, stopped INTEGER);
    CREATE TABLE IF NOT EXISTS intervals (start INTEGER PRIMARY KEY, covered INTEGER, coverage BLOB);
    CREATE TABLE IF NOT EXISTS sums (start INTEGER, page INTEGER, tallies BLOB, PRIMARY KEY (start, page));
    CREATE TABLE IF NOT EXISTS sum_checks (
      start INTEGER, page INTEGER, checksum INTEGER, PRIMARY KEY (start, page)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS tenures (
      server INTEGER PRIMARY KEY, removed INTEGER, heard_until INTEGER, heard_stopped INTEGER, checksum INTEGER);
    CREATE TABLE IF NOT EXISTS sightings (server INTEGER, second INTEGER, PRIMARY KEY (server, second)) WITHOUT ROWID;
  )");
  whole_ = database_.integer("SELECT count(*) FROM marks WHERE name = 'whole'") > 0;
  has_unsealed_ = database_.integer("SELECT count(*) FROM marks WHERE name = 'sealed'") == 0;
  for (Rows rows = database_.query("SELECT * FROM sightings WHERE second > 0"); rows.next();)
    sightings_.emplace(rows.integer(0), rows.integer(1));
  open_lost_history();
  open_span_sums();
  open_names();
  open_accounts();
  compared_at_ = booked_until();
  // An earlier release has not stored it.
  if (known_roster_.followed_until() == 0) known_roster_.follow_until(booked_until());
}

Second UsageBook::booked_until() const {
  Second until = 0;
  for (const auto& [server, account] : accounts_) until = std::max(until, account.until);
  return until;
}

void UsageBook::open_accounts() {
  // Earlier releases noted no removals, and took a server to have left with its last statement.
  Rows rows = database_.query(
      "SELECT accounts.*, coalesce(removed, max(until, 1)), coalesce(heard_until, until), "
      "coalesce(heard_stopped, stopped), checksum IS NULL, checksum FROM accounts LEFT JOIN tenures USING "
      "(server)");
  while (rows.next()) {
    const ServerAccount account{rows.integer(1),
                                rows.integer(2),
                                rows.integer(3) != 0,
                                rows.integer(4),
                                {rows.integer(5), rows.integer(6) != 0}};
    const bool is_checked = rows.integer(8) == check_of(account) ||
                            rows.integer(8) == checksum_of(ending_of(account));  // As it once was.
    const bool sound = rows.integer(7) != 0 || is_checked;
    // A damaged account is opened anew, and the intervals' coverage keeps statements from counting twice.
    if (sound) {
      accounts_[rows.integer(0)] = account;
    } else if (const Second began = first_booked(rows.integer(0)); began != 0) {
      accounts_[rows.integer(0)] = {.began = began, .hearsay = {began + 1}};  // It is no newcomer.
    }
  }
}

Second UsageBook::first_booked(std::uint16_t server) {
  for (Rows rows = database_.query("SELECT start, coverage FROM intervals ORDER BY start"); rows.next();) {
    const Coverage coverage(unseal<wire::Coverage>(rows.bytes(1)).value_or(wire::Coverage{}));
    if (coverage.part(server).reached > 0) return rows.integer(0) + coverage.part(server).first_second();
  }
  return 0;
}

void UsageBook::mark_whole() {
  database_.run("INSERT OR IGNORE INTO marks VALUES ('whole')");
  whole_ = true;
}

void UsageBook::set_roster(const wire::Roster& roster, Second now) {
  // If this replica has been away, a newcomer may have forwarded all that time. Its first statement will
  // tell.
  const Second began = compared_at_ != 0 && compared_at_ < now - kBriefAbsence ? compared_at_ : now;
  for (const std::uint32_t server : roster.servers()) {
    if (!accounts_.contains(server)) update(server, {.began = began});
  }
  // A server that an old roster lacks has not left.
  if (roster.version() < known_roster_.version()) return;
  for (const auto& [server, held] : accounts_) {
    const bool listed = std::ranges::binary_search(roster.servers(), server);
    if (listed == (held.removed == 0)) continue;
    if (listed) {
      readmit(server);
    } else {
      ServerAccount account = held;
      account.removed = now;
      update(server, account);
    }
  }
  if (!known_roster_.get()) known_roster_.raise(roster);
}

// An account has one tenure, so the time between two is booked as idle. That needs a replica that watched:
// one that was away cannot tell how long the server has been back.
void UsageBook::readmit(std::uint16_t server) {
  ServerAccount account = accounts_.at(server);
  const Second left = account.served_until();
  Span absent{account.last().drained ? left : interval_of(left) + kInterval, current_until_};
  absent.from = std::max(absent.from, absent.until - kBookRetention);
  if (std::ranges::binary_search(current_.servers(), server)) absent = {};
  auto transaction = database_.begin();
  excuse(server, absent);
  // It may forward again, and its last removal must pass for that of no later tenure. One that an earlier
  // release never heard has not been removed, and is still a newcomer.
  if (account.removed >= account.began)
    account.hearsay = {std::max({account.last().until, account.removed, absent.until - 1}) + 1};
  account.removed = 0;
  store(server, account);
  transaction.commit();
  accounts_[server] = account;
  if (absent.until != 0) late_starts_.note_addition(server, std::max(absent.from, absent.until));
}

void UsageBook::adopt_tenures(const wire::Answer::Inventory& theirs) {
  for (const wire::Answer::Tenure& tenure : theirs.tenures()) {
    if (tenure.server() >= kMaxNodeIndex || tenure.began() <= 0) continue;
    const ServerAccount held =
        accounts_.contains(tenure.server()) ? accounts_.at(tenure.server()) : ServerAccount{};
    ServerAccount account = held;
    account.learn(tenure);
    if (account != held) update(tenure.server(), account);
  }
  for (const wire::Statement::Sighting& sighting : theirs.sightings()) {
    const auto account = accounts_.find(std::min<std::uint32_t>(sighting.server(), kMaxNodeIndex));
    if (account != accounts_.end() && std::max<Second>(account->second.until, 1) <= sighting.second() &&
        !sightings_.contains({account->first, sighting.second()}))
      note_running(account->first, sighting.second());
  }
  for (const auto& [end, start] : theirs.lost_periods()) note_lost({start, end});
  if (theirs.has_known_roster()) known_roster_.raise(theirs.known_roster());
  note_founding(theirs.founded());
}

void UsageBook::add(std::uint16_t server, const wire::Statement& statement) {
  book(server, statement, [&](ServerAccount& account, Coverage& coverage) {
    const bool is_new = account.admit(server, statement, coverage);
    // A coverage takes no idle time from before the statements that it has, and adopted ones come late.
    if (statement.adopted() && statement.idle())
      coverage.excuse(server, {statement.from(), statement.until()});
    return is_new;
  });
  late_starts_.note_statement(server, statement);
}

void UsageBook::rewind(std::uint16_t server) {
  if (!accounts_.contains(server)) return;
  ServerAccount account = accounts_.at(server);
  account.hearsay = account.last();
  account.until = 0;
  account.stopped = false;
  update(server, account);
}

// The account stays where it is, since the server may still give the statements before this one.
bool UsageBook::merge(const wire::Spare& spare) {
  const wire::Statement& statement = spare.statement();
  if (spare.server() >= kMaxNodeIndex || !accounts_.contains(spare.server())) return false;
  return book(spare.server(), statement, [&](ServerAccount&, Coverage& coverage) {
    return coverage.admit(spare.server(),
                          {.span = {statement.from(), statement.until()}, .stopped = statement.stopped()});
  });
}

bool UsageBook::book(std::uint16_t server, const wire::Statement& statement,
                     const std::function<bool(ServerAccount&, Coverage&)>& admit) {
  if (!is_well_formed(statement)) return false;
  std::map<Second, Coverage> stored;
  std::map<Second, Coverage> coverages;
  const auto coverage_of = [&](Second start) -> Coverage& {
    if (!coverages.contains(start)) coverages[start] = stored[start] = coverage(start);
    return coverages[start];
  };
  ServerAccounts accounts = accounts_;
  Sightings sightings = sightings_;
  const Second start = interval_of(statement.from());
  LostHistory lost = lost_;
  const bool is_new = admit(accounts[server], coverage_of(start));
  note_sightings(server, statement, coverage_of(start), sightings);
  settle_sightings(sightings, accounts, undecided_, coverage_of);
  coverage_of(start).note_roster(statement);
  lost.note_statement(statement, accounts[server]);

  auto transaction = database_.begin();
  const auto add_bytes = [this](Second interval, const wire::Tallies& tallies) {
    Tallies more;
    add_to(more, tallies);
    add_tallies(interval, more);
  };
  if (is_new && !statement.idle()) {
    add_bytes(start, statement.tallies());
    spares_.keep(server, statement);
  }
  const Second earlier = interval_of(statement.remainder().second());
  if (statement.has_remainder() && coverage_of(earlier).admit_remainder(server, statement.remainder()))
    add_bytes(earlier, statement.remainder().tallies());
  store(lost);
  for (const auto& [changed, covered] : coverages) {
    if (covered != stored[changed]) store(changed, covered);
  }
  for (const auto& [changed, account] : accounts) {
    if (!accounts_.contains(changed) || account != accounts_.at(changed)) store(changed, account);
  }
  store(sightings);
  transaction.commit();
  accounts_ = std::move(accounts);
  sightings_ = std::move(sightings);
  lost_ = std::move(lost);
  return is_new;
}

void UsageBook::note_running(std::uint16_t server, Second second) {
  sightings_.emplace(server, second);
  database_.run("INSERT OR IGNORE INTO sightings VALUES (?, ?)", server, second);
}

void UsageBook::note_drained(std::uint16_t server) {
  if (!accounts_.contains(server)) return;
  ServerAccount account = accounts_.at(server);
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
    if (wiser != Coverage{} && wiser.digest() != digest(start)) store(start, wiser);
    return;
  }
  coverage.succeed(ours);
  auto transaction = database_.begin();
  if (has_span_sums_) add_to_span_sums(start, this->tallies(start), /*takes_back=*/true);
  erase({start, start + 1});
  add_tallies(start, tallies);
  store(start, coverage);

  ServerAccounts accounts = accounts_;
  for (const auto& [server, part] : coverage.parts()) {
    if (part.reached == 0) continue;
    ServerAccount& account = accounts[server];
    const Second first = start + part.first_second();
    // Or the roster's guess would pass for a statement's word from here on.
    const bool guessed = account.began == 0 || (!whole_ && account.last().until == 0);
    account.began = guessed ? first : std::min(account.began, first);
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
  if (!damaged_.empty()) database_.run("DELETE FROM span_sums");
  for (const Serial serial : damaged_names_) discard_name(serial);
  transaction.commit();
  damaged_.clear();
  damaged_names_.clear();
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

KeyRange UsageBook::page_of(Key key) {
  const Key first = key - key % kKeysPerPage;
  return {first, first + kKeysPerPage - 1};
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
    if (!page || (is_sealed(stored) && (!check || check.mapped() != checksum_of(stored))))
      throw_damage(start);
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
  if (known_roster_.get()) *inventory.mutable_known_roster() = *known_roster_.get();
  for (const auto& [server, second] : sightings_) {
    wire::Statement::Sighting& sighting = *inventory.add_sightings();
    sighting.set_server(server);
    sighting.set_second(second);
  }
  inventory.set_founded(lost_.founded);
  inventory.mutable_lost_periods()->insert(lost_.start_by_end.begin(), lost_.start_by_end.end());
  inventory.set_names(name_count());
  inventory.set_more(inventory.starts_size() == kInventoryLength);
  return inventory;
}

std::int64_t UsageBook::digest(Second start) {
  return database_.integer("SELECT covered FROM intervals WHERE start = ?", start);
}

std::optional<Second> UsageBook::oldest_interval() {
  const Second start = database_.integer("SELECT min(start) FROM intervals");
  return start == 0 ? std::nullopt : std::optional(start);
}

Second UsageBook::interval_before(Second second) {
  return database_.integer("SELECT max(start) FROM intervals WHERE start < ?", second);
}

KeyRange UsageBook::pages_from(Second start, Key first, int pages) {
  const Key next =
      database_.integer("SELECT page FROM sums WHERE start = ? AND page >= ? ORDER BY page LIMIT 1 OFFSET ?",
                        start, first / kKeysPerPage, pages);
  return next == 0 ? KeyRange{.first = first} : KeyRange{first, next * kKeysPerPage - 1};
}

Second UsageBook::expiry_clock(Second now) {
  const Second oldest = oldest_interval().value_or(now);
  if (oldest >= now - kBookRetention) return now;
  // Servers state the time of a leap as idle, so only intervals with recorded seconds fill a book.
  const Second last_kept = database_.integer(
      "SELECT start FROM intervals WHERE covered % ? != 0 ORDER BY start DESC LIMIT 1 OFFSET ?",
      Coverage::kDigestUnit, kBookRetention / kInterval - 1);
  return std::min(now, std::max(oldest, last_kept) + kBookRetention);
}

void UsageBook::prune(Second now) {
  auto transaction = database_.begin();
  erase({0, now - kBookRetention});
  spares_.drop({0, now - kBookRetention});
  database_.run("DELETE FROM span_sums WHERE until < ?", now);
  listed_.clear();
  database_.run("DELETE FROM name_checks WHERE serial IN (SELECT serial FROM deletions WHERE second < ?)",
                now - kBookRetention);
  database_.run("DELETE FROM names WHERE serial IN (SELECT serial FROM deletions WHERE second < ?)",
                now - kBookRetention);
  database_.run("DELETE FROM deletions WHERE second < ?", now - kBookRetention);
  transaction.commit();
}

void UsageBook::add_tallies(Second start, const Tallies& more) {
  for (auto it = more.begin(); it != more.end();) {
    const Key page = it->first / kKeysPerPage;
    const KeyRange keys = page_of(it->first);
    Tallies sums = tallies(start, keys);
    for (; it != more.end() && keys.contains(it->first); ++it) sums[it->first] += it->second;
    const std::string stored = seal(to_wire(sums).SerializeAsString());
    database_.run("INSERT INTO sums VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET tallies = excluded.tallies",
                  start, page, Blob{stored});
    database_.run("INSERT OR REPLACE INTO sum_checks VALUES (?, ?, ?)", start, page, checksum_of(stored));
  }
  add_to_span_sums(start, more);
  list_unnamed(more);
}

void UsageBook::store(Second start, const Coverage& coverage) {
  wire::Coverage columns = coverage.to_wire();
  const std::string stored = seal(columns.SerializeAsString());
  database_.run("INSERT OR REPLACE INTO intervals VALUES (?, ?, ?)", start,
                coverage.digest(std::move(columns)), Blob{stored});
}

void UsageBook::store(const Sightings& sightings) {
  const auto for_each_extra = [this](const Sightings& these, const Sightings& others, const char* sql) {
    std::vector<Sightings::value_type> extra;
    std::ranges::set_difference(these, others, std::back_inserter(extra));
    for (const auto& [server, second] : extra) database_.run(sql, server, second);
  };
  for_each_extra(sightings_, sightings, "DELETE FROM sightings WHERE server = ? AND second = ?");
  for_each_extra(sightings, sightings_, "INSERT OR IGNORE INTO sightings VALUES (?, ?)");
}

void UsageBook::store(std::uint16_t server, const ServerAccount& account) {
  database_.run("INSERT OR REPLACE INTO accounts VALUES (?, ?, ?, ?)", server, account.began, account.until,
                account.stopped);
  database_.run("INSERT OR REPLACE INTO tenures VALUES (?, ?, ?, ?, ?)", server, account.removed,
                account.hearsay.until, account.hearsay.drained, check_of(account));
}

void UsageBook::update(std::uint16_t server, const ServerAccount& account) {
  auto transaction = database_.begin();
  store(server, account);
  transaction.commit();
  accounts_[server] = account;
}

}  // namespace tidegate::telemetry
