#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/region.h"
#include "base/time.h"
#include "consensus/replica.h"
#include "lease/terms.h"
#include "node/status.h"
#include "wire/config.pb.h"
#include "wire/outbox.h"

namespace tidegate {

namespace lease {
class Reachability;
}

class ConfigMachine;
class SliceService;

// What a region's first replicas pass as ReplicaOptions::bootstrap.
[[nodiscard]] consensus::Bootstrap bootstrap_of(const Region& region, std::int64_t unix_ms = 0);

// One allocator replica without its sockets and files. The daemon and the simulator drive it from one thread,
// with a `now` that never goes back. After any call that is not const, and after any completion of the disk,
// next_deadline() may have moved, even into the past.
//
// A callback runs once, later, from inside a call on this node. Calls fail as consensus::Replica's do.
class AllocatorNode {
 public:
  using Submitted = std::function<void(Instant now, absl::StatusOr<wire::CommandResult> result)>;
  using Done = consensus::Replica::Done;

  AllocatorNode(Instant now, const consensus::ReplicaOptions& options, consensus::DiskContents contents,
                consensus::Disk& disk, Outbox& outbox, ShardMap shards = {});
  ~AllocatorNode();

  // Ask before a message goes to this node or to its telemetry, and stamp what either sends. See
  // region_filter.h.
  [[nodiscard]] bool admits(Instant now, NodeId from, const wire::Envelope& message);
  void stamp(wire::Envelope& message) const;

  // Lines for an operator about nodes of another history.
  [[nodiscard]] std::vector<std::string> problems(Instant now) const;

  // Not OK once the node cannot go on. Report it and exit.
  [[nodiscard]] const absl::Status& failure() const;

  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void note_region_time(Instant now, std::chrono::seconds since_epoch);
  [[nodiscard]] std::int64_t region_unix_ms(Instant now) const;  // By its wall clock, until it has been told.
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // `done` gets a result once the change is saved. The result may be a refusal. A change that still waits for
  // the servers can be called off.
  void submit(Instant now, wire::Command command, Submitted done, std::stop_token called_off = {});

  // Inside a successful `done`, config() holds every change acknowledged before this call. For its
  // events too, ask for kAll.
  void read(Instant now, Done done, consensus::Reading reading = consensus::Reading::kChanges);
  void backup(Instant now, consensus::Replica::Result done);
  [[nodiscard]] const ConfigMachine& config() const;

  // Whether `next` may become Region::next_replicas now. Ask before submitting a ReplicaChange.
  [[nodiscard]] absl::Status check_replica_change(Instant now, const std::vector<NodeId>& next) const;

  // Begins a planned stop. Keep driving the node until has_left(), which comes within half a second.
  void leave(Instant now);
  [[nodiscard]] bool has_left() const;

  // Whether it has caught up since its start, and so answers calls. It may renew leases before that.
  [[nodiscard]] bool serving(Instant now) const;

  // Whether it has served for so long that another replica may stop, and no server lose its lease.
  [[nodiscard]] bool can_stand_in(Instant now) const;

  // Its Raft term while it leads; otherwise 0.
  [[nodiscard]] std::uint64_t leader_term() const;

  // Has no servers and no replicas before the first configuration. The count rises whenever it changes,
  // or introduced() does.
  [[nodiscard]] const Region& region() const;
  [[nodiscard]] std::uint64_t region_changes() const;

  // Nodes whose addresses come from a newer configuration than region(). Route by these first.
  [[nodiscard]] std::vector<ReplicaEntry> introduced() const;

  [[nodiscard]] std::uint64_t applied_version() const;
  [[nodiscard]] FleetStatus status(Instant now) const;
  [[nodiscard]] const consensus::Replica& replica() const;
  [[nodiscard]] const lease::Reachability& reach() const;
  [[nodiscard]] ShardSet owned_shards(Instant now) const;

  // For the log: each time since the last call that it has become, or ceased to be, the leader or an owner,
  // and why.
  [[nodiscard]] std::vector<std::string> take_news();
  [[nodiscard]] SliceService& slices();

 private:
  class Parts;

  void submit_at_level(Instant now, wire::Command command, Submitted done, std::stop_token called_off);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tidegate
