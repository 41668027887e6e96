#pragma once

#include <map>

#include "node/status.h"
#include "session/service.h"
#include "wire/lease.pb.h"

namespace tidegate {

// How busy each replica's slice threads are, by its own word. Only operators use it.
class SliceLoads {
 public:
  [[nodiscard]] wire::SliceLoad measure(Instant now, const SliceService& slices, bool may_be_deaf);

  void note(Instant now, NodeId replica, const wire::SliceLoad& load) { loads_[replica] = {now, load}; }

  void add_problems(Instant now, std::vector<std::string>& lines) const;

  // Fills in its threads, for the shards that it is known to own.
  void describe(FleetReplica& replica) const;

 private:
  struct Report {
    Instant heard;
    wire::SliceLoad load;
  };

  std::map<NodeId, Report> loads_;
  Instant closed_since_ = kNever;
  Instant measured_at_ = kLongAgo;
  Instant awake_since_ = kLongAgo;
};

}  // namespace tidegate
