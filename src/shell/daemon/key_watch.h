#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <utility>

#include "absl/status/statusor.h"
#include "http/watched_file.h"
#include "net/background.h"
#include "net/keyring.h"

namespace tidegate {

// Follows the key file on another thread, as its file system may hang.
class KeyWatch {
 public:
  // This first look waits for the file.
  explicit KeyWatch(std::filesystem::path path) : shared_(std::make_shared<Shared>(std::move(path))) {
    shared_->look();
  }

  [[nodiscard]] const std::filesystem::path& path() const { return shared_->file.path(); }
  void look() {
    if (errands_->leave_hung_job()) {
      shared_ = std::make_shared<Shared>(path());
      hangs_ = true;
    }
    errands_->run(std::bind_front(&Shared::look, shared_), 0s);
  }

  // What a look has found, if that is news.
  [[nodiscard]] std::optional<absl::StatusOr<Keyring>> take_news() {
    if (std::exchange(hangs_, false)) return shared_->file.hang();
    if (!shared_->has_news) return std::nullopt;
    absl::StatusOr<Keyring> keys = shared_->keys;
    shared_->has_news = false;
    return keys;
  }

 private:
  struct Shared {
    explicit Shared(std::filesystem::path path) : file(std::move(path)) {}
    void look() {
      if (!has_news && file.follow_patiently([this] { return (keys = Keyring::load(file.path())).status(); }))
        has_news = true;
    }

    http::WatchedFile file;
    absl::StatusOr<Keyring> keys;  // A look may write them only while there is no news.
    std::atomic<bool> has_news = false;
  };

  std::shared_ptr<Shared> shared_;
  bool hangs_ = false;
  std::unique_ptr<DiskErrands> errands_ = std::make_unique<DiskErrands>();
};

}  // namespace tidegate
