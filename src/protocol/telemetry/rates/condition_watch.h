#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "config/events/event_log.h"
#include "telemetry/rates/rates.h"

namespace tidegate::telemetry {

// A cap's condition ends once it has not been seen for so long, so one that flaps faster makes one event.
inline constexpr Second kEasesAfter = 10;

// Events that the leader sees are limited like packets, so that they crowd out neither writes nor the changes
// in the log. Those that must wait are merged, and keep their times.
inline constexpr double kObservationBurst = 20'000;
inline constexpr double kObservationsPerSecond = 100;
inline constexpr std::size_t kMostObservationsPerReport = 1'000;

// The leader's comparison of what it sees with the conditions that the log of events holds open. It keeps
// nothing that a new leader would need.
class ConditionWatch {
 public:
  // Takes the caps that lost or marked packets. Seconds must rise, and may be skipped.
  void see_caps(const Rates& rates);

  // Whether each node is down. One that is left out stays as the log has it.
  void see_nodes(Second second, std::map<NodeId, bool> down);

  // What `log` lacks, nodes first and then the oldest. Submit one report at a time.
  [[nodiscard]] std::optional<wire::Observations> report(Instant now, const EventLog& log,
                                                         const std::function<std::string(Serial)>& name_of);

 private:
  struct Sighting {
    Second since = 0;
    Second last = 0;
    CapRate rate;  // In `since`.
    bool logged = false;
  };

  void follow(const EventLog& log);
  [[nodiscard]] bool has_eased(const Sighting& sighting) const {
    return seen_ - sighting.last >= kEasesAfter;
  }

  absl::flat_hash_map<ConditionId, Sighting> sightings_;
  Second seen_ = 0;
  std::map<NodeId, bool> down_;
  Second nodes_seen_ = 0;
  double allowance_ = kObservationBurst;
  std::optional<Instant> reported_at_;
};

}  // namespace tidegate::telemetry
