#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/region.h"
#include "monitor/metrics.h"
#include "net/clock.h"
#include "net/secrets.h"
#include "telemetry/database.h"
#include "telemetry/recorder.h"
#include "wire/outbox.h"

namespace tidegate::monitor {

// Keeps a Recorder or a Hub running on the node's telemetry file. A damaged file is set aside for an empty
// one. While the file cannot be opened there is no Hub, and a Recorder runs in memory, so that the replicas
// can book what the server forwards.
template <typename Core>
class Keeper {
 public:
  Keeper(NodeId self, const std::filesystem::path& directory, Outbox& outbox)
      : self_(self), path_(directory / "telemetry.db"), outbox_(outbox) {}

  [[nodiscard]] Core* core() { return running_ ? &running_->core : nullptr; }
  [[nodiscard]] std::uint64_t openings() const { return openings_; }

  void set_region(Region region) {
    region_ = std::move(region);
    if (running_) core()->set_region(region_);
  }

  // Returns when to call it again.
  Instant tick(Instant now) {
    if (std::exchange(damaged_, false)) {
      if (on_file_) running_.reset();
      on_file_ = false;
      telemetry::Database::set_aside(path_);
      spdlog::warn("moved the damaged {} aside, and starting an empty one", path_.string());
      if (!std::exchange(replaced_, true)) next_attempt_ = now;
    }
    if (!on_file_ && now >= next_attempt_) {
      next_attempt_ = now + kRetryInterval;
      on_file_ = open(path_);
      if (damaged_) return now;
    }
    if (!running_ && kMayRunInMemory) open(":memory:");
    if (running_) {
      core()->clock().set_wall_clock(local_now(), std::chrono::system_clock::now().time_since_epoch());
      core()->tick(local_now());
    }
    if (damaged_) return now;
    return std::min(running_ ? core()->next_deadline() : kNever, on_file_ ? kNever : next_attempt_);
  }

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

  bool open(const std::filesystem::path& path) {
    const telemetry::Complain complain = [this](const telemetry::StorageError& error) { note(error); };
    return telemetry::survive(complain, [&] {
      running_ = std::make_unique<Running>(path, self_, outbox_, complain);
      // 64 MB. From then on it acts as on a full disk.
      if (path != path_) running_->database.define("PRAGMA max_page_count = 16384");
      ++openings_;
      core()->set_region(region_);
    });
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
  Region region_;
  std::unique_ptr<Running> running_;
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
