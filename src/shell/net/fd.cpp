#include "net/fd.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/file_owner.h"
#include "base/status.h"
#include "net/background.h"
#include "net/long_file.h"

namespace tidegate {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(const fs::path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

// A folder that may be written but not read cannot be synced, nor can one on some network file systems.
bool sync_folder_of(const fs::path& path) {
  const Fd folder(open(folder_of(path).c_str(), O_RDONLY | O_CLOEXEC));
  return (folder && fsync(folder.get()) == 0) || errno == EACCES || errno == EINVAL;
}

void copy_access_list(const fs::path& from, int to) {
  constexpr const char* kName = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(from.c_str(), kName, list.data(), list.size());
  if (size > 0) fsetxattr(to, kName, list.data(), size, 0);
}

absl::Status replace_file(const fs::path& path, const std::function<absl::Status(int)>& fill,
                          const struct stat* old) {
  std::string draft = path.string() + ".XXXXXX";
  const Fd file(mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return errno_status("cannot create " + path.string());
  if (old == nullptr) {
    give_to_owner_of_folder(draft);
  } else if (fchown(file.get(), old->st_uid, old->st_gid) == 0) {
    copy_access_list(path, file.get());
    fchmod(file.get(), S_IRUSR | S_IWUSR | (old->st_mode & (S_IRGRP | S_IROTH)));
  }
  const absl::Status filled = fill(file.get());
  if (filled.ok() && fsync(file.get()) == 0 && rename(draft.c_str(), path.c_str()) == 0 &&
      sync_folder_of(path)) {
    return absl::OkStatus();
  }
  absl::Status failure = filled.ok() ? errno_status("cannot write " + path.string()) : filled;
  unlink(draft.c_str());
  return failure;
}

absl::Status make_directory(const fs::path& directory, mode_t mode) {
  std::error_code error;
  if (directory.empty() || fs::is_directory(directory, error)) return absl::OkStatus();
  TIDEGATE_TRY(make_directory(directory.parent_path(), ACCESSPERMS));
  if (mkdir(directory.c_str(), mode) == 0) {
    give_to_owner_of_folder(directory);
    if (sync_folder_of(directory)) return absl::OkStatus();
  }
  absl::Status failure = errno_status("cannot create " + directory.string());
  // Another node may have made a shared parent meanwhile.
  return fs::is_directory(directory, error) && absl::IsAlreadyExists(failure) ? absl::OkStatus() : failure;
}

}  // namespace

Fd::~Fd() {
  if (fd_ >= 0) close(fd_);
}

absl::Status errno_status(std::string_view what) {
  const int error = errno;
  return {absl::ErrnoToStatusCode(error), std::string(what) + ": " + std::generic_category().message(error)};
}

Fd required(int fd, const char* what) {
  if (fd < 0) throw std::system_error(errno, std::generic_category(), what);
  return Fd(fd);
}

// A short write sets no errno. The next one says what is wrong.
bool write_all(int fd, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(fd, bytes.data(), bytes.size());
    if (written < 0) return false;
    bytes.remove_prefix(written);
  }
  return true;
}

absl::StatusOr<std::string> read_small_file(const std::filesystem::path& path, std::size_t most_mib) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return errno_status("cannot open " + path.string());
  std::string contents;
  std::array<char, 16384> block;
  while (contents.size() <= most_mib << 20U) {
    const ssize_t count = read(file.get(), block.data(), block.size());
    if (count < 0) return errno_status("cannot read " + path.string());
    if (count == 0) return contents;
    contents.append(block.data(), count);
  }
  return absl::InvalidArgumentError(path.string() + " is larger than " + std::to_string(most_mib) + " MiB");
}

absl::Status write_private_file(const fs::path& path, std::string_view contents, Others others) {
  const auto fill = [&](int fd) {
    return write_all(fd, contents) ? absl::OkStatus() : errno_status("cannot write " + path.string());
  };
  return fill_private_file(path, fill, others);
}

absl::Status fill_private_file(const fs::path& path, const std::function<absl::Status(int fd)>& fill,
                               Others others) {
  struct stat old{};
  if (stat(path.c_str(), &old) != 0) {
    return errno == ENOENT ? replace_file(path, fill, nullptr)
                           : errno_status("cannot create " + path.string());
  }
  if (S_ISREG(old.st_mode)) {
    if (others == Others::kShutOut) old.st_mode &= ~mode_t{S_IROTH};
    std::error_code error;
    const fs::path target = fs::canonical(path, error);
    return replace_file(error ? path : target, fill, &old);
  }
  const Fd device(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  return device ? fill(device.get()) : errno_status("cannot write " + path.string());
}

void keep_through_power_cut(const fs::path& path) {
  if (path.empty()) return;
  try_in_background([path] {
    const Fd file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (file && fsync(file.get()) == 0) sync_folder_of(path);
  });
}

absl::Status make_private_directory(const fs::path& directory) {
  return make_directory(directory.has_filename() ? directory : directory.parent_path(), S_IRWXU);
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidegate
