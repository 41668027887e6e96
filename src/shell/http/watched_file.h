#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "absl/status/statusor.h"
#include "net/background.h"
#include "net/fd.h"

namespace tidegate::http {

// It changes whenever the file does.
using FileStamp = std::array<std::int64_t, 4>;
[[nodiscard]] FileStamp stamp_of(const std::filesystem::path& path);

// Follows a file as it is rewritten or replaced, so that credentials can rotate without a restart. Its file
// system may hang, so all but the first look are made on another thread.
template <class Contents>
class WatchedFile {
 public:
  // It may outlast the WatchedFile, and so must own what it uses.
  using Load = std::function<absl::StatusOr<Contents>()>;

  // Waits for the first look. `companion`, if any, is a second file that is loaded with the first.
  WatchedFile(Load load, std::filesystem::path path, std::filesystem::path companion = {})
      : source_(std::make_shared<Source>(std::move(load), std::move(path), std::move(companion))) {
    source_->look(++looks_, std::nullopt);
    take_news();
  }

  [[nodiscard]] const std::filesystem::path& path() const { return source_->path; }

  // The last that were good. The file must have been in force once.
  [[nodiscard]] const Contents& contents() const { return *contents_; }

  // Why the file is not in force, if it is not.
  [[nodiscard]] const absl::Status& status() const { return status_; }

  // Begins a look unless the last one still runs. It loads the file unless that is in force as it is. So a
  // failure is tried again each time, as it may have been the machine's.
  void look(Duration patience) {
    hangs_ = errands_->leave_hung_job() || hangs_;
    const std::optional<Stamps> in_force = status_.ok() && !hangs_ ? std::optional(stamps_) : std::nullopt;
    errands_->run(std::bind_front(&Source::look, source_, ++looks_, in_force), patience);
  }

  // Puts in force what a look has found, even a late one. Returns whether the status is news: not the same
  // outcome for the same file.
  bool take_news() {
    const bool hangs = std::exchange(hangs_, false);
    const std::shared_ptr<Finding> found = source_->found.exchange(nullptr);
    if (!found || found->look < last_taken_) {
      return hangs && note(stamps_, absl::DeadlineExceededError("the file system of " + path().string() +
                                                                " does not answer"));
    }
    last_taken_ = found->look;
    const bool is_news = note(found->stamps, found->contents.status());
    if (!is_news || !status_.ok()) return is_news;
    contents_ = std::move(found->contents);
    keep_through_power_cut(source_->path);
    keep_through_power_cut(source_->companion);
    return true;
  }

  // Both, for a call that should go by the file as it is now.
  bool follow() {
    look(1s);
    return take_news();
  }

 private:
  using Stamps = std::array<FileStamp, 2>;

  struct Finding {
    std::uint64_t look = 0;
    Stamps stamps{};
    absl::StatusOr<Contents> contents;
  };

  struct Source {
    // The stamps are taken before the reading, so that a change during it shows at the next look.
    void look(std::uint64_t number, const std::optional<Stamps>& in_force) {
      if (const Stamps stamps{stamp_of(path), stamp_of(companion)}; stamps != in_force)
        found = std::make_shared<Finding>(number, stamps, load());
    }

    Load load;
    std::filesystem::path path;
    std::filesystem::path companion;
    std::atomic<std::shared_ptr<Finding>> found{};
  };

  bool note(const Stamps& stamps, const absl::Status& status) {
    const bool is_same_file = std::exchange(stamps_, stamps) == stamps;
    return std::exchange(status_, status) != status || !is_same_file;
  }

  std::shared_ptr<Source> source_;
  std::unique_ptr<DiskErrands> errands_ = std::make_unique<DiskErrands>();
  std::uint64_t looks_ = 0;
  std::uint64_t last_taken_ = 0;  // A look that was left behind may end after a newer one.
  bool hangs_ = false;
  Stamps stamps_{};
  absl::Status status_ = absl::UnknownError("it has not been read");
  absl::StatusOr<Contents> contents_;
};

}  // namespace tidegate::http
