#include "store/snapshot_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <future>
#include <vector>

#include "base/file_owner.h"
#include "base/status.h"
#include "consensus/snapshots/snapshot_format.h"
#include "net/fd.h"
#include "store/damage.h"

namespace tidegate::store {
namespace {

// A sync of the log can wait for every dirty page of the file system, so few are left dirty at a time.
constexpr std::size_t kSyncEveryBytes = std::size_t{4} << 20;

absl::Status write_synced(const std::filesystem::path& path, std::string_view bytes) {
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return errno_status("cannot create " + path.string());
  give_to_owner_of_folder(path);
  // An old file keeps its blocks. Only a longer one is cut.
  if (struct stat old{}; ::fstat(file.get(), &old) != 0 ||
                         (old.st_size > std::ssize(bytes) && ::ftruncate(file.get(), std::ssize(bytes)) != 0))
    return errno_status("cannot write " + path.string());
  while (!bytes.empty()) {
    const ssize_t written = ::write(file.get(), bytes.data(), std::min(bytes.size(), kSyncEveryBytes));
    if (written < 0 && errno == EINTR) continue;
    if (written < 0 || ::fdatasync(file.get()) != 0) return errno_status("cannot write " + path.string());
    bytes.remove_prefix(static_cast<std::size_t>(written));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<consensus::Blob> read_snapshot(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  if (!file && errno == ENOENT) return nullptr;
  if (!file) return errno_status("cannot open " + path.string());
  std::error_code error;
  const bool regular = std::filesystem::is_regular_file(path, error);
  if (!error && !regular) return damaged(path, "it is not a file");
  const std::streamoff size = file.tellg();
  if (error || size < 0) return errno_status("cannot read " + path.string());
  std::string bytes(static_cast<std::size_t>(size), '\0');
  if (!file.seekg(0).read(bytes.data(), std::ssize(bytes)))
    return errno_status("cannot read " + path.string());

  const absl::Status status = consensus::open_snapshot(bytes).status();
  if (absl::IsDataLoss(status)) return damaged(path, message_of(status));
  if (!status.ok()) return in_context(path.string(), status);
  return consensus::make_blob(std::move(bytes));
}

absl::Status write_snapshot(const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path draft = path.string() + ".new";
  absl::Status status = write_synced(draft, bytes);
  if (status.ok() && ::rename(draft.c_str(), path.c_str()) != 0)
    status = errno_status("cannot replace " + path.string());
  if (status.ok()) return sync_directory(path.parent_path());
  ::unlink(draft.c_str());
  return status;
}

absl::Status swap_in(const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path spare = path.string() + ".new";
  TIDEGATE_TRY(write_synced(spare, bytes));
  // A swap fails for the first, and on a file system that has none.
  if (::renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0 &&
      ::rename(spare.c_str(), path.c_str()) != 0) {
    return errno_status("cannot replace " + path.string());
  }
  return sync_directory(path.parent_path());
}

absl::Status sync_directory(const std::filesystem::path& directory) {
  const Fd handle(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::fsync(handle.get()) != 0) return errno_status("cannot sync " + directory.string());
  return absl::OkStatus();
}

// All at once, so that a slow disk delays a start by one sync.
absl::Status sync_contents(const std::filesystem::path& directory, const std::set<std::string>& vital) {
  std::vector<std::future<absl::Status>> syncs;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (!entry->is_regular_file(error)) continue;
    syncs.push_back(std::async([&vital, path = entry->path()] {
      const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (!file || ::fsync(file.get()) == 0) return absl::OkStatus();
      absl::Status failure = errno_status("cannot sync " + path.string());
      if (vital.contains(path.filename())) return failure;
      spdlog::warn("{}", message_of(failure));
      return absl::OkStatus();
    }));
  }
  // This process need not be able to read the parent.
  sync_directory(directory / "..").IgnoreError();
  absl::Status status;
  for (std::future<absl::Status>& sync : syncs) status.Update(sync.get());
  return status;
}

}  // namespace tidegate::store
