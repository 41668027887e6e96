#include "config/server_tables.h"

#include <utility>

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

bool ServerTables::prepare(const wire::Delta& delta, ConfigUpdate& update) {
  if (!reworked_ && delta.live().weight() > kLightWeight) {
    reworked_ = std::make_unique<TableBuilder>(urgent_, live_);
    reworked_->add(delta.version(), delta.live(), update);
  }
  return !(reworked_ && reworked_->backlog()) && !(delta.stage_end() == wire::Delta::COMMIT && backlog());
}

void ServerTables::apply(wire::Delta delta, ConfigUpdate& update) {
  if (delta.has_region()) set_region(to_region(delta.region()), update);
  if (reworked_) {
    switch_to(*std::exchange(reworked_, nullptr), update);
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
  reworked_.reset();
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
