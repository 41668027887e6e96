#pragma once

#include <filesystem>
#include <memory>

#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "consensus/disk.h"

namespace SQLite {  // NOLINT(readability-identifier-naming)
class Database;
}

namespace tidegate::store {

// A replica's log, term and vote in an SQLite file. Each write is one synced transaction. SQLite does not
// notice damage inside a value, so every row carries a checksum. Calls block, and come from one thread at a
// time.
class LogFile {
 public:
  // Creates the file if need be, and refuses one of another replica or a later format.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<LogFile>> open(const std::filesystem::path& path,
                                                                     NodeId owner);
  ~LogFile();
  LogFile(const LogFile&) = delete;
  LogFile& operator=(const LogFile&) = delete;

  [[nodiscard]] absl::StatusOr<consensus::DiskContents> read();
  [[nodiscard]] absl::Status write(const consensus::DiskWrite& write);

 private:
  explicit LogFile(std::filesystem::path path);

  template <typename Action>
  absl::Status guarded(const char* verb, Action action);
  absl::Status prepare(NodeId owner);
  absl::Status read_state(consensus::DiskContents& contents);
  absl::Status read_entries(consensus::DiskContents& contents);
  void write_state(const consensus::HardState& state);

  std::filesystem::path path_;
  std::unique_ptr<SQLite::Database> database_;
};

}  // namespace tidegate::store
