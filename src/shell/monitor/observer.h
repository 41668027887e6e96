#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "monitor/look.h"
#include "telemetry/hub.h"
#include "telemetry/rates/held_events.h"

namespace tidegate::monitor {

// While its replica leads, this watches caps and nodes, and submits what begins or ends to the log of events.
// It also watches while the region has no majority. It holds what it sees until that is saved.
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
  struct Held {
    telemetry::HeldEvents events;
    Instant outage_began = kNever;  // If some were seen without a leader.
    bool is_the_regions =
        false;  // Rather than a brief outage of this replica alone, which no leader reports.
  };

  [[nodiscard]] bool stands_in(const Look& seen, const telemetry::Hub& hub);
  void look_at_caps(Instant now, telemetry::Second horizon, const FleetStatus& fleet, telemetry::Hub& hub);
  void take_over(const Look& seen, const telemetry::Hub& hub);
  void note_absence(telemetry::Second horizon, bool is_cut_off);
  void begin_term(telemetry::Second horizon, const EventLog& log);
  static void revisit_caps(Instant now, const std::shared_ptr<Term>& term, telemetry::Hub& hub,
                           std::size_t most);
  void hold_news(const Look& seen, telemetry::Hub& hub);
  void note_outage(const Look& seen);
  void store_held(bool saves, telemetry::Hub& hub) const;
  void submit_held(const Look& seen, bool is_on_duty);

  std::shared_ptr<Instant> next_report_ = std::make_shared<Instant>(kLongAgo);  // kNever during one.
  std::optional<Held> held_;
  bool is_new_ = true;  // It has yet to take over what the last process held.
  Instant leader_mute_since_ = kNever;
  telemetry::Second last_horizon_ = 0;
  telemetry::Second woke_ = 0;
  // This replica was down, paused or cut off from then on, and perhaps the others too.
  std::optional<telemetry::Second> absent_since_;
  Submit submit_;
  std::shared_ptr<Term> term_;
};

}  // namespace tidegate::monitor
