// The names in a UsageBook. Their checksums are kept apart, so that they also show a name that is missing or
// under another serial. Earlier releases store none.
#include <fmt/format.h>

#include <algorithm>

#include "telemetry/billing/usage_book.h"
#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {

std::string stand_in_for(Serial serial) { return fmt::format("#{}", serial); }

void UsageBook::open_names() {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS names (serial INTEGER PRIMARY KEY, name TEXT);
    CREATE INDEX IF NOT EXISTS serials ON names (name);
    CREATE TABLE IF NOT EXISTS deletions (serial INTEGER PRIMARY KEY, second INTEGER);
    CREATE INDEX IF NOT EXISTS deletions_by_time ON deletions (second);
    CREATE TABLE IF NOT EXISTS name_checks (serial INTEGER PRIMARY KEY, checksum INTEGER);
    CREATE INDEX IF NOT EXISTS serials_by_check ON name_checks (checksum);
  )");
  // Rows that are out of order hide from look-ups, and would pass for an earlier release's.
  for (const char* table : {"names", "name_checks"}) database_.check_structure(table);
  auto transaction = database_.begin();
  for (const NamedGroup& group : unchecked_names()) {
    if (const Serial bereft = bereft_of(group.name); bereft != 0) {
      damaged_names_.insert(bereft);
    } else {
      store_name(group.serial, group.name);
    }
  }
  transaction.commit();
}

std::vector<NamedGroup> UsageBook::unchecked_names() {
  std::vector<NamedGroup> groups;
  Rows rows = database_.query(
      "SELECT serial, name FROM names LEFT JOIN name_checks USING (serial) WHERE checksum IS NULL");
  while (rows.next()) groups.push_back({static_cast<Serial>(rows.integer(0)), rows.bytes(1)});
  return groups;
}

void UsageBook::store_name(Serial serial, const std::string& name) {
  if (name == stand_in_for(serial)) ++stand_ins_made_;
  database_.run("INSERT OR REPLACE INTO names VALUES (?, ?)", serial, name);
  database_.run("INSERT OR REPLACE INTO name_checks VALUES (?, ?)", serial, checksum_of(name));
}

// A group may have come and gone unseen, or be of a region that was lost.
void UsageBook::list_unnamed(const Tallies& tallies) {
  for (const auto& [key, bytes] : tallies) {
    const Serial serial = serial_of(key);
    if (listed_.contains(serial)) continue;
    if (database_.integer("SELECT count(*) FROM name_checks WHERE serial = ?", serial) == 0 &&
        database_.integer("SELECT count(*) FROM names WHERE serial = ?", serial) == 0) {
      store_name(serial, stand_in_for(serial));
    } else {
      listed_.insert(serial);
    }
  }
}

std::string UsageBook::checked_name(Serial serial, std::string name) {
  if (Rows rows = database_.query("SELECT checksum FROM name_checks WHERE serial = ?", serial); rows.next()) {
    if (rows.integer(0) != checksum_of(name)) throw_name_damage(serial);
    return name;
  }
  if (const Serial bereft = bereft_of(name); bereft != 0) throw_name_damage(bereft);
  throw_damaged("a group's name has no checksum");
}

Serial UsageBook::bereft_of(const std::string& name) {
  return database_.integer(
      "SELECT serial FROM name_checks LEFT JOIN names USING (serial) WHERE checksum = ? AND name IS NULL",
      checksum_of(name));
}

void UsageBook::throw_name_damage(Serial serial) {
  damaged_names_.insert(serial);
  throw StorageError("the name of one group is damaged, and will be copied from the other replicas");
}

void UsageBook::discard_name(Serial serial) {
  const std::int64_t checksum =
      database_.integer("SELECT checksum FROM name_checks WHERE serial = ?", serial);
  for (const NamedGroup& stray : unchecked_names()) {
    if (checksum_of(stray.name) == checksum)
      database_.run("DELETE FROM names WHERE serial = ?", stray.serial);
  }
  store_name(serial, stand_in_for(serial));
}

void UsageBook::name(std::span<const NamedGroup> groups) {
  const Database::BulkWork bulk(database_, groups.size());
  auto transaction = database_.begin();
  for (const NamedGroup& group : groups) {
    const bool is_stored = database_.integer(
                               "SELECT count(*) FROM names JOIN name_checks USING (serial) WHERE serial = ? "
                               "AND name = ? AND checksum = ?",
                               group.serial, group.name, checksum_of(group.name)) > 0;
    if (!is_stored) store_name(group.serial, group.name);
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
    names.add_names(checked_name(rows.integer(0), rows.bytes(1)));
    names.add_deleted_at(rows.integer(2));
  }
  return names;
}

// A name comes with its time of deletion, or the books would hand an expired one to and fro for good.
void UsageBook::adopt(const wire::Answer::Names& names, Second now) {
  names_refused_ = true;  // Stands only if this throws.
  auto transaction = database_.begin();
  for (int row = 0; row < std::min({names.serials_size(), names.names_size(), names.deleted_at_size()});
       ++row) {
    const bool expired = names.deleted_at(row) != 0 && names.deleted_at(row) < now - kBookRetention;
    const std::optional<std::string> held = name_of(names.serials(row));
    if (expired || held == names.names(row) || (held && held != stand_in_for(names.serials(row)))) continue;
    store_name(names.serials(row), names.names(row));
    if (names.deleted_at(row) == 0) continue;
    database_.run("INSERT OR REPLACE INTO deletions VALUES (?, ?)", names.serials(row),
                  names.deleted_at(row));
  }
  transaction.commit();
  names_refused_ = false;
}

bool UsageBook::has_missed_names() {
  const Serial newest = database_.integer("SELECT max(serial) FROM names");
  return names_refused_ || name_of(newest) == stand_in_for(newest);
}

std::map<Serial, Second> UsageBook::nameless() {
  std::map<Serial, Second> gone_by;
  Rows rows = database_.query(
      "SELECT serial, second FROM names LEFT JOIN deletions USING (serial) WHERE name >= '#' AND name < '$'");
  while (rows.next()) gone_by[rows.integer(0)] = rows.integer(1);
  return gone_by;
}

std::int64_t UsageBook::name_count() {
  return database_.integer("SELECT count(*) FROM names") -
         database_.integer("SELECT count(*) FROM names WHERE name >= '#' AND name < '$'");
}

Serial UsageBook::oldest_serial() { return database_.integer("SELECT min(serial) FROM names"); }

std::vector<NamedGroup> UsageBook::groups_after(Serial after, std::size_t limit) {
  std::vector<NamedGroup> groups;
  Rows rows = database_.query("SELECT * FROM names WHERE serial > ? ORDER BY serial LIMIT ?", after, limit);
  while (rows.next())
    groups.push_back({static_cast<Serial>(rows.integer(0)), checked_name(rows.integer(0), rows.bytes(1))});
  return groups;
}

std::vector<Serial> UsageBook::serials_named(const std::string& name) {
  std::vector<Serial> serials;
  Rows rows = database_.query(
      "SELECT serial FROM names WHERE name = ? UNION SELECT serial FROM name_checks WHERE checksum = ? ORDER "
      "BY 1",
      name, checksum_of(name));
  while (rows.next()) {
    if (name_of(rows.integer(0)) == name) serials.push_back(rows.integer(0));
  }
  return serials;
}

std::optional<std::string> UsageBook::name_of(Serial serial) {
  Rows rows = database_.query("SELECT name FROM names WHERE serial = ?", serial);
  if (rows.next()) return checked_name(serial, rows.bytes(0));
  if (database_.integer("SELECT count(*) FROM name_checks WHERE serial = ?", serial) > 0)
    throw_name_damage(serial);
  return std::nullopt;
}

}  // namespace tidegate::telemetry
