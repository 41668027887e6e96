#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/region.h"
#include "lease/roster.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// Servers that the roster lacks, though their own tables list them. Each was removed while it was cut off, or
// added by a change that has been given up. It may forward by the outage policy until it learns of that.
class Outsiders {
 public:
  // From a server outside the roster, whose table is older than this replica's.
  void on_heartbeat(Instant now, NodeId from, const wire::Heartbeat& heartbeat);
  void note_heard(Instant now, NodeId from);  // From any other.
  void note_address(NodeId server, const std::string& address);
  void follow(const Roster& roster);

  // Those that still run, whether or not they have stopped forwarding since.
  [[nodiscard]] std::vector<NodeId> heard(Instant now) const;

  // Where their own tables say that they are.
  void append_to(std::vector<ReplicaEntry>& nodes) const;
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  struct Outsider {
    std::string address;
    Instant heard;
  };

  absl::btree_map<NodeId, Outsider> outsiders_;
  std::uint64_t changes_ = 0;
};

}  // namespace tidegate::lease
