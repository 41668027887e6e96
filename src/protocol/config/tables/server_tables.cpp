#include "config/tables/server_tables.h"

#include <atomic>
#include <utility>

#include "base/check.h"
#include "config/state/fleet.h"
#include "config/tables/table_room.h"

namespace tidegate {
namespace {

// A stage that the delta commits must have been taken out first.
void follow_stage(wire::Delta& delta, std::unique_ptr<TableBuilder>& staged, const Offload& offload,
                  ConfigUpdate& update) {
  if (delta.stage_end() != wire::Delta::COMMIT && delta.has_staged())
    staged->add(delta.version(), std::move(*delta.mutable_staged()), update);
  if (delta.stage_end() != wire::Delta::NONE) staged = std::make_unique<TableBuilder>(offload);
  if (!delta.has_next_stage()) return;
  wire::TableEdit first;
  *first.mutable_shape() = delta.next_stage();
  staged->add(delta.version(), std::move(first), update);
}

}  // namespace

SnapshotLoad::SnapshotLoad(Offload live, Offload staged)
    : staged_offload_(staged),
      live_(std::make_unique<TableBuilder>(std::move(live))),
      staged_(std::make_unique<TableBuilder>(std::move(staged))) {}

void SnapshotLoad::add(wire::Delta delta, ConfigUpdate& update) {
  if (delta.has_region()) region_ = apply_region_delta(region_, delta.region());
  if (delta.has_live()) live_->add(delta.version(), std::move(*delta.mutable_live()), update);
  if (delta.stage_end() == wire::Delta::COMMIT) std::swap(live_, staged_);
  follow_stage(delta, staged_, staged_offload_, update);
}

ServerTables::ServerTables(Offload offload, Offload urgent)
    : offload_(std::move(offload)),
      urgent_(std::move(urgent)),
      staged_(std::make_unique<TableBuilder>(offload_)) {}

struct ServerTables::Job {
  Garbage garbage;
  bool more = true;  // A step of growing clears it once there is none left.
  std::atomic<bool> done = false;
};

void ServerTables::start_job(std::function<Garbage(bool& more)> work) {
  job_ = std::make_shared<Job>();
  urgent_([job = job_, work = std::move(work)] {
    job->garbage = work(job->more);
    job->done = true;
  });
}

// False while a job runs. What one has left over is freed on its thread too.
bool ServerTables::end_job() {
  if (!job_) return true;
  if (!job_->done) return false;
  if (!job_->more) growth_.reset();
  live_->addresses().quiescence().retire([job = std::exchange(job_, nullptr), urgent = urgent_] {
    urgent([job] {
      for (const Quiescence::Disposal& dispose : std::exchange(job->garbage, {})) dispose();
    });
  });
  return true;
}

void ServerTables::grow_some() {
  if (heavy_ || !end_job() || !growth_) return;
  start_job([table = live_, room = growth_->room](bool& more) { return table->grow_from_afar(room, more); });
}

// Only this thread may write minimums, and a heavy edit can have millions. True once it has none left.
bool ServerTables::take_some_minimums() {
  for (std::size_t taken = 0; minimums_taken_ < heavy_->groups_size() && taken < kLightWeight;) {
    wire::GroupEdit& group = *heavy_->mutable_groups(minimums_taken_++);
    taken += group.minimums().all_size();
    live_->set_minimums(group);
    group.clear_minimums();
  }
  return minimums_taken_ == heavy_->groups_size();
}

bool ServerTables::prepare(wire::Delta& delta, ConfigUpdate& update) {
  if (switch_.closing()) return false;
  if (!heavy_ && delta.live().weight() > kLightWeight) {
    // A slot's limits must be in force before an address leads to it, so the job waits for the next call.
    heavy_ = std::make_shared<wire::TableEdit>(std::move(*delta.mutable_live()));
    live_->open_slots(*heavy_, &update);
    return false;
  }
  if (heavy_ && end_job() && !std::exchange(heavy_begun_, true))
    start_job([table = live_, edit = heavy_](bool&) { return table->write_from_afar(*edit); });
  if (!end_job() || (heavy_ && !heavy_begun_)) return false;
  if (heavy_ && !take_some_minimums()) return false;
  return delta.stage_end() != wire::Delta::COMMIT ||
         (!backlog() && switch_.approach(*live_, staged(), update));
}

void ServerTables::apply(wire::Delta delta, ConfigUpdate& update) {
  if (delta.has_region()) set_region(apply_region_delta(region_, delta.region()), update);
  if (heavy_) {
    live_->close_slots(*std::exchange(heavy_, nullptr), &update);
    heavy_begun_ = false;
    minimums_taken_ = 0;
  } else if (delta.has_live()) {
    live_->edit(delta.live(), &update);
  }
  if (delta.stage_end() == wire::Delta::COMMIT) {
    // The old table goes with the builder, so it too is freed on the other thread.
    switch_.finish(*live_, staged_->table(), update);
  }
  follow_stage(delta, staged_, offload_, update);
  if (delta.has_room()) growth_ = {growing_since().value_or(delta.version()), to_room(delta.room())};
}

void ServerTables::find_cuts(const SnapshotLoad& next, ConfigUpdate& update) const {
  const GroupTable& coming = next.live_->table();
  for (GroupId id = 1; id < live_->slots(); ++id) {
    const GroupLimits before = limits(id);
    const GroupLimits after = coming.limits(id);
    if (after.serial == before.serial && (after.caps[0] < before.caps[0] || after.caps[1] < before.caps[1]))
      update.coming_cuts.emplace_back(id, after);
  }
}

void ServerTables::replace_with(SnapshotLoad next, ConfigUpdate& update) {
  check(!changing(), "a table is not replaced while another thread writes to it");
  set_region(std::move(next.region_), update);
  live_->compare(next.live_->table(), update);
  live_->replace_with(next.live_->table());
  staged_ = std::move(next.staged_);
}

void ServerTables::set_region(Region next, ConfigUpdate& update) {
  update.region_changed |= next != region_;
  region_ = std::move(next);
}

}  // namespace tidegate
