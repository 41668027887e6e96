#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "monitor/look.h"
#include "telemetry/hub.h"
#include "telemetry/rates/held_events.h"

namespace tidegate::monitor {

// While its replica leads, this watches caps and nodes, and submits what begins or ends to the log of events.
// It also watches while the region has no majority, and submits what it saw afterwards.
class Observer {
 public:
  // Calls `done` on the observer's thread, whatever came of the command.
  using Submit = std::function<void(wire::Command command, std::function<void()> done)>;

  explicit Observer(Submit submit) : submit_(std::move(submit)) {}

  // Call one of these several times a second: the first if `seen` has events. Also call rest() when the hub
  // is replaced.
  void watch(const Look& seen, telemetry::Hub& hub);
  void rest() { term_.reset(); }

 private:
  struct Term;
  struct Outage {
    telemetry::HeldEvents events;
    Instant began;
    bool is_the_regions = false;  // Rather than a brief one of this replica alone, which no leader reports.
  };

  void look_at_caps(Instant now, telemetry::Second horizon, const FleetStatus& fleet, telemetry::Hub& hub);
  void revisit_caps(Instant now, telemetry::Hub& hub);
  [[nodiscard]] std::optional<wire::Observations> news_for(const EventLog& log, const Look& seen,
                                                           telemetry::Hub& hub);
  void hold_news(const Look& seen, telemetry::Hub& hub);
  void submit_held(const Look& seen);
  void submit(Instant now, const std::optional<wire::Observations>& report);

  std::shared_ptr<Instant> next_report_ = std::make_shared<Instant>(kLongAgo);  // kNever during one.
  std::optional<Outage> outage_;
  Submit submit_;
  std::shared_ptr<Term> term_;
};

}  // namespace tidegate::monitor
