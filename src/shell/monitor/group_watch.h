#pragma once

#include <optional>
#include <string>

#include "config/state/machine.h"
#include "monitor/answers.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

// Follows the configuration from outside the node's thread, and tells a hub of new groups, deleted ones and
// members that move.
class GroupWatch {
 public:
  // The version that the hub has been told of.
  [[nodiscard]] ConfigVersion version() const { return version_; }

  // `view` is given if it is of another version. While a replica is not `serving` it replays old changes.
  void observe(Instant now, std::optional<ConfigView> view, bool serving, telemetry::Hub& hub);

  [[nodiscard]] telemetry::Serial last_serial() const { return last_serial_; }
  [[nodiscard]] Serials in_shadow() const;
  [[nodiscard]] std::optional<telemetry::Serial> serial_of(const std::string& name) const;

 private:
  [[nodiscard]] bool tell_changes(Instant now, const ConfigView& view, telemetry::Hub& hub);
  [[nodiscard]] Serials serials(bool only_in_shadow) const;

  GroupSlots groups_;
  ConfigVersion version_ = 0;
  telemetry::Serial last_serial_ = 0;
  bool following_ = false;  // The hub has every change of membership since it was told that the log begins.
  Instant next_sweep_ = kLongAgo;
};

}  // namespace tidegate::monitor
