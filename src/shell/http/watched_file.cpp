#include "http/watched_file.h"

#include <sys/stat.h>

#include "net/fd.h"

namespace tidegate::http {

std::optional<absl::Status> WatchedFile::follow(absl::FunctionRef<absl::Status()> load) {
  if (!errands_ && !status_.ok()) return follow_patiently(load);
  if (!errands_) errands_ = std::make_unique<DiskErrands>();
  const bool hangs = errands_->leave_hung_job();
  errands_->run(
      [seen = seen_, path = path_, companion = companion_] {
        seen->store(std::make_shared<Stamps>(stamps_of(path, companion)));
      },
      1s);
  if (const auto stamps = seen_->exchange(nullptr)) return follow(*stamps, load);
  if (!hangs || status_ == hang()) return std::nullopt;
  return status_ = hang();
}

absl::Status WatchedFile::hang() const {
  return absl::DeadlineExceededError("the file system of " + path_.string() + " does not answer");
}

// The stamps are taken before the reading, so that a change during it shows at the next call.
std::optional<absl::Status> WatchedFile::follow(const Stamps& stamps,
                                                absl::FunctionRef<absl::Status()> load) {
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

WatchedFile::Stamps WatchedFile::stamps_of(const std::filesystem::path& path,
                                           const std::filesystem::path& companion) {
  const auto stamp_of = [](const std::filesystem::path& one) -> Stamps::value_type {
    struct stat file{};
    if (one.empty() || ::stat(one.c_str(), &file) != 0) return {};
    return {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  };
  return {stamp_of(path), stamp_of(companion)};
}

}  // namespace tidegate::http
