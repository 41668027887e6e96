#pragma once

#include <set>
#include <vector>

#include "base/region.h"
#include "base/time.h"
#include "consensus/old_disks/history.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"
#include "wire/telemetry.pb.h"

namespace tidegate::telemetry {

inline constexpr int kMostBookRuns = 64;

// The ids by which a replica names its region when it asks a server for statements.
//
// Usually that is the one id that the region drew when it was created. All regions that were created by 0.2.0
// or earlier share one id, which tells nothing. So every book also draws an id, and collects those of the
// other replicas' books. Such a region is known by any of these.
//
// A clone has its original's ids. So from level 3 the books also collect the latest runs of all replicas'
// processes, by which a server tells whether they descend from those that it knew. Throws StorageError.
class RegionIds {
 public:
  RegionIds(Database& database, std::uint64_t seed);

  void set_region(consensus::RegionId id, Level level) {
    region_ = id;
    level_ = level;
  }

  // Adds no id while the replica does not know its region. It also names this process: see twins.h.
  void add_to(Instant now, wire::Question::Statements& question);

  // Notes that this process runs. Call it with each question that goes to a server.
  void note_running(Instant now, Second second);

  // Replicas exchange their books' ids and runs with their inventories.
  void add_to(wire::Answer::Inventory& inventory) const;
  void learn(const wire::Answer::Inventory& inventory);

 private:
  void store(consensus::RegionId id);
  void store(const wire::BookRun& run);

  Database& database_;
  std::uint32_t process_;
  Instant started_ = kNever;
  Level level_ = kFirstLevel;
  consensus::RegionId region_ = consensus::kUnknownRegion;
  std::set<consensus::RegionId> of_books_;
  std::vector<wire::BookRun> runs_;  // The latest first.
};

}  // namespace tidegate::telemetry
