#include "consensus/old_disks/witness.h"

#include <algorithm>

namespace tidegate::consensus {
namespace {

constexpr Duration kDiskIsBrokenAfter = 2s;

std::optional<Position> last_change_in(const auto& message) {
  return message.has_last_change() ? std::optional(position_of(message.last_change())) : std::nullopt;
}

}  // namespace

Witness::Witness(std::uint64_t seed, ServerDisk& disk, Outbox& outbox)
    : disk_(disk), outbox_(outbox), incarnation_(seed == 0 ? 1 : seed) {
  wire::WitnessRecord record;
  restored_ = record.ParseFromString(disk.read(kRecordName)) && record.term() != 0;
  if (!restored_) return;
  follows_earlier_release_ = !record.is_of_level_2_release();
  synced_ = latest_ = {.term = record.term(),
                       .position = position_of(record.position()),
                       .last_change = last_change_in(record),
                       .set_position = position_of(record.witnesses().position()),
                       .set = record.witnesses().data(),
                       .region = stored_region_id(record.region()),
                       .stable = position_of(record.stable().position()),
                       .stable_digest = record.stable().digest(),
                       .stable_from_disk = true};
}

void Witness::set_region(RegionId region) {
  if (region == latest_.region) return;
  restored_ = false;
  synced_ = latest_ = {.region = region};
  waiting_.clear();
}

void Witness::receive(Instant now, NodeId from, const wire::ConsensusMessage& message) {
  if (from.role != Role::kAllocator || !(message.has_claim() || message.has_gate_ask())) return;
  std::optional<wire::GateAsk> ask;
  if (message.has_claim()) {
    note(message.claim());
  } else {
    ask = message.gate_ask();
    latest_.term = std::max(latest_.term, ask->fence());
  }

  // Nobody counts a witness that began on an empty disk and is still uninformed. It must save nothing, or its
  // next process would pass for one that has lost nothing.
  if (!restored_ && !latest_.informed) synced_ = latest_;
  if (latest_ == synced_) return testify(from, ask);

  waiting_[{from, ask ? std::optional(ask->asker()) : std::nullopt}] = ask;
  if (!writing_) return save(now);
  // A slow disk must not look like a dead server. A broken one must, so that the leader drops this witness.
  if (!is_disk_broken(now)) testify(from, ask);
}

void Witness::leave(const Region& region) {
  wire::Envelope envelope;
  envelope.mutable_consensus()->mutable_witness_rests();
  for (const ReplicaEntry& replica : region.replicas) outbox_.send(replica.id, envelope);
}

void Witness::note(const wire::WitnessClaim& claim) {
  if (claim.term() < latest_.term) return;
  latest_.term = claim.term();
  latest_.informed |= claim.informs() == incarnation_;
  if (claim.has_stable() && position_of(claim.stable().position()) >= latest_.stable) {
    latest_.stable = position_of(claim.stable().position());
    latest_.stable_digest = claim.stable().digest();
    latest_.stable_from_disk = false;
  }
  const Position committed = position_of(claim.committed());
  if (committed < latest_.position) return;
  latest_.position = committed;
  latest_.last_change = last_change_in(claim);
  if (claim.has_witnesses()) {
    latest_.set_position = position_of(claim.witnesses().position());
    latest_.set = claim.witnesses().data();
  }
}

// The next message retries a write that fails.
void Witness::save(Instant now) {
  wire::WitnessRecord record;
  record.set_term(latest_.term);
  set_position(record.mutable_position(), latest_.position);
  if (latest_.last_change) set_position(record.mutable_last_change(), *latest_.last_change);
  set_position(record.mutable_witnesses()->mutable_position(), latest_.set_position);
  record.mutable_witnesses()->set_data(latest_.set);
  record.set_region(latest_.region);
  set_position(record.mutable_stable()->mutable_position(), latest_.stable);
  record.mutable_stable()->set_digest(latest_.stable_digest);
  record.set_is_of_level_2_release(!follows_earlier_release_);
  writing_ = true;
  synced_by_ = std::min(synced_by_, now + kDiskIsBrokenAfter);
  disk_.write(kRecordName, record.SerializeAsString(),
              [this, mark = latest_](Instant at, const absl::Status& status) {
                writing_ = false;
                if (status.ok() && mark.region == latest_.region) on_saved(at, mark);
              });
}

void Witness::on_saved(Instant now, const Mark& mark) {
  synced_ = mark;
  synced_by_ = kNever;
  for (const auto& [who, ask] : waiting_) testify(who.first, ask);
  latest_ == synced_ ? waiting_.clear() : save(now);
}

void Witness::testify(NodeId to, const std::optional<wire::GateAsk>& ask) {
  wire::Envelope envelope;
  wire::Testimony& testimony = *envelope.mutable_consensus()->mutable_testimony();
  if (ask) {
    *testimony.mutable_ask() = *ask;
    testimony.mutable_witnesses()->set_data(synced_.set);
  }
  testimony.set_term(synced_.term);
  set_position(testimony.mutable_position(), synced_.position);
  if (synced_.last_change) set_position(testimony.mutable_last_change(), *synced_.last_change);
  set_position(testimony.mutable_witnesses()->mutable_position(), synced_.set_position);
  set_position(testimony.mutable_stable()->mutable_position(), synced_.stable);
  testimony.mutable_stable()->set_digest(synced_.stable_digest);
  testimony.set_stable_from_disk(synced_.stable_from_disk);
  if (!synced_.informed) {
    testimony.set_uninformed(incarnation_);
    testimony.set_restored(restored_);
  }
  outbox_.send(to, envelope);
}

}  // namespace tidegate::consensus
