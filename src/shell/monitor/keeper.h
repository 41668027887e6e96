#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/region.h"
#include "monitor/metrics.h"
#include "net/clock.h"
#include "net/secrets.h"
#include "telemetry/recorder.h"
#include "telemetry/storage/database.h"
#include "wire/outbox.h"

namespace tidegate::monitor {

[[nodiscard]] inline std::filesystem::path telemetry_file_in(const std::filesystem::path& directory) {
  return directory / "telemetry.db";
}

// Keeps a Recorder or a Hub running on the node's telemetry file. A damaged file is set aside for an empty
// one. While the file cannot be opened there is no Hub, and a Recorder runs in memory, so that the replicas
// can book what the server forwards.
template <typename Core>
class Keeper {
 public:
  // Runs `work` on any thread, and afterwards `then` on the keeper's.
  using Offload = std::function<void(std::function<void()> work, std::function<void()> then)>;

  // Opening the file waits for the disk, so it goes through `offload`.
  Keeper(NodeId self, const std::filesystem::path& directory, Outbox& outbox, Offload offload = run_here)
      : self_(self), path_(telemetry_file_in(directory)), outbox_(outbox), offload_(std::move(offload)) {}

  [[nodiscard]] Core* core() { return running_ ? &running_->core : nullptr; }
  [[nodiscard]] std::uint64_t openings() const { return openings_; }
  [[nodiscard]] bool is_opening() const { return opening_; }

  // Takes what the core's does.
  template <typename... Arguments>
  void set_region(Arguments... arguments) {
    tell_region_ = [... held = std::move(arguments)](Core& told) { told.set_region(held...); };
    if (running_) tell_region_(*core());
  }

  // Returns when to call it again.
  Instant tick(Instant now) {
    if (!opening_ && std::exchange(damaged_, false)) {
      if (on_file_) running_.reset();
      on_file_ = false;
      telemetry::Database::set_aside(path_);
      spdlog::warn("moved the damaged {} aside, and starting an empty one", path_.string());
      if (!std::exchange(replaced_, true)) next_attempt_ = now;
    }
    if (!on_file_ && !opening_ && now >= next_attempt_) {
      next_attempt_ = now + kRetryInterval;
      open_file();
    }
    if (!running_ && !opening_ && !damaged_ && kMayRunInMemory) adopt(open(":memory:"));
    if (running_) {
      core()->clock().set_wall_clock(local_now(), std::chrono::system_clock::now().time_since_epoch());
      if (self_.role == Role::kAllocator) core()->clock().set_synchronised(is_wall_clock_synchronised());
      core()->tick(local_now());
    }
    if (damaged_ && !opening_) return now;
    return std::min(running_ ? core()->next_deadline() : kNever,
                    on_file_ || opening_ ? kNever : next_attempt_);
  }

  // Returns whether there may be more to do.
  bool use_spare_time() { return running_ && core()->use_spare_time(local_now()); }

  [[nodiscard]] bool can_write(Instant now) const { return on_file_ && now >= failed_at_ + kFailureLasts; }

  [[nodiscard]] OwnHealth health() {
    if (!running_ || !core()->clock().is_set()) return {errors_, std::nullopt};
    return {errors_, core()->clock().ahead_of_wall_clock()};
  }

 private:
  static constexpr Duration kRetryInterval = 10s;
  static constexpr Duration kLogInterval = 60s;
  static constexpr Duration kFailureLasts = 3s;  // Longer than the time between two writes.

  static constexpr bool kMayRunInMemory = std::is_same_v<Core, telemetry::Recorder>;

  struct Running {
    Running(const std::filesystem::path& path, NodeId self, Outbox& outbox,
            const telemetry::Complain& complain)
        : database(path), core(self, claimed(self), outbox, random_seed(), complain) {}

    // A server would hand in another's statements as its own, and they would be billed twice.
    telemetry::Database& claimed(NodeId self) {
      if (self.role == Role::kServer) database.claim_for(self);
      return database;
    }

    telemetry::Database database;
    Core core;
  };

  // A core that the keeper's thread has yet to take, and what went wrong meanwhile.
  struct Opened {
    std::unique_ptr<Running> running;
    std::vector<telemetry::StorageError> errors;
    std::shared_ptr<telemetry::Complain> complain = std::make_shared<telemetry::Complain>();
  };

  static void run_here(const std::function<void()>& work, const std::function<void()>& then) {
    work();
    then();
  }

  void open_file() {
    opening_ = true;
    const auto opened = std::make_shared<Opened>();
    offload_([this, opened] { *opened = open(path_); },
             [this, opened] {
               opening_ = false;
               on_file_ = adopt(std::move(*opened));
             });
  }

  // On any thread.
  [[nodiscard]] Opened open(const std::filesystem::path& path) const {
    Opened opened;
    *opened.complain = [&](const telemetry::StorageError& error) { opened.errors.push_back(error); };
    const telemetry::Complain complain = [to = opened.complain](const auto& error) { (*to)(error); };
    telemetry::survive(complain, [&] {
      opened.running = std::make_unique<Running>(path, self_, outbox_, complain);
      // 64 MB. From then on it acts as on a full disk.
      if (path != path_) opened.running->database.define("PRAGMA max_page_count = 16384");
    });
    return opened;
  }

  bool adopt(Opened opened) {
    *opened.complain = [this](const telemetry::StorageError& error) { note(error); };
    for (const telemetry::StorageError& error : opened.errors) note(error);
    if (!opened.running) return false;
    running_ = std::move(opened.running);
    ++openings_;
    tell_region_(*core());
    return true;
  }

  void note(const telemetry::StorageError& error) {
    ++errors_;
    damaged_ = damaged_ || telemetry::means_damage(error);
    if (!damaged_) failed_at_ = local_now();
    if (local_now() < next_log_) return;
    next_log_ = local_now() + kLogInterval;
    spdlog::error("{}: {}; policing goes on, but explain and usage may have gaps", path_.string(),
                  error.what());
  }

  NodeId self_;
  std::filesystem::path path_;
  Outbox& outbox_;
  Offload offload_;
  std::function<void(Core&)> tell_region_ = [](Core& told) { told.set_region({}); };
  std::unique_ptr<Running> running_;
  bool opening_ = false;
  bool on_file_ = false;
  bool damaged_ = false;
  bool replaced_ = false;  // Only the first replacement is made at once.
  std::uint64_t openings_ = 0;
  std::uint64_t errors_ = 0;
  Instant next_attempt_ = kLongAgo;
  Instant next_log_ = kLongAgo;
  Instant failed_at_ = kLongAgo;
};

}  // namespace tidegate::monitor
