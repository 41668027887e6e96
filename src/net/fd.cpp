#include "net/fd.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace tidegate {

Fd::~Fd() {
  if (fd_ >= 0) close(fd_);
}

absl::Status errno_status(std::string_view what) {
  const int error = errno;
  return {absl::ErrnoToStatusCode(error), std::string(what) + ": " + std::generic_category().message(error)};
}

absl::StatusOr<std::string> read_small_file(const std::filesystem::path& path) {
  constexpr std::size_t kLimit = std::size_t{16} << 20;
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return errno_status("cannot open " + path.string());
  std::string contents;
  std::array<char, 16384> block;
  while (contents.size() <= kLimit) {
    const ssize_t count = read(file.get(), block.data(), block.size());
    if (count < 0) return errno_status("cannot read " + path.string());
    if (count == 0) return contents;
    contents.append(block.data(), count);
  }
  return absl::InvalidArgumentError(path.string() + " is larger than 16 MiB");
}

absl::Status write_private_file(const std::filesystem::path& path, std::string_view contents) {
  std::string draft = path.string() + ".XXXXXX";
  const Fd file(mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return errno_status("cannot create " + path.string());
  if (write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
      rename(draft.c_str(), path.c_str()) == 0) {
    return absl::OkStatus();
  }
  absl::Status failure = errno_status("cannot write " + path.string());
  unlink(draft.c_str());
  return failure;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidegate
