#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "node/status.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

// What `status` says of the replicas' usage books, and whether one of them may be removed. The monitor's
// thread observes, and any thread may ask.
class BookHealth {
 public:
  struct Progress {
    bool can_write = false;     // This replica's book.
    bool stores_names = false;  // The names of some groups have yet to reach it.
  };

  // `hub` is null while this replica cannot open its book.
  void observe(Instant now, const FleetStatus& fleet, telemetry::Hub* hub, Progress progress);
  void observe_foreign_usage(const telemetry::Hub& hub);

  // `stuck` is this replica, if its monitor has stopped observing.
  [[nodiscard]] std::vector<std::string> problems(std::optional<NodeId> stuck) const;
  [[nodiscard]] std::vector<std::string> notes() const;
  [[nodiscard]] absl::Status check_removal(NodeId leaver, const std::vector<NodeId>& remaining,
                                           bool for_good) const;

 private:
  void note_failing_books(Instant now, NodeId self, Progress progress);

  std::map<NodeId, Instant> copying_since_;
  std::map<NodeId, Instant> failing_since_;

  mutable std::mutex mutex_;  // For the rest.
  telemetry::Holdings holdings_;
  std::vector<std::string> reported_copying_;
  std::vector<std::string> reported_failing_;
  bool has_long_copying_ = false;
  std::vector<std::string> foreign_usage_problems_;
  std::vector<std::string> clock_notes_;
};

}  // namespace tidegate::monitor
