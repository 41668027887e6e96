#pragma once

#include <cstdint>
#include <optional>

#include "watch/group_watch.h"
#include "watch/look.h"
#include "watch/observer.h"
#include "watch/quota_watch.h"

namespace tidegate::monitor {

// A second of the region's clock, and when it began.
struct RegionTime {
  Instant at;
  std::chrono::seconds since_epoch{};
};

// For AllocatorNode::note_region_time(). Nothing until the hub's clock is set.
[[nodiscard]] std::optional<RegionTime> region_time(Instant now, telemetry::Hub& hub);

// Tells an allocator's hub what its node has seen, and has the observer watch. It touches no socket, and
// reads no clock.
class HubFeed {
 public:
  HubFeed(Instant now, Observer::Submit submit)
      : observer_(submit), quotas_(std::move(submit)), started_(now) {}

  void note_new_hub();

  // Takes each look in turn, and its view. There may be no hub. `unix_ms` is the wall clock's.
  void absorb(Look& seen, telemetry::Hub* hub, std::int64_t unix_ms);
  [[nodiscard]] Duration time_to_next_look() const;

  // Adds what the configuration says of a bill's subject. It is Unavailable while the books lack names.
  [[nodiscard]] absl::Status identify(telemetry::UsageSubject& subject) const;

  [[nodiscard]] const GroupWatch& groups() const { return groups_; }
  [[nodiscard]] QuotaWatch& quotas() { return quotas_; }

 private:
  [[nodiscard]] bool sees_changes_late(const Look& seen, Instant last_look, std::int64_t unix_ms) const;

  Observer observer_;
  QuotaWatch quotas_;
  GroupWatch groups_;  // For the present hub.
  Instant started_;
  Instant looked_at_ = kLongAgo;
  Instant in_step_at_ = kLongAgo;
};

}  // namespace tidegate::monitor
