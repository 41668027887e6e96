#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"

namespace tidegate {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// "`what`: " and the description of errno.
[[nodiscard]] absl::Status errno_status(std::string_view what);

// For a constructor that cannot do without the descriptor. Throws std::system_error if there is none, which
// the program and the library report as a failed start.
[[nodiscard]] Fd required(int fd, const char* what);

// Sets errno if it fails.
[[nodiscard]] bool write_all(int fd, std::string_view bytes);

// Refuses a file of over 16 MiB.
[[nodiscard]] absl::StatusOr<std::string> read_small_file(const std::filesystem::path& path,
                                                          std::size_t most_mib = 16);

enum class Others : bool { kShutOut, kReadAsBefore };

// Replaces the file, or a link's target, in one step, and waits for the disk. The file keeps its owner, and
// the right to read of its group and of those on its access list. A device or a pipe is just written to.
//
// What root creates here or below goes to the owner of its folder, so that a service can read what sudo
// wrote.
[[nodiscard]] absl::Status write_private_file(const std::filesystem::path& path, std::string_view contents,
                                              Others others = Others::kShutOut);

// For a file that an operator has put there, and that the next start needs: a power cut could leave it
// empty. It does not wait for the disk.
void keep_through_power_cut(const std::filesystem::path& path);

// Creates `directory`, for its owner alone, unless it exists.
[[nodiscard]] absl::Status make_private_directory(const std::filesystem::path& directory);

// Lets this process and its children open as many descriptors as the hard limit allows.
void raise_descriptor_limit();

}  // namespace tidegate
