#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/region.h"
#include "consensus/old_disks/history.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// Whether the records on a server's disk are of the region that it serves. Another would bill them to its own
// groups. Ids cannot tell: the regions of 0.2.0 share one, and one that is created anew has another and needs
// the records. So the disk notes where the other nodes were, and how far the replicas had booked.
// Throws StorageError.
class Origin {
 public:
  Origin(NodeId self, Database& database);

  void set_region(const Region& region, consensus::RegionId id);

  // Whether the disk has none of the present replicas' addresses, and no more than half of the other
  // servers'. Those vouch for no server that was drained, as they may have moved with it.
  [[nodiscard]] bool is_among_strangers() const;

  // Nothing may be stated then. It lasts until a replica knows the records, or a majority does not.
  [[nodiscard]] bool is_in_doubt() const { return in_doubt_; }

  // Call it with each book's question. Returns whether the records are now known to be another region's.
  [[nodiscard]] bool is_belied_by(NodeId replica, Second booked_until);

  // Stores how far a majority of this region has booked. `is_all`: the server has stopped for good by then.
  void note_booked(Second until, bool is_all);

 private:
  struct Note {
    std::set<std::string> replicas;  // The address of each that the region has had.
    Second booked_until = 0;
    bool has_left = false;

    bool operator==(const Note&) const = default;
  };

  void store_peers();

  NodeId self_;
  Database& database_;
  Note stored_;
  Note present_;
  std::set<std::string> replicas_;      // Those that it has now.
  std::set<std::string> stored_peers_;  // The other servers' addresses.
  std::set<std::string> peers_;
  std::set<NodeId> strangers_;
  bool in_doubt_ = false;
};

}  // namespace tidegate::telemetry
