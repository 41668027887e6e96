#pragma once

#include <map>

#include "telemetry/billing/coverage.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// A new machine may start some time after it was added under a removed server's name. Its empty disk cannot
// account for that time, and one book cannot tell it from a run on a disk that has been lost since. So the
// book that saw the addition keeps the time here, until it has compared it with every other book.
// Throws StorageError.
class LateStarts {
 public:
  explicit LateStarts(Database& database);

  void note_addition(std::uint16_t server, Second second) { store(server, {second, second}); }
  void note_statement(std::uint16_t server, const wire::Statement& statement);
  void forget(std::uint16_t server);

  // For each machine that has started, the time from its addition to its start.
  [[nodiscard]] std::map<std::uint16_t, Span> waits() const;

 private:
  void store(std::uint16_t server, Span wait);

  Database& database_;
  std::map<std::uint16_t, Span> waits_;  // A span is empty until its machine has started.
};

}  // namespace tidegate::telemetry
