#include "http/watched_file.h"

#include <sys/stat.h>

#include "net/fd.h"

namespace tidegate::http {

std::optional<absl::Status> WatchedFile::follow(absl::FunctionRef<absl::Status()> load) {
  // Taken before the reading, so that a change during it shows at the next call.
  const std::array<Stamp, 2> stamps = {stamp_of(path_), stamp_of(companion_)};
  if (stamps == stamps_ && status_.ok()) return std::nullopt;
  absl::Status outcome = load();
  if (stamps == stamps_ && outcome == status_) return std::nullopt;
  stamps_ = stamps;
  status_ = outcome;
  if (outcome.ok()) {
    keep_through_power_cut(path_);
    keep_through_power_cut(companion_);
  }
  return outcome;
}

WatchedFile::Stamp WatchedFile::stamp_of(const std::filesystem::path& path) {
  struct stat file{};
  if (path.empty() || ::stat(path.c_str(), &file) != 0) return {};
  return {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
}

}  // namespace tidegate::http
