#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "http/server.h"
#include "http/watched_file.h"

namespace tidegate::admin {

// The tokens in a file, followed as it changes. A file that cannot be read leaves the last good tokens in
// force until it can, so that a slip of the editor locks nobody out. Any thread may call it.
class TokenStore {
 public:
  explicit TokenStore(std::string path) : file_(std::move(path)) {}

  // Why the file is not in force, if it is not.
  [[nodiscard]] absl::Status status();
  [[nodiscard]] bool was_in_force() const { return was_in_force_; }  // At the last call. This never waits.

  [[nodiscard]] std::optional<http::Caller> authenticate(std::string_view secret);
  [[nodiscard]] std::vector<http::Caller> callers();

 private:
  // Looking up digests rather than secrets gives nothing away by its timing.
  using Digest = std::array<unsigned char, 32>;

  [[nodiscard]] static Digest digest_of(std::string_view secret);
  void follow_file();
  [[nodiscard]] absl::Status load();

  std::atomic<bool> was_in_force_ = true;
  std::mutex mutex_;
  http::WatchedFile file_;
  std::map<Digest, http::Caller> callers_;
};

}  // namespace tidegate::admin
