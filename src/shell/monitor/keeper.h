#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <utility>

#include "base/region.h"
#include "monitor/metrics.h"
#include "net/clock.h"
#include "net/secrets.h"
#include "telemetry/database.h"
#include "wire/outbox.h"

namespace tidegate::monitor {

// Keeps a Recorder or a Hub running on the node's telemetry file. While the file cannot be opened there is
// none, and a damaged file is set aside for an empty one.
template <typename Core>
class Keeper {
 public:
  Keeper(NodeId self, const std::filesystem::path& directory, Outbox& outbox)
      : self_(self), path_(directory / "telemetry.db"), outbox_(outbox) {}

  [[nodiscard]] Core* core() { return core_ ? &*core_ : nullptr; }
  [[nodiscard]] std::uint64_t openings() const { return openings_; }

  void set_region(Region region) {
    region_ = std::move(region);
    if (core_) core_->set_region(region_);
  }

  // Returns when to call it again.
  Instant tick(Instant now) {
    if (std::exchange(damaged_, false)) {
      close();
      telemetry::Database::set_aside(path_);
      spdlog::warn("moved the damaged {} aside, and starting an empty one", path_.string());
      if (!std::exchange(replaced_, true)) next_attempt_ = now;
    }
    if (!core_ && now >= next_attempt_) open(now);
    if (core_) {
      core_->clock().set_wall_clock(local_now(), std::chrono::system_clock::now().time_since_epoch());
      core_->tick(local_now());
    }
    return damaged_ ? now : core_ ? core_->next_deadline() : next_attempt_;
  }

  [[nodiscard]] OwnHealth health() {
    if (!core_ || !core_->clock().is_set()) return {errors_, std::nullopt};
    return {errors_, core_->clock().ahead_of_wall_clock()};
  }

 private:
  static constexpr Duration kRetryInterval = 10s;
  static constexpr Duration kLogInterval = 60s;

  void open(Instant now) {
    next_attempt_ = now + kRetryInterval;
    const telemetry::Complain complain = [this](const telemetry::StorageError& error) { note(error); };
    const bool opened = telemetry::survive(complain, [&] {
      database_.emplace(path_);
      core_.emplace(self_, *database_, outbox_, random_seed(), complain);
    });
    if (!opened) return close();
    ++openings_;
    core_->set_region(region_);
  }

  void close() {
    core_.reset();
    database_.reset();
  }

  void note(const telemetry::StorageError& error) {
    ++errors_;
    damaged_ = damaged_ || telemetry::means_damage(error);
    if (local_now() < next_log_) return;
    next_log_ = local_now() + kLogInterval;
    spdlog::error("{}: {}; policing goes on, but explain and usage may have gaps", path_.string(),
                  error.what());
  }

  NodeId self_;
  std::filesystem::path path_;
  Outbox& outbox_;
  Region region_;
  std::optional<telemetry::Database> database_;
  std::optional<Core> core_;
  bool damaged_ = false;
  bool replaced_ = false;  // Only the first replacement is made at once.
  std::uint64_t openings_ = 0;
  std::uint64_t errors_ = 0;
  Instant next_attempt_ = kLongAgo;
  Instant next_log_ = kLongAgo;
};

}  // namespace tidegate::monitor
