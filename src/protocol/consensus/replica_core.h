#pragma once

#include <optional>
#include <set>
#include <string>

#include "consensus/applier.h"
#include "consensus/calls.h"
#include "consensus/old_disks/catch_up.h"
#include "consensus/old_disks/restart_gate.h"
#include "consensus/old_disks/witness_poll.h"
#include "consensus/raft/leadership.h"
#include "consensus/replica.h"
#include "consensus/routing/address_book.h"
#include "consensus/routing/detours.h"
#include "consensus/snapshots/snapshot_transfer.h"

namespace tidegate::consensus {

// What was found on disk, with nothing in it if it cannot be used.
struct Recovered {
  DiskContents contents;
  wire::SnapshotHeader header;
  absl::Status status;
};

// Owns the parts and passes messages between them.
class Replica::Core {
 public:
  Core(Instant now, ReplicaOptions options, const Recovered& recovered, Disk& disk, StateMachine& machine,
       Outbox& outbox);

  void receive(Instant now, NodeId from, const Message& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;
  void submit(Instant now, std::string command, Result done);
  void read(Instant now, Done done, Reading reading = Reading::kAll) {
    calls_.read(now, std::move(done), reading);
  }

  void backup(Instant now, Result done);
  [[nodiscard]] News& news() { return news_; }
  void set_may_promote(bool may_promote) { may_promote_ = may_promote; }
  void set_well_placed(bool well_placed) {
    well_placed_ = well_placed;
    placed_well_since_making_way_ |= well_placed;
  }
  void retire(Instant now);
  [[nodiscard]] bool can_stop() const;
  void part(Instant now, const std::set<NodeIndex>& servers);
  [[nodiscard]] bool continues_last_process() const;
  [[nodiscard]] bool is_leader() const { return raft_.is_leader(); }
  [[nodiscard]] bool is_current() const { return current_; }
  [[nodiscard]] Index applied_index() const { return applier_.applied(); }
  [[nodiscard]] RegionId region() const { return log_.region(); }
  [[nodiscard]] std::set<NodeIndex> witnesses_of_loss() const {
    return leadership_ ? leadership_->witnesses_of_loss() : std::set<NodeIndex>{};
  }
  [[nodiscard]] Horizon poll_witnesses(Instant now);
  void note_applied_elsewhere(Instant now);
  [[nodiscard]] const AddressBook& addresses() const { return addresses_; }
  [[nodiscard]] const absl::Status& failure() const { return failure_; }

  [[nodiscard]] std::optional<NodeId> leader() const;
  [[nodiscard]] absl::Status check_change(const std::vector<NodeId>& next) const;
  [[nodiscard]] ReplicaStatus status() const;

 private:
  void dispatch(Instant now, NodeId from, const Message& message);
  void receive_from_replica(Instant now, NodeIndex from, const Message& message);
  void on_heartbeat(Instant now, NodeIndex from, const wire::RaftHeartbeat& heartbeat);
  void on_snapshot_offer(Instant now, NodeIndex from, const wire::SnapshotOffer& offer);
  void follow_leadership();
  [[nodiscard]] std::string why_it_leads() const;
  void lead(Instant now);
  void serve_calls(Instant now);
  void read_without_leader(Instant now);
  [[nodiscard]] bool is_saved() const;
  void become_current(Instant now);
  void note_failure();
  [[nodiscard]] bool catches_up_alone() const { return !current_ && (!leader() || log_.awaiting_sync()); }
  [[nodiscard]] std::set<NodeIndex> healthy() const;
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] std::string explain_delay() const;

  ReplicaOptions options_;
  StateMachine& machine_;
  absl::Status failure_;
  Detours detours_;
  Messenger messenger_;
  Log log_;
  RaftAdapter raft_;
  OrderlyStop orderly_stop_;
  RestartGate gate_;
  CatchUp catch_up_;
  WitnessPoll poll_;
  Calls calls_;
  Applier applier_;
  SnapshotSender sender_;
  SnapshotReceiver receiver_;
  AddressBook addresses_;
  RestingServers resting_;
  std::optional<Leadership> leadership_;

  Instant now_;
  Instant ticked_at_;
  bool has_news_ = true;
  Index served_through_ = 0;
  bool has_read_ = false;
  bool current_ = false;
  Position current_from_;  // Its term and last entry when it became so.
  bool finishing_replica_change_ = false;
  Instant stop_by_ = kNever;

  bool may_promote_ = true;
  bool well_placed_ = false;
  Instant made_way_at_ = kLongAgo;
  Term made_way_in_ = 0;
  bool placed_well_since_making_way_ = false;

  std::set<NodeIndex> reported_healthy_;
  Instant led_since_ = kLongAgo;      // By the present leader.
  std::set<NodeIndex> seen_healthy_;  // In the first moments of its term.
  Term own_term_ = 0;                 // The last in which this process led.
  Term last_led_term_ = 0;
  std::uint64_t leader_changes_ = 0;

  News news_;
  std::optional<NodeId> last_leader_;
  bool urged_ = false;  // `last_leader_` has told this replica to stand.
};

}  // namespace tidegate::consensus
