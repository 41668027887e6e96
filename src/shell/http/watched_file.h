#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <utility>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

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
  std::optional<absl::Status> follow(absl::FunctionRef<absl::Status()> load);

  // Why the file is not in force, if it is not.
  [[nodiscard]] const absl::Status& status() const { return status_; }

 private:
  using Stamp = std::array<std::int64_t, 4>;

  [[nodiscard]] static Stamp stamp_of(const std::filesystem::path& path);

  std::filesystem::path path_;
  std::filesystem::path companion_;
  std::array<Stamp, 2> stamps_{};
  absl::Status status_ = absl::UnknownError("it has not been read");
};

}  // namespace tidegate::http
