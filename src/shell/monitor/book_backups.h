#pragma once

#include <functional>
#include <utility>

#include "monitor/usage_backups.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

class BookBackups final : public UsageBackups {
 public:
  // Runs a task on the monitor's thread. The hub is null while it or the region's identity is missing.
  using Task = std::function<void(Instant now, telemetry::Hub* hub, telemetry::RegionIdentity region)>;
  using Post = std::function<void(Task)>;

  explicit BookBackups(Post post) : post_(std::move(post)) {}

  absl::StatusOr<wire::UsagePart> read(const std::string& cursor, const IsWanted& is_wanted) override;
  absl::StatusOr<wire::UsageRestored> restore(wire::UsagePart part, const IsWanted& is_wanted) override;

 private:
  template <typename Result>
  absl::StatusOr<Result> await(const IsWanted& is_wanted, const auto& work);
  absl::Status collect(const IsWanted& is_wanted);

  Post post_;
};

}  // namespace tidegate::monitor
