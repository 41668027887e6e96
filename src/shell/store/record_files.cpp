#include "store/record_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <utility>

#include "base/file_owner.h"
#include "base/status.h"
#include "consensus/snapshots/snapshot_format.h"
#include "net/fd.h"
#include "store/shared_number.h"
#include "store/snapshot_file.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;

// A record's first two writes each need a new file, for the record and then for its spare. The disk may be
// full by then, so a file is set aside for each at the start.
constexpr int kFilesPerRecord = 2;
constexpr off_t kRoomBytes = 4096;
constexpr std::size_t kLargestRecordMib = 2047;  // A table. Protocol Buffers reads no more.

fs::path spare_of(fs::path record) { return record += ".new"; }
fs::path room_of(fs::path record, int write) { return record += ".room" + std::to_string(write); }

int files_made(const fs::path& record) {
  std::error_code error;
  return static_cast<int>(fs::exists(record, error)) + static_cast<int>(fs::exists(spare_of(record), error));
}

void set_room_aside(const fs::path& record) {
  for (int write = files_made(record); write < kFilesPerRecord; ++write) {
    const Fd file(::open(room_of(record, write).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!file) continue;
    give_to_owner_of_folder(room_of(record, write));
    std::ignore = ::posix_fallocate(file.get(), 0, kRoomBytes);
  }
}

void take_room(const fs::path& record) {
  std::error_code error;
  if (!fs::exists(spare_of(record), error))
    fs::rename(room_of(record, files_made(record)), spare_of(record), error);
}

// A file is sealed as a snapshot is, round the server's name and the record.
class RecordFiles final : public ServerDisk {
 public:
  RecordFiles(fs::path directory, NodeId self, const std::string& address, Post post,
              std::shared_future<void> is_ours)
      : directory_(std::move(directory)),
        label_(to_string(self) + "\n"),
        memory_(self, address),
        copy_("record-" + to_string(self) + "-" + address),
        post_(std::move(post)),
        is_ours_(std::move(is_ours)) {}

  std::string read(const std::string& name) override {
    writers_.try_emplace(name);
    set_room_aside(path_of(name));
    absl::StatusOr<std::string> record = load(path_of(name));
    if (record.ok()) return *std::move(record);
    if (!absl::IsNotFound(record.status()))
      spdlog::warn("starting without {}: {}", path_of(name).string(), message_of(record.status()));
    return {};
  }

  void write(const std::string& name, std::string bytes, Done done) override {
    Writer& writer = writers_[name];
    boost::asio::post(writer.thread, [this, &writer, name, bytes = std::move(bytes), done = std::move(done)] {
      if (is_ours_.valid()) is_ours_.wait();
      take_room(path_of(name));
      absl::Status status = writer.is_synced ? absl::OkStatus() : sync_directory(directory_);
      if (status.ok()) status = swap_in(path_of(name), consensus::seal_snapshot({}, label_ + bytes));
      writer.is_synced = status.ok();
      if (std::exchange(writer.last_status, status) != status) {
        status.ok() ? spdlog::info("{} is saved again", path_of(name).string())
                    : spdlog::warn("{}", message_of(status));
      }
      post_([alive = std::weak_ptr(alive_), status, done](Instant now) {
        if (!alive.expired()) done(now, status);
      });
    });
  }

  std::uint64_t recall() override { return memory_.get(); }
  void remember(std::uint64_t number) override { memory_.set(number); }

  // The last process may have been killed in the middle of writing it.
  std::string recall_copy() override {
    const std::string bytes = copy_.read().value_or("");
    const absl::StatusOr<consensus::OpenedSnapshot> opened = consensus::open_snapshot(bytes);
    return opened.ok() ? std::string(opened->state) : "";
  }
  void remember_copy(const std::string& bytes) override { copy_.write(consensus::seal_snapshot({}, bytes)); }

 private:
  struct Writer {
    absl::Status last_status;
    bool is_synced = false;  // Otherwise a loss of power may make the spare the record again.
    boost::asio::thread_pool thread{1};
  };

  [[nodiscard]] fs::path path_of(const std::string& name) const { return directory_ / (name + ".record"); }

  [[nodiscard]] absl::StatusOr<std::string> load(const fs::path& path) const {
    TIDEGATE_ASSIGN(const std::string bytes, read_small_file(path, kLargestRecordMib));
    // The last process may have died between renaming the file and syncing its name.
    if (!is_ours_.valid() || is_ours_.wait_for(0s) == std::future_status::ready)
      TIDEGATE_TRY(sync_directory(directory_));
    TIDEGATE_ASSIGN(const consensus::OpenedSnapshot opened, consensus::open_snapshot(bytes));
    if (!opened.state.starts_with(label_)) return absl::FailedPreconditionError("it is another server's");
    return std::string(opened.state.substr(label_.size()));
  }

  fs::path directory_;
  std::string label_;
  SharedNumber memory_;
  SharedFile copy_;
  Post post_;
  std::shared_future<void> is_ours_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::map<std::string, Writer> writers_;  // Last, so that the threads are joined first.
};

}  // namespace

std::unique_ptr<ServerDisk> open_server_disk(fs::path directory, NodeId self, const std::string& address,
                                             Post post, std::shared_future<void> is_ours) {
  sync_contents(directory, /*vital=*/{}).IgnoreError();
  return std::make_unique<RecordFiles>(std::move(directory), self, address, std::move(post),
                                       std::move(is_ours));
}

}  // namespace tidegate::store
