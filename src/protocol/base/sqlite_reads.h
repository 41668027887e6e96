#pragma once

#include <SQLiteCpp/Database.h>
#include <sqlite3.h>

#include <map>
#include <mutex>
#include <string>

// SQLite calls a file corrupt if a read fails with EIO. But a disk may come back, with the file whole.
namespace tidegate::sqlite_reads {

inline thread_local unsigned failures = 0;

// The usual methods of a file, but for its reads.
struct Methods : sqlite3_io_methods {
  explicit Methods(const sqlite3_io_methods& usual) : sqlite3_io_methods(usual), usual_read(usual.xRead) {
    xRead = [](sqlite3_file* file, void* into, int bytes, sqlite3_int64 offset) {
      const int code = static_cast<const Methods*>(file->pMethods)->usual_read(file, into, bytes, offset);
      if (code != SQLITE_IOERR_CORRUPTFS && code != SQLITE_IOERR_READ) return code;
      ++failures;
      return SQLITE_IOERR_READ;
    };
  }

  decltype(xRead) usual_read;
};

// Open a database through this VFS to have a failed read reported as that.
[[nodiscard]] inline const char* vfs() {
  static sqlite3_vfs* const usual = sqlite3_vfs_find(nullptr);
  static sqlite3_vfs own = *usual;
  static std::once_flag once;
  std::call_once(once, [] {
    own.zName = "tidegate";
    own.xOpen = [](sqlite3_vfs*, const char* name, sqlite3_file* file, int flags, int* opened_with) {
      static std::mutex mutex;
      static auto& kinds = *new std::map<const sqlite3_io_methods*, Methods>;  // Files may be open at exit.
      const int code = usual->xOpen(usual, name, file, flags, opened_with);
      const std::scoped_lock lock(mutex);
      if (file->pMethods != nullptr)
        file->pMethods = &kinds.try_emplace(file->pMethods, *file->pMethods).first->second;
      return code;
    };
    sqlite3_vfs_register(&own, 0);
  });
  return own.zName;
}

// The verdict of a pragma such as quick_check, which would take a page that it cannot read for a damaged one.
[[nodiscard]] inline std::string verdict_of(SQLite::Database& database, const std::string& pragma) {
  const unsigned before = failures;
  std::string verdict = database.execAndGet(pragma);
  if (failures != before) throw SQLite::Exception(sqlite3_errstr(SQLITE_IOERR), SQLITE_IOERR);
  return verdict;
}

}  // namespace tidegate::sqlite_reads
