#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/news.h"
#include "base/node_id.h"
#include "base/region.h"
#include "base/time.h"
#include "consensus/disk.h"
#include "consensus/old_disks/history.h"
#include "consensus/state_machine.h"
#include "wire/outbox.h"

namespace tidegate::consensus {

inline constexpr std::size_t kMaxCommandBytes = std::size_t{4} << 20;

// Creates a region. It is ignored unless the disk is empty, and harmless if the region exists elsewhere.
struct Bootstrap {
  std::vector<NodeId> replicas;
  std::string first_command;
};

struct ReplicaOptions {
  NodeId self;
  std::uint64_t seed = 0;              // Must differ at every start.
  std::vector<NodeId> peers;           // Whom to ask while the disk names nobody. It may include `self`.
  std::optional<Bootstrap> bootstrap;  // Give it to one founding replica or to all.

  // The operator's word that the replicas now running hold every acknowledged change, for when neither the
  // missing replicas nor the servers can say so. If it is wrong, changes are lost. Never a default.
  // It gains a region that would otherwise wait for ever, so turn it on only once the missing disks are lost
  // for good. The gain was not measured. See journal/old-disks.md.
  bool trust_disk = false;
  Duration latecomers_wait{};   // With that: from when a majority runs, for the others and their logs.
  std::int64_t unix_ms = 0;     // The wall clock at the start, for leap().
  Duration region_time_wait{};  // How long new groups may wait for a better time than that.

  // Lets the replica go on though its replay of a log of 0.4.0 drops writes. Off, as those may have been
  // acknowledged. Turn it on once it has printed them. See journal/bugs/upgrade-hides-an-old-split.md.
  bool accepts_lost_writes = false;

  bool has_keys =
      false;  // Its messages are sealed, so a server's removal ends a key. A simulated one's are not.

  // What an earlier process had applied, by the machine's memory. It can only show that the disk is old.
  Index last_applied = 0;

  Duration call_timeout = 3s;
  std::size_t snapshot_after_bytes = std::size_t{2} << 20;  // Of log; more for a large state.
  std::size_t snapshot_chunk_bytes = std::size_t{128} << 10;
  Duration snapshot_check_gap{};  // How often a small one is read back to find damage, or zero for never.
};

struct MemberStatus {
  NodeId id;
  bool voter = false;
  bool healthy = false;  // In touch with the leader, and keeping up.
};

struct ReplicaStatus {
  std::string phase;    // "recovering", "follower", "candidate" or "leader".
  std::string problem;  // What holds this replica up, in words for an operator. Empty when nothing does.
  std::optional<NodeId> leader;
  bool current = false;
  bool can_write = true;  // Otherwise it falls behind with the next change.
  bool is_saved = false;  // Its disk has all with which it became current, and is not stuck.
  Term term = 0;
  Index last_index = 0;
  Index applied_index = 0;
  Index snapshot_index = 0;
  std::size_t witnesses = 0;
  std::uint64_t leader_changes = 0;
  std::vector<MemberStatus> members;
};

// A majority that lacks only reports of events can have no leader, but it can still read the changes.
enum class Reading : std::uint8_t { kAll, kChanges };

// Every change that was saved before `as_of` is applied here, or lies in the log no later than `unapplied`.
struct Horizon {
  Instant as_of = kLongAgo;
  Index unapplied = 0;
  Index acknowledged = 0;  // The same for the changes that were acknowledged by then. It is never higher.

  // In place of `as_of`, from a replica that cannot rule out that its disk is old.
  Instant unchecked_as_of = kLongAgo;

  // With that, in place of `acknowledged`: those changes take at most so many more versions.
  std::uint64_t versions_ahead = 0;
};

// One allocator's part in keeping the configuration. It does no IO and reads no clock. Check next_deadline()
// after every call and every completion of the disk: work is batched until the next tick().
//
// Every callback runs exactly once (unless the replica is destroyed first), never from within the call that
// took it, and may call the replica again. Calls fail with
//   InvalidArgument, ResourceExhausted, Unavailable: it did not and will not happen;
//   DeadlineExceeded: the command may or may not take effect.
class Replica {
 public:
  using Result = std::function<void(Instant now, absl::StatusOr<std::string> result)>;
  using Done = std::function<void(Instant now, const absl::Status& status)>;

  Replica(Instant now, ReplicaOptions options, DiskContents contents, Disk& disk, StateMachine& machine,
          Outbox& outbox);
  ~Replica();
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  void receive(Instant now, NodeId from, const wire::ConsensusMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Works on any replica, and applies the command at most once. `done` gets what apply() returned here, right
  // after it did. Commands in flight together may be applied in any order.
  void submit(Instant now, std::string command, Result done);

  // Works on any replica. When `done` gets OK, the state machine holds every command that a leader had
  // applied, or that any caller had seen, before this call.
  void read(Instant now, Done done, Reading reading = Reading::kAll);

  // The bytes of a checksummed backup, as fresh as a read. open_backup() undoes it.
  void backup(Instant now, Result done);

  [[nodiscard]] bool is_leader() const;
  [[nodiscard]] std::optional<NodeId> leader() const;

  // The state machine has been up to date at some moment since the start, and the log has all that an old
  // disk may have forgotten.
  [[nodiscard]] bool is_current() const;

  [[nodiscard]] Index applied_index() const;
  [[nodiscard]] RegionId region() const;

  // Empty unless this replica leads, and these servers prove that its log lacks saved changes.
  [[nodiscard]] std::set<std::uint32_t> witnesses_of_loss() const;

  // Needs no other replica. It returns what earlier calls have found, so keep calling it.
  [[nodiscard]] Horizon poll_witnesses(Instant now);

  // Another node has the outcome of a command that this replica has not applied. The leader that saved it may
  // have told no other replica so, and the present one may lack the means to save it again. Call it for as
  // long as that holds.
  void note_applied_elsewhere(Instant now);

  // Whether `next` may become Region::next_replicas: it differs from the present list by one replica at most,
  // and keeps a healthy majority. Setting it to the present list abandons a change.
  [[nodiscard]] absl::Status check_replica_change(const std::vector<NodeId>& next) const;

  // Replicas that others know and this one's Region lacks, or has at another address. Route by the Region
  // first and then by these, whenever either changes: a replica that is behind may have no other way to catch
  // up.
  [[nodiscard]] const std::vector<ReplicaEntry>& introduced() const;
  [[nodiscard]] std::uint64_t introduced_changes() const;

  // Whether this replica has quick paths to most servers. A leader that has not makes way for one that has.
  void set_well_placed(bool well_placed);

  // While this is false and this replica leads, a newcomer follows the log but gets no vote.
  void set_may_promote(bool may_promote);

  // A planned stop: hands leadership over and campaigns no more. Keep the replica running until
  // can_stop(), which comes within half a second.
  void retire(Instant now);
  [[nodiscard]] bool can_stop() const;

  // Call it with retire() if this replica takes part in leases while another is silent. Unless the `servers`
  // that are in touch could pass its next process through the gate, it then leaves word with a replica that
  // stays.
  void part(Instant now, const std::set<std::uint32_t>& servers);

  // The last process left word, and this one has applied all that was stable for it.
  [[nodiscard]] bool continues_last_process() const;

  // Not OK once the replica cannot go on, as with a snapshot that it cannot read. Report it and exit.
  [[nodiscard]] const absl::Status& failure() const;

  [[nodiscard]] ReplicaStatus status() const;

  // Each time that it has begun or ceased to lead, and why.
  [[nodiscard]] News& news();

 private:
  class Core;
  std::unique_ptr<Core> core_;
};

}  // namespace tidegate::consensus
