#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "wire/backup.pb.h"

struct XXH3_state_s;

// A backup with usage can be larger than memory. It is sealed as in snapshot_format.h, with no header, so
// that an earlier release's command still saves it. The state is a magic string, a version, and frames: the
// backup of the groups, each part of the usage, and an empty one. A frame is a length, the bytes, and a
// checksum of the file so far.
namespace tidegate::consensus {

inline constexpr std::uint64_t kBackupFormatWithUsage = 2;
inline constexpr std::size_t kBackupPrefixBytes = 40;
inline constexpr std::size_t kMaxUsagePartBytes = std::size_t{64} << 20;

// Otherwise it is a backup of the groups alone, or none. It looks only at the prefix.
[[nodiscard]] bool has_usage(std::string_view backup);

// A part has a checksum of its own, as the API also takes it alone.
[[nodiscard]] std::string seal_usage(const wire::UsagePart& part);
[[nodiscard]] absl::StatusOr<wire::UsagePart> open_usage(std::string_view sealed);

class RunningChecksum {
 public:
  [[nodiscard]] bool has_begun() const { return state_ != nullptr; }
  std::string_view add(std::string_view bytes);  // Returns them.
  [[nodiscard]] std::string word() const;

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

class BackupWriter {
 public:
  // Appends a frame, after the prefix if it is the first.
  void append(std::string_view frame, std::string& out);
  void finish(std::string& out);

 private:
  RunningChecksum checksum_;
};

class BackupReader {
 public:
  // Gives the next so many bytes, or fewer at the end. They last until the next call.
  using Source = std::function<std::string_view(std::size_t bytes)>;

  explicit BackupReader(Source source) : source_(std::move(source)) {}
  explicit BackupReader(std::string_view backup);

  // The next frame, which lasts until the next call. The last is empty.
  [[nodiscard]] absl::StatusOr<std::string_view> next();

 private:
  Source source_;
  RunningChecksum checksum_;
};

struct UsageExtent {
  std::uint64_t intervals = 0;
  bool is_whole = true;  // Otherwise the API left the oldest out.
};

// Reads and checks a whole backup with usage.
[[nodiscard]] absl::StatusOr<UsageExtent> check_backup(BackupReader reader);

}  // namespace tidegate::consensus
