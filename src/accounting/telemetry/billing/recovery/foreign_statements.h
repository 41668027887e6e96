#pragma once

#include "consensus/old_disks/history.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {

// The statements that a server wrote in other regions. They are kept apart from its log, without expiry,
// until the operator adopts or discards them. Each change is one transaction. Throws StorageError.
class ForeignStatements {
 public:
  ForeignStatements(Database& database, ServerLog& log);

  // The part of the log that was written in one region.
  struct Stay {
    consensus::RegionId region = consensus::kUnknownRegion;
    consensus::RegionId next_region = consensus::kUnknownRegion;  // The rest of the log is of this one.
    Second until = 0;
  };

  // Stores where a stay ends. This write is small, so that even on a nearly full disk it comes before the
  // next region's records.
  void end_stay(const Stay& stay);

  // Moves the statements of the stays that have ended out of the log.
  void set_aside();

  // Moves a region's statements back into the log, whose own statements end at `now`. One that ends later, or
  // overlaps one in the log, stays aside: that takes two regions whose clocks disagree.
  void adopt(consensus::RegionId region, Second now);

  void discard(consensus::RegionId region);

  [[nodiscard]] const wire::ForeignUsage& summary() const { return summary_; }

 private:
  void store(consensus::RegionId region, const wire::Statement& statement);
  void summarise();

  Database& database_;
  ServerLog& log_;
  wire::ForeignUsage summary_;
};

}  // namespace tidegate::telemetry
