#pragma once

#include <set>

#include "base/region.h"
#include "base/time.h"
#include "consensus/old_disks/history.h"
#include "telemetry/storage/database.h"
#include "wire/telemetry.pb.h"

namespace tidegate::telemetry {

// The ids by which a replica names its region when it asks a server for statements.
//
// Usually that is the one id that the region drew when it was created. All regions that were created by 0.2.0
// or earlier share one id, which tells nothing. So every book also draws an id, and collects those of the
// other replicas' books. Such a region is known by any of these. Throws StorageError.
class RegionIds {
 public:
  RegionIds(Database& database, std::uint64_t seed);

  void set_region(consensus::RegionId id, Level level) {
    region_ = id;
    level_ = level;
  }

  // Adds no id while the replica does not know its region. It also names this process: see twins.h.
  void add_to(Instant now, wire::Question::Statements& question);

  // Replicas exchange their books' ids with their inventories.
  void add_to(wire::Answer::Inventory& inventory) const;
  void learn(const wire::Answer::Inventory& inventory);

 private:
  void store(consensus::RegionId id);

  Database& database_;
  std::uint32_t process_;
  Instant started_ = kNever;
  Level level_ = kFirstLevel;
  consensus::RegionId region_ = consensus::kUnknownRegion;
  std::set<consensus::RegionId> of_books_;
};

}  // namespace tidegate::telemetry
