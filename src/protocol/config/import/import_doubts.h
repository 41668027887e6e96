#pragma once

#include <cstdint>
#include <string>

#include "absl/status/status.h"
#include "config/state/effects.h"

namespace tidegate {

// Finds in a stored log an import that some replicas of 0.4.0 may have refused, as too early. Those then ran
// the later commands on other groups, answered callers and fed servers so, and left no trace of it on their
// disks.
//
// No snapshot holds this, and no command's outcome depends on it.
class ImportDoubts {
 public:
  // Call it with each command of level 1.
  void note(const wire::Command& command, const Effects& effects);

  // The version of the last such import, or zero.
  [[nodiscard]] ConfigVersion version() const { return import_; }

  [[nodiscard]] std::int64_t since_unix_ms() const { return since_unix_ms_; }  // Of the first, or zero.

  // The error spells out the writes that the replay refuses, though such a replica may have acknowledged
  // them. A fork in the log shows that the region has gone on without those before it.
  [[nodiscard]] absl::Status check_no_write_is_lost() const;

 private:
  ConfigVersion import_ = 0;
  std::int64_t since_unix_ms_ = 0;
  std::string refused_;  // A line for each group that they change.
};

}  // namespace tidegate
