#pragma once

#include <functional>
#include <memory>

#include "config/events/event_log.h"
#include "node/status.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

// While its replica leads, this watches caps and nodes, and submits what begins or ends to the log of events.
class Observer {
 public:
  // Calls `done` on the observer's thread, whatever came of the command.
  using Submit = std::function<void(wire::Command command, std::function<void()> done)>;

  explicit Observer(Submit submit) : submit_(std::move(submit)) {}

  // Call one of these several times a second. Also call rest() when the hub is replaced.
  void lead(Instant now, const FleetStatus& fleet, const Region& region, const EventLog& log,
            telemetry::Hub& hub);
  void rest() { term_.reset(); }

 private:
  struct Term;

  void look_at_caps(Instant now, telemetry::Second horizon, const FleetStatus& fleet, telemetry::Hub& hub);
  void revisit_caps(Instant now, telemetry::Hub& hub);

  Submit submit_;
  std::shared_ptr<Term> term_;
};

}  // namespace tidegate::monitor
