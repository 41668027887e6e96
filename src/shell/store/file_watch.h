#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <utility>

#include "absl/status/status.h"

namespace tidegate::store {

// A file that has been removed, or whose directory has, still takes writes and syncs, which no later start
// will find. This notices when a path no longer leads to the open file that it led to at first.
class FileWatch {
 public:
  explicit FileWatch(std::filesystem::path path) : path_(std::move(path)), first_(identity()) {}

  [[nodiscard]] absl::Status check() const { return identity() == first_ ? absl::OkStatus() : gone(path_); }

  [[nodiscard]] static absl::Status gone(const std::filesystem::path& path) {
    return absl::UnavailableError("cannot write: " + path.string() +
                                  " has been removed or replaced. Take a backup, and restart this replica on "
                                  "an empty directory");
  }

 private:
  using Identity = std::pair<dev_t, ino_t>;

  [[nodiscard]] Identity identity() const {
    struct stat file{};
    return ::stat(path_.c_str(), &file) == 0 ? Identity{file.st_dev, file.st_ino} : Identity{};
  }

  std::filesystem::path path_;
  Identity first_;
};

}  // namespace tidegate::store
