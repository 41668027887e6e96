#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "client/api_client.h"
#include "client/group_json.h"
#include "commands/target.h"
#include "consensus/snapshots/backup_file.h"
#include "net/fd.h"

// Backups, which may be larger than memory. Whatever fails ends the command.
namespace tidegate::commands {

[[nodiscard]] bool is_standard_output(const std::string& file);

void write_backup(const Target& target, const std::string& file, bool without_usage);

class BackupFile {
 public:
  // Reads and checks all of it. `-` is standard input.
  explicit BackupFile(const std::string& path);

  [[nodiscard]] std::string take_groups() { return std::move(groups_); }

  [[nodiscard]] bool has_usage() const { return usage_.has_value(); }

  // If it has, these return the answer's `usage`.
  [[nodiscard]] Json describe_usage() const;
  [[nodiscard]] Json restore_usage(ApiClient& client);

 private:
  [[nodiscard]] consensus::BackupReader reader();

  std::string path_;
  Fd file_;
  std::int64_t start_ = 0;
  std::string block_;
  std::string groups_;
  std::optional<consensus::UsageExtent> usage_;
};

// A line about an answer's `usage`.
[[nodiscard]] std::string usage_in_words(const Json& usage);

}  // namespace tidegate::commands
