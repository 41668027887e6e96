#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/region.h"
#include "config/tables/table_builder.h"
#include "config/tables/table_switch.h"

namespace tidegate {

// The chunks of a snapshot, as far as they have come, and then the deltas that follow it.
class SnapshotLoad {
 public:
  // Where its live table is built, and where that of an import under way is.
  SnapshotLoad(Offload live, Offload staged);

  void add(wire::Delta delta, ConfigUpdate& update);
  [[nodiscard]] bool busy() const { return live_->backlog() || staged_->backlog(); }

 private:
  friend class ServerTables;

  Offload staged_offload_;
  Region region_;
  std::unique_ptr<TableBuilder> live_;
  std::unique_ptr<TableBuilder> staged_;
};

// A server's copy of the configuration.
//
// apply() makes a light delta whole. Another thread writes a heavy one's members into the table in force, so
// each address goes straight from its old group to its new one, but not all at once. Imports and snapshots
// are built in a second table, which then takes the place of the first.
//
// Invariant: no address is ever freer than it is both before and after a change. So every change first sets
// the stricter of each slot's old and new limits, then moves the addresses, and only then sets the new
// limits.
class ServerTables {
 public:
  // `urgent` is for heavy deltas, which every later change waits for.
  explicit ServerTables(const Offload& offload) : ServerTables(offload, offload) {}
  ServerTables(Offload offload, Offload urgent);

  // Whether the next delta can be applied at once. If not, ask again later: what it needs is being done. Put
  // `update` in force before that. It may take the live edit out of `delta`.
  [[nodiscard]] bool prepare(wire::Delta& delta, ConfigUpdate& update);

  // These two in turn, once it is prepared. They add what they change to `update`. Put that in force between
  // them, as workers may look an address up as soon as it is written.
  void open_slots(const wire::Delta& delta, ConfigUpdate& update) {
    live_->open_slots(delta.live(), &update);
  }
  void apply(wire::Delta delta, ConfigUpdate& update);

  // `next` must not be busy.
  void find_cuts(const SnapshotLoad& next, ConfigUpdate& update) const;

  // These two likewise. `next` must not be busy, nor this changing().
  void open_slots(const SnapshotLoad& next, ConfigUpdate& update) {
    live_->open_slots(next.live_->table(), update);
  }
  void replace_with(SnapshotLoad next, ConfigUpdate& update);

  // The version of the oldest step of an import that is not in the staged table yet, if there is one.
  [[nodiscard]] std::optional<ConfigVersion> backlog() const { return staged_->backlog(); }

  // While this is so, live() is good only for look-ups and limits.
  [[nodiscard]] bool changing() const {
    return heavy_ != nullptr || growth_.has_value() || switch_.approaching() || switch_.closing();
  }

  // Whether addresses may be changing group on another thread.
  [[nodiscard]] bool is_writing() const { return heavy_begun_; }

  // Goes on with the limits that an import raised or ended. Call it every millisecond while
  // changing().
  void close_some(ConfigUpdate& update) { switch_.close_some(*live_, update); }

  // Goes on with the growing that a delta asked for. Call it every millisecond while there is some and no
  // delta waits.
  void grow_some();
  [[nodiscard]] std::optional<ConfigVersion> growing_since() const {
    return growth_ ? std::optional(growth_->since) : std::nullopt;
  }

  [[nodiscard]] const GroupTable& live() const { return *live_; }
  [[nodiscard]] const GroupTable& staged() const { return staged_->table(); }  // Only without a backlog.

  [[nodiscard]] const Region& region() const { return region_; }
  [[nodiscard]] const AddressTable& addresses() const { return live_->addresses(); }
  [[nodiscard]] GroupLimits limits(GroupId id) const { return live_->limits(id); }

 private:
  struct Job;
  struct Growth {
    ConfigVersion since = 0;
    TableRoom room;
  };

  void start_job(std::function<Garbage(bool& more)> work);
  [[nodiscard]] bool end_job();
  [[nodiscard]] bool take_some_minimums();
  void set_region(Region next, ConfigUpdate& update);

  Offload offload_;
  Offload urgent_;
  Region region_;
  std::shared_ptr<GroupTable> live_ = std::make_shared<GroupTable>();  // Shared with a job that writes to it.
  std::optional<Growth> growth_;
  std::shared_ptr<Job> job_;  // It alone may update the addresses of `live_`.
  bool heavy_begun_ = false;
  std::shared_ptr<wire::TableEdit> heavy_;  // Of the next delta.
  int minimums_taken_ = 0;                  // From this many of its groups.
  std::unique_ptr<TableBuilder> staged_;
  TableSwitch switch_;
};

}  // namespace tidegate
