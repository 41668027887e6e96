#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <utility>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "net/background.h"

namespace tidegate::http {

// Follows a file as it is rewritten or replaced, so that credentials can rotate without a restart.
class WatchedFile {
 public:
  // `companion`, if any, is a second file that is loaded with the first.
  explicit WatchedFile(std::filesystem::path path, std::filesystem::path companion = {})
      : path_(std::move(path)), companion_(std::move(companion)) {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] const std::filesystem::path& companion() const { return companion_; }

  // Calls `load` unless the file has been loaded as it is now. So a failure is tried again at every call, as
  // it may have been the machine's. Returns the outcome if it is news: not the same failure of the same file.
  // Once it has been loaded, a file system that hangs is such a failure, and holds up a call for a second now
  // and then.
  std::optional<absl::Status> follow(absl::FunctionRef<absl::Status()> load);

  // The same, for a thread that may wait for as long as that hangs.
  std::optional<absl::Status> follow_patiently(absl::FunctionRef<absl::Status()> load) {
    return follow(stamps_of(path_, companion_), load);
  }

  // Why the file is not in force, if it is not.
  [[nodiscard]] const absl::Status& status() const { return status_; }
  [[nodiscard]] absl::Status hang() const;

 private:
  using Stamps = std::array<std::array<std::int64_t, 4>, 2>;
  using Seen = std::atomic<std::shared_ptr<Stamps>>;

  [[nodiscard]] static Stamps stamps_of(const std::filesystem::path& path,
                                        const std::filesystem::path& companion);
  std::optional<absl::Status> follow(const Stamps& stamps, absl::FunctionRef<absl::Status()> load);

  std::filesystem::path path_;
  std::filesystem::path companion_;
  Stamps stamps_{};
  std::shared_ptr<Seen> seen_ = std::make_shared<Seen>();  // By the last look that ended, even if late.
  std::unique_ptr<DiskErrands> errands_;
  absl::Status status_ = absl::UnknownError("it has not been read");
};

}  // namespace tidegate::http
