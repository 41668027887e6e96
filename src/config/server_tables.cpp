#include "config/server_tables.h"

#include <atomic>
#include <utility>

#include "base/check.h"
#include "config/fleet.h"

namespace tidegate {

SnapshotLoad::SnapshotLoad(Offload live, Offload staged)
    : live_(std::make_unique<TableBuilder>(std::move(live))),
      staged_(std::make_unique<TableBuilder>(std::move(staged))) {}

void SnapshotLoad::add(wire::Delta chunk, ConfigUpdate& update) {
  if (chunk.has_region()) region_ = to_region(chunk.region());
  if (chunk.has_live()) live_->add(chunk.version(), std::move(*chunk.mutable_live()), update);
  if (chunk.has_staged()) staged_->add(chunk.version(), std::move(*chunk.mutable_staged()), update);
}

ServerTables::ServerTables(Offload offload, Offload urgent)
    : offload_(std::move(offload)),
      urgent_(std::move(urgent)),
      staged_(std::make_unique<TableBuilder>(offload_)) {}

struct ServerTables::HeavyEdit {
  wire::TableEdit edit;
  bool begun = false;
  Garbage garbage;  // The job's until it is done.
  std::atomic<bool> done = false;
};

bool ServerTables::prepare(const wire::Delta& delta, ConfigUpdate& update) {
  if (!heavy_ && delta.live().weight() > kLightWeight) {
    // A slot's limits must be in force before an address leads to it, so the job waits for the next call.
    heavy_ = std::make_shared<HeavyEdit>();
    heavy_->edit = delta.live();
    live_->open_slots(heavy_->edit, &update);
    return false;
  }
  if (heavy_ && !std::exchange(heavy_->begun, true)) {
    urgent_([heavy = heavy_, table = live_] {
      heavy->garbage = table->write_from_afar(heavy->edit);
      heavy->done = true;
    });
  }
  return (!heavy_ || heavy_->done) && !(delta.stage_end() == wire::Delta::COMMIT && backlog());
}

void ServerTables::finish_heavy(ConfigUpdate& update) {
  live_->close_slots(heavy_->edit, &update);
  live_->addresses().quiescence().retire([heavy = std::exchange(heavy_, nullptr), urgent = urgent_] {
    urgent([heavy] {
      for (const Quiescence::Disposal& dispose : std::exchange(heavy->garbage, {})) dispose();
    });
  });
}

void ServerTables::apply(wire::Delta delta, ConfigUpdate& update) {
  if (delta.has_region()) set_region(to_region(delta.region()), update);
  if (heavy_) {
    finish_heavy(update);
  } else if (delta.has_live()) {
    live_->edit(delta.live(), &update);
  }
  if (delta.stage_end() == wire::Delta::COMMIT) {
    staged_->table().edit(delta.staged());
    switch_to(*staged_, update);
  } else if (delta.has_staged()) {
    staged_->add(delta.version(), std::move(*delta.mutable_staged()), update);
  }
  if (delta.stage_end() != wire::Delta::NONE) staged_ = std::make_unique<TableBuilder>(offload_);
  if (delta.has_next_stage()) {
    wire::TableEdit first;
    *first.mutable_shape() = delta.next_stage();
    staged_->add(delta.version(), std::move(first), update);
  }
}

void ServerTables::replace_with(SnapshotLoad next, ConfigUpdate& update) {
  check(!changing(), "a table is not replaced while another thread writes to it");
  set_region(std::move(next.region_), update);
  switch_to(*next.live_, update);
  staged_ = std::move(next.staged_);
}

void ServerTables::set_region(Region next, ConfigUpdate& update) {
  update.region_changed |= next != region_;
  region_ = std::move(next);
}

// The old table goes with the builder, so it too is freed on the other thread.
void ServerTables::switch_to(TableBuilder& next, ConfigUpdate& update) {
  live_->compare(next.table(), update);
  live_->replace_with(next.table());
}

}  // namespace tidegate
