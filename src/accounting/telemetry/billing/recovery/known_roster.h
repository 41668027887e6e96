#pragma once

#include <optional>

#include "base/region.h"
#include "telemetry/lines.h"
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

  // Whether the roster of this version is the known one, or came before it.
  [[nodiscard]] bool covers(std::uint64_t other) const { return !known_ || other <= version(); }

  // Whether it is, or differs by a server for each step of its version. Then none can have come and gone
  // unseen.
  [[nodiscard]] bool leads_to(const wire::Roster& roster) const;

  void raise(const wire::Roster& roster);

  // The book knows of every server that ran before this second. 0 until it has been told one.
  [[nodiscard]] Second followed_until() const { return followed_until_; }
  void follow_until(Second second);

 private:
  Database& database_;
  std::optional<wire::Roster> known_;
  Second followed_until_ = 0;
};

}  // namespace tidegate::telemetry
