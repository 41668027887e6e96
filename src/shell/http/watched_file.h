#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <utility>

namespace tidegate::http {

// Notices that a file was rewritten or replaced, so that credentials can rotate without a restart.
class WatchedFile {
 public:
  explicit WatchedFile(std::string path) : path_(std::move(path)) {}

  [[nodiscard]] const std::string& path() const { return path_; }

  // Whether the file differs from what the last call saw. Before the first, it counts as missing.
  [[nodiscard]] bool changed();

 private:
  std::string path_;
  std::array<std::int64_t, 4> stamp_{};
};

}  // namespace tidegate::http
