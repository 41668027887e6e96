#pragma once

#include <map>
#include <string>

#include "config/state/effects.h"

namespace tidegate {

// Finds in the log an import that some replicas of 0.4.0 may have refused, as too early. Those then ran the
// later commands on other groups, answered callers and fed servers so, and left no trace of it on their
// disks.
//
// No snapshot holds this, and no command's outcome depends on it.
class ImportDoubts {
 public:
  // Call it with each command of level 1.
  void note(const wire::Command& command, const Effects& effects) {
    if (effects.is_early_commit && import_ == 0) since_unix_ms_ = effects.unix_ms;
    if (effects.is_early_commit) import_ = effects.version;
    if (import_ == 0) return;
    if (effects.result.code() != 0 && (command.has_groups() || command.has_stage()))
      since_fork_.emplace(effects.result.group(), effects.version);
    if (command.has_fork()) refused_.merge(since_fork_);
  }

  // The version of the last such import, or zero.
  [[nodiscard]] ConfigVersion version() const { return import_; }

  [[nodiscard]] std::int64_t since_unix_ms() const { return since_unix_ms_; }  // Of the first, or zero.

  // By group, the first write that is refused here, and that a replica of 0.4.0 may have acknowledged. The
  // end of each such replica is followed by a fork.
  using Writes = std::map<std::string, ConfigVersion>;
  [[nodiscard]] const Writes& refused() const { return refused_; }

 private:
  ConfigVersion import_ = 0;
  std::int64_t since_unix_ms_ = 0;
  Writes refused_;
  Writes since_fork_;
};

}  // namespace tidegate
