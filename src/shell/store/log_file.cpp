#include "store/log_file.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <sqlite3.h>
#include <xxhash.h>

#include <array>
#include <system_error>

#include "absl/strings/str_cat.h"
#include "base/file_owner.h"
#include "base/sqlite_reads.h"
#include "base/status.h"
#include "store/damage.h"

namespace tidegate::store {
namespace {

using consensus::DiskContents;
using consensus::Entry;
using consensus::HardState;
using consensus::Index;

constexpr int kFormatVersion = 1;

constexpr const char* kSchema = R"(
  CREATE TABLE owner (name TEXT NOT NULL);
  CREATE TABLE state (id INTEGER PRIMARY KEY CHECK (id = 0), term INTEGER NOT NULL, voted_for INTEGER NOT NULL,
                      stable INTEGER NOT NULL, checksum INTEGER NOT NULL);
  CREATE TABLE entries (id INTEGER PRIMARY KEY, term INTEGER NOT NULL, kind INTEGER NOT NULL,
                        checksum INTEGER NOT NULL, data BLOB NOT NULL);
)";

// SQLite's integers are signed.
std::int64_t stored(std::uint64_t number) { return static_cast<std::int64_t>(number); }
std::uint64_t loaded(const SQLite::Column& column) { return static_cast<std::uint64_t>(column.getInt64()); }

std::uint64_t hash(const std::array<std::uint64_t, 3>& numbers, std::string_view data = {}) {
  return XXH3_64bits_withSeed(data.data(), data.size(), XXH3_64bits(numbers.data(), sizeof numbers));
}

// The sponsor shares the column of the vote. To a release that knows of none, the vote in this term is spent.
constexpr unsigned kSponsorShift = 32;

std::uint64_t vote_column(const HardState& state) {
  return state.voted_for | (state.sponsor ? (std::uint64_t{*state.sponsor} + 1) << kSponsorShift : 0);
}

HardState state_of(consensus::Term term, std::uint64_t vote_column, Index stable) {
  HardState state{.term = term, .voted_for = static_cast<std::uint32_t>(vote_column), .stable = stable};
  if (const auto sponsor = static_cast<std::uint32_t>(vote_column >> kSponsorShift); sponsor != 0)
    state.sponsor = sponsor - 1;
  return state;
}

std::uint64_t checksum(const HardState& state) {
  return hash({state.term, vote_column(state), state.stable});
}

std::uint64_t checksum(Index index, const Entry& entry) {
  return hash({index, entry.term, static_cast<std::uint64_t>(entry.kind)}, *entry.data);
}

}  // namespace

LogFile::LogFile(std::filesystem::path path) : path_(std::move(path)) {}

LogFile::~LogFile() = default;

// Turns SQLiteCpp's exceptions into errors that name the file.
template <typename Action>
absl::Status LogFile::guarded(const char* verb, Action action) {
  try {
    return action();
  } catch (const SQLite::Exception& error) {
    const int code = error.getErrorCode();
    if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR)
      return damaged(path_, error.what());
    const std::string what = absl::StrCat("cannot ", verb, " ", path_.string(), ": ");
    if (code == SQLITE_FULL) return absl::ResourceExhaustedError(what + "the disk is full");
    const int cause = database_ ? sqlite3_system_errno(database_->getHandle()) : 0;
    return absl::UnavailableError(
        what + (code == SQLITE_IOERR && cause != 0 ? std::system_category().message(cause) : error.what()));
  }
}

absl::StatusOr<std::unique_ptr<LogFile>> LogFile::open(const std::filesystem::path& path, NodeId owner) {
  std::unique_ptr<LogFile> file(new LogFile(path));
  TIDEGATE_TRY(file->guarded("open", [&] { return file->prepare(owner); }));
  return file;
}

absl::Status LogFile::prepare(NodeId owner) {
  database_ = std::make_unique<SQLite::Database>(path_.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE,
                                                 0, sqlite_reads::vfs());
  give_to_owner_of_folder(path_);  // SQLite then does the same for its other files.

  // An exclusive lock spares the shared-memory file. The limit gives space back after a burst.
  database_->exec("PRAGMA locking_mode = EXCLUSIVE");
  const int version = database_->execAndGet("PRAGMA user_version").getInt();
  if (version > kFormatVersion) {
    return absl::FailedPreconditionError(absl::StrCat(path_.string(), " has format version ", version,
                                                      ", and this program reads version ", kFormatVersion,
                                                      "; run a newer one"));
  }
  database_->exec(
      "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF; PRAGMA "
      "journal_size_limit = 16777216");
  if (version == 0) {
    SQLite::Transaction transaction(*database_);
    database_->exec(absl::StrCat(kSchema, "INSERT INTO owner VALUES ('", to_string(owner),
                                 "'); PRAGMA user_version = ", kFormatVersion));
    write_state({});
    transaction.commit();
  }
  const std::string name = database_->execAndGet("SELECT name FROM owner").getString();
  if (!parse_node_id(name)) return damaged(path_, "it names no owner");
  if (name != to_string(owner)) {
    return absl::FailedPreconditionError(
        absl::StrCat(path_.string(), " belongs to replica ", name, ", not to ", to_string(owner)));
  }
  return absl::OkStatus();
}

absl::StatusOr<DiskContents> LogFile::read() {
  DiskContents contents;
  TIDEGATE_TRY(guarded("read", [&] {
    if (sqlite_reads::verdict_of(*database_, "PRAGMA quick_check(1)") != "ok")
      return damaged(path_, "its pages do not fit together");
    TIDEGATE_TRY(read_state(contents));
    return read_entries(contents);
  }));
  return contents;
}

absl::Status LogFile::read_state(DiskContents& contents) {
  SQLite::Statement row(*database_, "SELECT term, voted_for, stable, checksum FROM state");
  if (!row.executeStep()) return damaged(path_, "the term and vote are missing");
  contents.state = state_of(loaded(row.getColumn(0)), loaded(row.getColumn(1)), loaded(row.getColumn(2)));
  if (checksum(contents.state) != loaded(row.getColumn(3)))
    return damaged(path_, "the checksum of the term and vote is wrong");
  return absl::OkStatus();
}

absl::Status LogFile::read_entries(DiskContents& contents) {
  SQLite::Statement row(*database_, "SELECT id, term, kind, checksum, data FROM entries ORDER BY id");
  while (row.executeStep()) {
    if (contents.entries.empty()) contents.first_index = loaded(row.getColumn(0));
    const Index index = contents.first_index + contents.entries.size();
    Entry entry{loaded(row.getColumn(1)), static_cast<consensus::EntryKind>(row.getColumn(2).getInt()),
                consensus::make_blob(row.getColumn(4).getString())};
    if (loaded(row.getColumn(0)) != index || checksum(index, entry) != loaded(row.getColumn(3))) {
      return damaged(path_, absl::StrCat("entry ", index, " is missing or has the wrong checksum"));
    }
    contents.entries.push_back(std::move(entry));
  }
  return absl::OkStatus();
}

absl::Status LogFile::write(const consensus::DiskWrite& write) {
  return guarded("write", [&] {
    SQLite::Transaction transaction(*database_);
    if (write.state) write_state(*write.state);
    if (write.replace_from != 0) {
      database_->exec(absl::StrCat("DELETE FROM entries WHERE id >= ", write.replace_from));
      SQLite::Statement insert(*database_, "INSERT INTO entries VALUES (?, ?, ?, ?, ?)");
      for (Index index = write.replace_from; const Entry& entry : write.entries) {
        insert.bind(1, stored(index));
        insert.bind(2, stored(entry.term));
        insert.bind(3, static_cast<int>(entry.kind));
        insert.bind(4, stored(checksum(index++, entry)));
        insert.bindNoCopy(5, entry.data->data(), static_cast<int>(entry.data->size()));
        insert.exec();
        insert.reset();
      }
    }
    database_->exec(absl::StrCat("DELETE FROM entries WHERE id < ", write.discard_before));
    transaction.commit();
    return absl::OkStatus();
  });
}

void LogFile::write_state(const HardState& state) {
  SQLite::Statement update(*database_, "REPLACE INTO state VALUES (0, ?, ?, ?, ?)");
  update.bind(1, stored(state.term));
  update.bind(2, stored(vote_column(state)));
  update.bind(3, stored(state.stable));
  update.bind(4, stored(checksum(state)));
  update.exec();
}

}  // namespace tidegate::store
