#include "store/file_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cerrno>
#include <utility>

#include "base/file_owner.h"
#include "base/status.h"
#include "net/fd.h"
#include "store/damage.h"
#include "store/file_watch.h"
#include "store/log_file.h"
#include "store/snapshot_file.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;
using consensus::Blob;

constexpr const char* kLogName = "log.sqlite";
constexpr const char* kSnapshotName = "snapshot";
constexpr const char* kLockName = "lock";
constexpr const char* kTelemetryName = "telemetry.db";

// The log, the snapshot file and plain computing each have a thread, so none waits for another.
class FileDisk final : public consensus::Disk {
 public:
  FileDisk(Fd lock, std::unique_ptr<LogFile> log, const fs::path& directory, bool has_snapshot, Post post)
      : lock_(std::move(lock)),
        log_(std::move(log)),
        log_files_{FileWatch(directory / kLogName), FileWatch((directory / kLogName).concat("-wal"))},
        snapshot_(directory / kSnapshotName),
        has_snapshot_(has_snapshot),
        post_(std::move(post)) {}

  void write(consensus::DiskWrite write, Done done) override {
    run(log_thread_, [this, write = std::move(write)] { return write_log(write); }, std::move(done));
  }

  void save_snapshot(Blob snapshot, Done done) override {
    run(
        snapshot_thread_,
        [this, snapshot = std::move(snapshot)] {
          TIDEGATE_TRY(write_snapshot(snapshot_, *snapshot));
          has_snapshot_ = true;
          return absl::OkStatus();
        },
        std::move(done));
  }

  void load_snapshot(Loaded done) override {
    run(
        snapshot_thread_,
        [this] {
          // The kernel's copy would hide damage on the disk.
          posix_fadvise(Fd(::open(snapshot_.c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, 0, POSIX_FADV_DONTNEED);
          return read_snapshot(snapshot_);
        },
        std::move(done));
  }

  void offload(std::function<absl::Status()> job, Done done) override {
    run(compute_thread_, std::move(job), std::move(done));
  }

  void offload_urgently(std::function<absl::Status()> job, Done done) override {
    run(urgent_thread_, std::move(job), std::move(done));
  }

 private:
  // A write is saved only if the next start would find it, and all that it builds on.
  absl::Status write_log(const consensus::DiskWrite& write) {
    TIDEGATE_TRY(log_->write(write));
    for (const FileWatch& file : log_files_) TIDEGATE_TRY(file.check());
    std::error_code ignored;
    return has_snapshot_ && !fs::exists(snapshot_, ignored) ? FileWatch::gone(snapshot_) : absl::OkStatus();
  }

  // The job and all that it holds are gone before `done` runs.
  template <typename Job, typename Callback>
  void run(boost::asio::thread_pool& thread, Job job, Callback done) {
    boost::asio::post(thread, [this, job = std::move(job), done = std::move(done)]() mutable {
      auto result = Job(std::move(job))();
      post_([alive = std::weak_ptr(alive_), result = std::move(result), done = std::move(done)](Instant now) {
        if (!alive.expired()) done(now, result);
      });
    });
  }

  Fd lock_;
  std::unique_ptr<LogFile> log_;
  std::array<FileWatch, 2> log_files_;
  fs::path snapshot_;
  std::atomic<bool> has_snapshot_;
  Post post_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();

  // Last, so that they are joined first.
  boost::asio::thread_pool log_thread_{1};
  boost::asio::thread_pool snapshot_thread_{1};
  boost::asio::thread_pool compute_thread_{1};
  boost::asio::thread_pool urgent_thread_{1};
};

absl::StatusOr<Fd> lock_directory(const fs::path& directory) {
  const fs::path path = directory / kLockName;
  Fd lock(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (lock) give_to_owner_of_folder(path);
  if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK)
    return absl::FailedPreconditionError(directory.string() + " is in use by another process");
  return errno_status("cannot lock " + path.string());
}

// The other files are made only once the log is synced.
absl::Status check_log_is_there(const fs::path& directory) {
  std::error_code error;
  const bool empty = fs::file_size(directory / kLogName, error) == 0;
  if (!empty && error != std::errc::no_such_file_or_directory) return absl::OkStatus();
  for (const char* name : {kSnapshotName, kTelemetryName}) {
    if (fs::exists(directory / name, error))
      return damaged(directory / kLogName, "it is missing or empty, though this replica has run here");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<OpenedDisk> open_disk(const fs::path& directory, NodeId self, Post post) {
  TIDEGATE_TRY(make_private_directory(directory));
  TIDEGATE_ASSIGN(Fd lock, lock_directory(directory));
  TIDEGATE_TRY(sync_contents(directory, {kLogName, std::string(kLogName) + "-wal", kSnapshotName}));
  TIDEGATE_TRY(check_log_is_there(directory));
  TIDEGATE_ASSIGN(std::unique_ptr<LogFile> log, LogFile::open(directory / kLogName, self));
  TIDEGATE_TRY(sync_directory(directory));

  OpenedDisk opened;
  TIDEGATE_ASSIGN(opened.contents, log->read());
  TIDEGATE_ASSIGN(opened.contents.snapshot, read_snapshot(directory / kSnapshotName));
  if (opened.contents.first_index > 1 && !opened.contents.snapshot) {
    return damaged(directory / kSnapshotName, "it is missing, and the log needs it");
  }
  opened.disk = std::make_unique<FileDisk>(std::move(lock), std::move(log), directory,
                                           opened.contents.snapshot != nullptr, std::move(post));
  return opened;
}

}  // namespace tidegate::store
