#pragma once

#include <set>

#include "telemetry/billing/coverage.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

inline constexpr std::int64_t kMostSpareBytes = std::int64_t{256} << 20;

// Booked statements, kept until every replica is seen to hold the same sums. Two sums do not determine their
// union, so only these can merge books that each have something of their own. Throws StorageError.
class SpareStatements {
 public:
  explicit SpareStatements(Database& database);

  void keep(std::uint16_t server, const wire::Statement& statement);

  // Adds the first of those that a book with this coverage can take.
  void offer(Second start, const Coverage& held, wire::Answer::Interval& answer);

  [[nodiscard]] std::set<Second> intervals();
  void drop(Span starts);

  // Drops those of these intervals, the oldest first, until the rest fit.
  void trim(const std::set<Second>& starts, std::int64_t most_bytes);

 private:
  Database& database_;
};

}  // namespace tidegate::telemetry
