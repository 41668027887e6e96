#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "absl/status/statusor.h"
#include "base/region.h"
#include "base/time.h"
#include "lease/standing.h"
#include "node/status.h"
#include "wire/outbox.h"

namespace tidegate {

class ConfigState;
class SliceService;
class Disk;
struct DiskImage;
struct DiskDone;
namespace wire {
class Command;
class Result;
}  // namespace wire

struct AllocatorOptions {
  NodeId id;
  std::uint64_t seed = 0;          // Must differ at each start.
  std::optional<Region> founding;  // Creates the region. Only for its first replicas, at their first start.
};

// One allocator replica without its sockets and files. The daemon and the simulator drive it from one thread,
// with a `now` that never goes back. After any call that is not const, next_deadline() may have moved.
class AllocatorNode {
 public:
  using SubmitCallback = std::function<void(absl::StatusOr<wire::Result>)>;
  using ReadCallback = std::function<void(absl::Status)>;

  AllocatorNode(Instant now, const AllocatorOptions& options, DiskImage stored, Disk& disk, Outbox& outbox);
  ~AllocatorNode();

  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void disk_done(Instant now, DiskDone done);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // `done` runs once, from inside a call on this node: when the change is saved, or with Unavailable, in
  // which case it may yet be saved.
  void submit(Instant now, const wire::Command& command, SubmitCallback done);

  // Inside a successful `done`, state() holds every change acknowledged before this call.
  void read(Instant now, ReadCallback done);
  [[nodiscard]] const ConfigState& state() const;

  // These refuse a step that would leave no live majority. `done` runs once the new set is in force.
  void add_replica(Instant now, const ReplicaEntry& replica, ReadCallback done);
  void remove_replica(Instant now, NodeId replica, ReadCallback done);

  // Whether it has caught up since its start, and so renews leases and answers calls.
  [[nodiscard]] bool serving() const;

  // Its Raft term while it leads; otherwise 0.
  [[nodiscard]] std::uint64_t leader_term() const;

  // Has no servers and no replicas before the first configuration. The count rises whenever it changes.
  [[nodiscard]] const Region& region() const;
  [[nodiscard]] std::uint64_t region_changes() const;

  [[nodiscard]] std::uint64_t applied_version() const;
  [[nodiscard]] FleetStatus status(Instant now) const;
  [[nodiscard]] SliceService& slices();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidegate
