#pragma once

#include <functional>
#include <memory>

#include "watch/node_watch.h"

namespace tidegate::monitor {

// A token bucket limits the events about conditions, so that they neither delay writes nor push changes out
// of the log.
inline constexpr double kObservationBurst = 20'000;
inline constexpr double kObservationsPerSecond = 100;

// While its replica leads, this sweeps the servers' seconds for a CapWatch, and submits what that and a
// NodeWatch find to the log of events. It touches no socket and reads no clock.
class Observer {
 public:
  // Calls `done` on the observer's thread, whatever came of the command.
  using Submit = std::function<void(wire::Command command, std::function<void()> done)>;

  explicit Observer(Submit submit) : submit_(std::move(submit)) {}

  // Call one of these several times a second: the first if `seen` has events. Also call rest() when the hub
  // is replaced.
  void watch(const Look& seen, telemetry::Hub& hub);
  void rest();

 private:
  struct Term;

  [[nodiscard]] bool stands_in(const Look& seen, const telemetry::Hub& hub);
  void watch_caps(const Look& seen, telemetry::Hub& hub);
  static void sweep(Instant now, const std::shared_ptr<Term>& term, telemetry::Hub& hub);
  void report(const Look& seen, Duty duty, telemetry::Hub& hub);

  Submit submit_;
  NodeWatch nodes_;
  std::shared_ptr<Term> term_;
  Instant leader_mute_since_ = kNever;
  std::shared_ptr<Instant> next_report_ = std::make_shared<Instant>(kLongAgo);  // kNever during one.
  double allowance_ = kObservationBurst;
  std::optional<Instant> allowed_at_;
};

}  // namespace tidegate::monitor
