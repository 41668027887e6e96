#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "absl/status/status.h"
#include "http/server.h"
#include "http/watched_file.h"

namespace tidegate::admin {

// The tokens in a file, followed as it changes. A file that cannot be read leaves the last good tokens in
// force until it can, so that a slip of the editor locks nobody out. Any thread may call it.
class TokenStore {
 public:
  // If status() is not OK at first, nothing else may be called.
  explicit TokenStore(const std::string& path);

  // Why the file is not in force, if it is not.
  [[nodiscard]] absl::Status status();
  [[nodiscard]] bool was_in_force() const { return was_in_force_; }  // At the last look. This never waits.

  [[nodiscard]] std::optional<http::Caller> authenticate(std::string_view secret);
  [[nodiscard]] std::vector<http::Caller> callers();

 private:
  // Looking up digests rather than secrets gives nothing away by its timing.
  using Digest = std::array<unsigned char, 32>;
  using Callers = std::map<Digest, http::Caller>;

  [[nodiscard]] static Digest digest_of(std::string_view secret);
  [[nodiscard]] static absl::StatusOr<Callers> load(const std::string& path);
  void follow_file();
  void follow_between_calls(const std::stop_token& stop);

  std::atomic<bool> was_in_force_ = true;
  std::mutex mutex_;
  http::WatchedFile<Callers> file_;
  std::jthread follower_;
};

}  // namespace tidegate::admin
