#pragma once

#include <span>
#include <vector>

#include "base/minimum_table.h"
#include "config/tables/update.h"
#include "packet/address_table.h"
#include "wire/feed.pb.h"

namespace tidegate {

// The limits of a slot while addresses enter and leave it: no freer than either of these. One that passes to
// another group is blocked.
[[nodiscard]] GroupLimits limits_between(const GroupLimits& before, const GroupLimits& after);

// What a server knows of a set of groups: whose each address is, their limits and their minimums.
class GroupTable {
 public:
  // Adds the limits that it changed to `update`, if there is one.
  void edit(const wire::TableEdit& edit, ConfigUpdate* update = nullptr);

  // The same in three parts, in this order. The first sets limits_between(), and must be in force before the
  // second, which is as AddressTable::update_from_afar().
  void open_slots(const wire::TableEdit& edit, ConfigUpdate* update);
  [[nodiscard]] Garbage write_from_afar(const wire::TableEdit& edit);
  void close_slots(const wire::TableEdit& edit, ConfigUpdate* update);

  // Likewise for AddressTable::grow_for(), whose result goes to `more`.
  [[nodiscard]] Garbage grow_from_afar(const TableRoom& room, bool& more);

  // As open_slots(), for a table that is to take this one's place.
  void open_slots(const GroupTable& next, ConfigUpdate& update);

  // As AddressTable::replace_with().
  void replace_with(GroupTable& next);

  // Marks the slots whose limits differ in `next`.
  void compare(const GroupTable& next, ConfigUpdate& update) const;

  [[nodiscard]] const AddressTable& addresses() const { return addresses_; }
  [[nodiscard]] const MinimumTable& minimums() const { return minimums_; }
  [[nodiscard]] GroupId slots() const { return static_cast<GroupId>(limits_.size()); }
  [[nodiscard]] GroupLimits limits(GroupId id) const {
    return id < limits_.size() ? limits_[id] : GroupLimits{};
  }

  void set_limits(GroupId id, const GroupLimits& limits, ConfigUpdate* update);
  void set_minimums(const wire::GroupEdit& group);  // If it has a list of them.

 private:
  void regroup(const wire::TableEdit& edit);
  void write(const wire::TableEdit& edit, std::span<const Prefix> old_ceilings, bool by_rank);

  AddressTable addresses_;
  std::vector<GroupLimits> limits_;  // By GroupId.
  MinimumTable minimums_;
};

}  // namespace tidegate
