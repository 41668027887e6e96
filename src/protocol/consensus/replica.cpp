#include "consensus/replica.h"

#include "absl/strings/str_cat.h"
#include "consensus/replica_core.h"
#include "consensus/snapshots/snapshot_format.h"

namespace tidegate::consensus {
namespace {

Recovered recover(DiskContents contents) {
  wire::SnapshotHeader header;
  if (contents.snapshot) {
    absl::StatusOr<OpenedSnapshot> opened = open_snapshot(*contents.snapshot);
    if (!opened.ok())
      return {.status =
                  absl::DataLossError(absl::StrCat("cannot load the snapshot: ", opened.status().message()))};
    header = std::move(opened->header);
  }
  if (!contents.entries.empty() && contents.first_index > header.position().index() + 1) {
    return {
        .status = absl::DataLossError(
            "the snapshot is missing, or older than the log; start this replica on an empty data directory")};
  }
  return {std::move(contents), std::move(header)};
}

}  // namespace

Replica::Replica(Instant now, ReplicaOptions options, DiskContents contents, Disk& disk,
                 StateMachine& machine, Outbox& outbox)
    : core_(std::make_unique<Core>(now, std::move(options), recover(std::move(contents)), disk, machine,
                                   outbox)) {}

Replica::~Replica() = default;

void Replica::receive(Instant now, NodeId from, const wire::ConsensusMessage& message) {
  core_->receive(now, from, message);
}
void Replica::tick(Instant now) { core_->tick(now); }
Instant Replica::next_deadline() const { return core_->next_deadline(); }
void Replica::submit(Instant now, std::string command, Result done) {
  core_->submit(now, std::move(command), std::move(done));
}
void Replica::read(Instant now, Done done, Reading reading) { core_->read(now, std::move(done), reading); }
void Replica::backup(Instant now, Result done) { core_->backup(now, std::move(done)); }
bool Replica::is_leader() const { return core_->is_leader(); }
std::optional<NodeId> Replica::leader() const { return core_->leader(); }
bool Replica::is_current() const { return core_->is_current(); }
Index Replica::applied_index() const { return core_->applied_index(); }
RegionId Replica::region() const { return core_->region(); }
std::set<std::uint32_t> Replica::witnesses_of_loss() const { return core_->witnesses_of_loss(); }
Horizon Replica::poll_witnesses(Instant now) { return core_->poll_witnesses(now); }
void Replica::note_applied_elsewhere(Instant now) { core_->note_applied_elsewhere(now); }
absl::Status Replica::check_replica_change(const std::vector<NodeId>& next) const {
  return core_->check_change(next);
}
const std::vector<ReplicaEntry>& Replica::introduced() const { return core_->addresses().introduced(); }
std::uint64_t Replica::introduced_changes() const { return core_->addresses().changes(); }
News& Replica::news() { return core_->news(); }

void Replica::set_well_placed(bool well_placed) { core_->set_well_placed(well_placed); }

void Replica::set_may_promote(bool may_promote) { core_->set_may_promote(may_promote); }
void Replica::retire(Instant now) { core_->retire(now); }
void Replica::part(Instant now, const std::set<std::uint32_t>& servers) { core_->part(now, servers); }
bool Replica::continues_last_process() const { return core_->continues_last_process(); }
bool Replica::can_stop() const { return core_->can_stop(); }
const absl::Status& Replica::failure() const { return core_->failure(); }
ReplicaStatus Replica::status() const { return core_->status(); }

}  // namespace tidegate::consensus
