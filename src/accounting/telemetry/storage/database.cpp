#include "telemetry/storage/database.h"

#include <SQLiteCpp/Backup.h>
#include <fmt/format.h>
#include <sqlite3.h>

#include "base/file_owner.h"
#include "base/sqlite_reads.h"

namespace tidegate::telemetry {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kUsualCache = "PRAGMA cache_size = -1024";  // In KiB.

}  // namespace

void throw_damaged(const char* what) { throw StorageError(what, SQLITE_CORRUPT); }

bool means_damage(const StorageError& error) {
  return error.getErrorCode() == SQLITE_CORRUPT || error.getErrorCode() == SQLITE_NOTADB;
}

bool survive(const Complain& complain, const std::function<void()>& work) {
  try {
    work();
    return true;
  } catch (const StorageError& error) {
    complain(error);
    return false;
  }
}

void Database::copy_to(Database& other) { SQLite::Backup(other.sqlite_, sqlite_).executeStep(); }

void Database::set_aside(const std::filesystem::path& path) {
  std::error_code ignored;  // Opening it again reports whatever is still wrong.
  std::filesystem::rename(path.string() + "-wal", path.string() + ".damaged-wal", ignored);
  std::filesystem::rename(path, path.string() + ".damaged", ignored);
}

Database::Database(const std::filesystem::path& path)
    : sqlite_(path.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_NOMUTEX, 0,
              sqlite_reads::vfs()) {
  give_to_owner_of_folder(path);  // SQLite then does the same for its other files.
  // With exclusive locking there is no shared-memory file, which could fault on a full disk.
  sqlite_.exec(
      "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
      "PRAGMA journal_size_limit = 8000000");
  sqlite_.exec(kUsualCache);
  const std::int64_t version = integer("PRAGMA user_version");
  if (version == 0) {
    sqlite_.exec(fmt::format("PRAGMA user_version = {}", kFormatVersion));
  } else if (version != kFormatVersion) {
    throw StorageError(
        fmt::format("it has format {}, and this program reads format {}", version, kFormatVersion));
  }
}

Database::BulkWork::BulkWork(Database& database, std::size_t rows) {
  constexpr std::size_t kFewRows = 1'000;
  if (rows <= kFewRows) return;
  enlarged_ = &database.sqlite_;
  enlarged_->exec("PRAGMA cache_size = -131072");
}

Database::BulkWork::~BulkWork() {
  if (enlarged_ != nullptr) enlarged_->tryExec(kUsualCache);
}

void Database::claim_for(NodeId owner) {
  const std::int64_t mark = owner.index + 1;
  const std::int64_t found = integer("PRAGMA application_id");
  if (found != 0 && found != mark) throw_damaged("it is another server's");
  // A full disk must not keep the file from being read. The next start tries again.
  if (found == 0) sqlite_.tryExec(fmt::format("PRAGMA application_id = {}", mark));
}

void Database::check_structure(const char* table) {
  const std::string verdict = sqlite_reads::verdict_of(sqlite_, fmt::format("PRAGMA quick_check({})", table));
  if (verdict != "ok") throw_damaged(verdict.c_str());
}

std::int64_t Database::used_bytes() {
  return (integer("PRAGMA page_count") - integer("PRAGMA freelist_count")) * integer("PRAGMA page_size");
}

void Database::flush() {
  if (sqlite_.getTotalChanges() == flushed_changes_) return;
  sqlite_.exec("PRAGMA wal_checkpoint");
  flushed_changes_ = sqlite_.getTotalChanges();
}

SQLite::Statement& Database::prepared(const char* sql) {
  std::unique_ptr<SQLite::Statement>& statement = statements_[sql];
  if (!statement) statement = std::make_unique<SQLite::Statement>(sqlite_, sql);
  return *statement;
}

}  // namespace tidegate::telemetry
