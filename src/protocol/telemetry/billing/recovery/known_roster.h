#pragma once

#include <optional>

#include "base/region.h"
#include "telemetry/storage/database.h"
#include "wire/telemetry.pb.h"

namespace tidegate::telemetry {

[[nodiscard]] wire::Roster roster_of(const Region& region);

// The newest roster up to which a book has an account for every server that there has been. A replica that
// was away may have missed one that came and went. Throws StorageError.
class KnownRoster {
 public:
  explicit KnownRoster(Database& database);

  // Nothing in a book that is new, or that an earlier release kept.
  [[nodiscard]] const std::optional<wire::Roster>& get() const { return known_; }
  [[nodiscard]] std::uint64_t version() const { return known_ ? known_->version() : 0; }

  // Whether each change on the way to this roster shows in it.
  [[nodiscard]] bool leads_to(const wire::Roster& roster) const;

  void raise(const wire::Roster& roster);

 private:
  Database& database_;
  std::optional<wire::Roster> known_;
};

}  // namespace tidegate::telemetry
