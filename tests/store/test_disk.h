#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>

#include "base/status.h"
#include "net/clock.h"
#include "net/event_loop.h"
#include "store/file_disk.h"

namespace tidegate::store {

inline std::string contents_of(const std::filesystem::path& path) {
  std::stringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  return bytes.str();
}

inline void overwrite(const std::filesystem::path& path, const std::string& bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

// A real disk with its own event loop, and calls that wait for their result.
class TestDisk {
 public:
  absl::Status open(const std::filesystem::path& directory, NodeId self = allocator_id(0)) {
    close();
    const auto post = [this](std::function<void(Instant)> task) {
      loop.post([task = std::move(task)] { task(local_now()); });
    };
    TIDEGATE_ASSIGN(opened, open_disk(directory, self, post));
    return absl::OkStatus();
  }

  void close() { opened = {}; }

  absl::Status write(consensus::DiskWrite write) {
    return await<absl::Status>([&](auto done) { opened.disk->write(std::move(write), done); });
  }

  absl::Status save_snapshot(const std::string& bytes) {
    return await<absl::Status>(
        [&](auto done) { opened.disk->save_snapshot(consensus::make_blob(bytes), done); });
  }

  absl::StatusOr<consensus::Blob> load_snapshot() {
    return await<absl::StatusOr<consensus::Blob>>([&](auto done) { opened.disk->load_snapshot(done); });
  }

  EventLoop loop;
  OpenedDisk opened;

 private:
  template <typename Result, typename Start>
  Result await(Start start) {
    std::optional<Result> result;
    start([&](Instant, const Result& outcome) { result = outcome; });
    while (!result) loop.run_once(kNever);
    return *result;
  }
};

}  // namespace tidegate::store
