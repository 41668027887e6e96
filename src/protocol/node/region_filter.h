#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/node_id.h"
#include "base/time.h"
#include "consensus/old_disks/history.h"
#include "wire/envelope.pb.h"

// A region that is created anew may have the names, addresses and key of a lost one, some of whose nodes
// return. So each message is stamped with its sender's region, unless the sender holds nothing yet, and a
// node takes a message of another region for a lost one. An allocator with a leader in reach also says so.
namespace tidegate {

// The nodes that lately spoke for another region.
class Strangers {
 public:
  // Returns `belongs`.
  bool note(Instant now, NodeId node, bool belongs);

  // For an operator. Empty if there are none.
  [[nodiscard]] std::vector<std::string> problems(Instant now) const;

 private:
  std::map<NodeId, Instant> heard_;
};

// Allocators of another region that say that they have a leader.
class ForeignLeader {
 public:
  // Call it with each such message. Returns whether they have come for longer than a stale leader lasts.
  [[nodiscard]] bool persists(Instant now);

 private:
  Instant since_ = kLongAgo;
  Instant heard_ = kLongAgo;
};

// A server belongs to the region of its table. Until it is sent one, it expects the region that its disk
// names, but follows an allocator that has a leader. A table may come from a survivor of a lost region, so it
// binds the process for good only once that has heard of a leader of the same region.
class ServerFilter {
 public:
  explicit ServerFilter(consensus::RegionId on_disk) : region_(on_disk) {}

  [[nodiscard]] bool admits(Instant now, NodeId from, const wire::Envelope& message);
  void stamp(wire::Envelope& message) const;

  // Whether the message that was just refused shows that the table should be given up.
  [[nodiscard]] bool is_table_lost() const { return is_table_lost_; }
  void forget_table() { has_table_ = false; }

  [[nodiscard]] consensus::RegionId region() const { return region_; }
  [[nodiscard]] const Strangers& strangers() const { return strangers_; }

 private:
  consensus::RegionId region_;
  bool has_table_ = false;
  bool has_been_led_ = false;
  bool is_table_lost_ = false;
  ForeignLeader rival_;
  Strangers strangers_;
};

// An allocator belongs to the region of its log. With an empty log, it takes that of the first allocator that
// it hears, but follows one that has a leader. It gives up its place if another region has a leader there
// while its own has none.
class AllocatorFilter {
 public:
  struct Standing {
    consensus::RegionId of_log = consensus::kUnknownRegion;
    bool led = false;
  };

  [[nodiscard]] bool admits(Instant now, Standing own, NodeId from, const wire::Envelope& message);
  void stamp(Standing own, wire::Envelope& message) const;

  // What admits() would say of a slice message, for a thread that has only the replica's own stamp.
  [[nodiscard]] static bool agrees(const wire::Envelope& stamp, const wire::Envelope& message) {
    return message.region() == consensus::kUnknownRegion || message.region() == stamp.region();
  }

  [[nodiscard]] const absl::Status& failure() const { return failure_; }
  [[nodiscard]] const Strangers& strangers() const { return strangers_; }

 private:
  [[nodiscard]] consensus::RegionId region(Standing own) const;

  consensus::RegionId heard_ = consensus::kUnknownRegion;
  ForeignLeader rival_;
  absl::Status failure_;
  Strangers strangers_;
};

}  // namespace tidegate
