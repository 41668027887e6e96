#pragma once

#include <SQLiteCpp/SQLiteCpp.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>

#include "absl/container/flat_hash_map.h"
#include "base/node_id.h"

namespace tidegate::telemetry {

// What everything that reads or writes a Database throws. The classes that receive messages and calls catch
// it.
using StorageError = SQLite::Exception;

// Told of a storage error that was survived.
using Complain = std::function<void(const StorageError& error)>;

// Returns whether `work` ran to its end.
bool survive(const Complain& complain, const std::function<void()>& work);

[[noreturn]] void throw_damaged(const char* what);
[[nodiscard]] bool means_damage(const StorageError& error);

struct Blob {
  std::string_view bytes;
};

// The result of one statement. Only one of these may exist at a time for the same SQL.
class Rows {
 public:
  explicit Rows(SQLite::Statement& statement) : statement_(statement) {}
  Rows(const Rows&) = delete;
  Rows& operator=(const Rows&) = delete;
  ~Rows() { statement_.tryReset(); }

  bool next() { return statement_.executeStep(); }
  [[nodiscard]] std::int64_t integer(int column) const { return statement_.getColumn(column).getInt64(); }
  [[nodiscard]] std::string bytes(int column) const { return statement_.getColumn(column).getString(); }

 private:
  SQLite::Statement& statement_;
};

// A node's telemetry file. A commit survives the process at once, and a power loss after the next flush().
class Database {
 public:
  // Renames a closed database to PATH.damaged, so that an empty one can take its place.
  static void set_aside(const std::filesystem::path& path);

  explicit Database(const std::filesystem::path& path);

  // Writes `owner` into a file that has none. Another's counts as damaged: its contents must not be used.
  void claim_for(NodeId owner);

  // Replaces all that `other` holds.
  void copy_to(Database& other);

  // Reads a whole table, and throws if its rows are out of order or cannot be read.
  void check_structure(const char* table);

  // While it lives, the cache is large enough for so many scattered rows to be written once each.
  class BulkWork {
   public:
    BulkWork(Database& database, std::size_t rows);
    ~BulkWork();
    BulkWork(const BulkWork&) = delete;
    BulkWork& operator=(const BulkWork&) = delete;

   private:
    SQLite::Database* enlarged_ = nullptr;
  };

  void define(const char* schema) { sqlite_.exec(schema); }
  [[nodiscard]] SQLite::Transaction begin() { return SQLite::Transaction(sqlite_); }
  [[nodiscard]] std::int64_t used_bytes();

  // Waits for the disk, if any row has changed since the last call. No query may be open.
  void flush();

  // `sql` must be a literal: its address names the prepared statement.
  template <typename... Values>
  [[nodiscard]] Rows query(const char* sql, const Values&... values) {
    SQLite::Statement& statement = prepared(sql);
    [[maybe_unused]] int index = 0;
    (bind(statement, ++index, values), ...);
    return Rows(statement);
  }

  template <typename... Values>
  void run(const char* sql, const Values&... values) {
    query(sql, values...).next();
  }

  // The first column of the first row, or 0 if that is missing or null.
  template <typename... Values>
  [[nodiscard]] std::int64_t integer(const char* sql, const Values&... values) {
    Rows rows = query(sql, values...);
    return rows.next() ? rows.integer(0) : 0;
  }

 private:
  template <typename Value>
  static void bind(SQLite::Statement& statement, int index, const Value& value) {
    if constexpr (std::is_same_v<Value, Blob>) {
      statement.bind(index, value.bytes.data(), static_cast<int>(value.bytes.size()));
    } else if constexpr (std::is_same_v<Value, std::string>) {
      statement.bind(index, value);
    } else {
      statement.bind(index, static_cast<std::int64_t>(value));
    }
  }

  SQLite::Statement& prepared(const char* sql);

  SQLite::Database sqlite_;
  int flushed_changes_ = -1;  // The last process may have left some.
  absl::flat_hash_map<const void*, std::unique_ptr<SQLite::Statement>> statements_;
};

}  // namespace tidegate::telemetry
