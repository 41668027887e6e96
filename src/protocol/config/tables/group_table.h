#pragma once

#include <vector>

#include "config/tables/update.h"
#include "packet/address_table.h"
#include "wire/feed.pb.h"

namespace tidegate {

// What a server knows of a set of groups: whose each address is, and their limits.
class GroupTable {
 public:
  // Adds the limits that it changed to `update`, if there is one.
  void edit(const wire::TableEdit& edit, ConfigUpdate* update = nullptr);

  // The same in three parts, in this order. The second is as AddressTable::update_from_afar().
  void open_slots(const wire::TableEdit& edit, ConfigUpdate* update) { set_limits(edit, true, update); }
  [[nodiscard]] Garbage write_from_afar(const wire::TableEdit& edit);
  void close_slots(const wire::TableEdit& edit, ConfigUpdate* update) { set_limits(edit, false, update); }

  // Likewise for AddressTable::grow_for(), whose result goes to `more`.
  [[nodiscard]] Garbage grow_from_afar(const TableRoom& room, bool& more);

  // As AddressTable::replace_with().
  void replace_with(GroupTable& next);

  // Marks the slots whose limits differ in `next`.
  void compare(const GroupTable& next, ConfigUpdate& update) const;

  [[nodiscard]] const AddressTable& addresses() const { return addresses_; }
  [[nodiscard]] GroupId slots() const { return static_cast<GroupId>(limits_.size()); }
  [[nodiscard]] GroupLimits limits(GroupId id) const {
    return id < limits_.size() ? limits_[id] : GroupLimits{};
  }

  void set_limits(GroupId id, const GroupLimits& limits, ConfigUpdate* update);

 private:
  void set_limits(const wire::TableEdit& edit, bool in_use, ConfigUpdate* update);
  void regroup(const wire::TableEdit& edit);
  void write(const wire::TableEdit& edit);

  AddressTable addresses_;
  std::vector<GroupLimits> limits_;  // By GroupId.
};

}  // namespace tidegate
