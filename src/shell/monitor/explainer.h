#pragma once

#include <optional>
#include <vector>

#include "monitor/answers.h"
#include "monitor/keeper.h"
#include "monitor/monitor_thread.h"
#include "monitor/subject.h"
#include "node/allocator_node.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

// The hub's horizon, or why this replica has none. `hub` is null while its file cannot be opened.
[[nodiscard]] absl::StatusOr<telemetry::Second> horizon_of(telemetry::Hub* hub, Instant now);

// Answers `explain`, on the monitor's thread: it finds who held the subject, then each group in which it
// stayed, and then asks the servers about those.
class Explainer {
 public:
  Explainer(MonitorThread<AllocatorNode>& thread, Keeper<telemetry::Hub>& keeper)
      : thread_(thread), keeper_(keeper) {}

  void explain(const Subject& subject, std::optional<telemetry::Second> moment, telemetry::Span span,
               const http::Reply& reply);

 private:
  [[nodiscard]] absl::Status check_room(Instant now);
  void explain_holder(const Subject& subject, const wire::Answer::Holder& holder,
                      std::optional<telemetry::Second> moment, telemetry::Span span,
                      const http::Reply& reply);
  void explain_stays(Instant now, std::vector<ExplainedStay> stays, bool is_private,
                     const http::Reply& reply);

  MonitorThread<AllocatorNode>& thread_;
  Keeper<telemetry::Hub>& keeper_;
};

}  // namespace tidegate::monitor
