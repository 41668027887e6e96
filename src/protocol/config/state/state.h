#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string_view>

#include "config/events/event_log.h"
#include "config/state/customers.h"
#include "config/state/fleet.h"
#include "config/state/history.h"
#include "config/state/uploads.h"
#include "consensus/state_machine.h"

namespace tidegate {

// All that the replicas keep alike.
struct ConfigState {
  ConfigVersion version = 0;
  ConfigVersion last_heavy_version = 0;
  Fleet fleet;
  Customers customers;
  History history;
  EventLog events;
  Uploads uploads;
  std::shared_ptr<const wire::BackupCounts> counts;  // Only a backup has them, and no image gets them.
};

// Shares the groups and the history rather than copying them.
[[nodiscard]] std::unique_ptr<consensus::StateMachine::Image> capture_state(const ConfigState& state);

[[nodiscard]] absl::StatusOr<std::unique_ptr<ConfigState>> decode_state(std::string_view bytes);

}  // namespace tidegate
