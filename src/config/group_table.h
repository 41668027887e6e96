#pragma once

#include <vector>

#include "config/update.h"
#include "packet/address_table.h"
#include "wire/feed.pb.h"

namespace tidegate {

// What a server knows of a set of groups: whose each address is, and their limits.
class GroupTable {
 public:
  // As AddressTable::copy_from().
  void copy_from(const GroupTable& original);

  // Adds the limits that it changed to `update`, if there is one. A heavy edit is not for a table in use.
  void edit(const wire::TableEdit& edit, ConfigUpdate* update = nullptr);

  // As AddressTable::replace_with().
  void replace_with(GroupTable& next);

  // Marks the slots whose limits differ in `next`.
  void compare(const GroupTable& next, ConfigUpdate& update) const;

  [[nodiscard]] const AddressTable& addresses() const { return addresses_; }
  [[nodiscard]] GroupId slots() const { return static_cast<GroupId>(limits_.size()); }
  [[nodiscard]] GroupLimits limits(GroupId id) const {
    return id < limits_.size() ? limits_[id] : GroupLimits{};
  }

 private:
  void write(const wire::TableEdit& edit, ConfigUpdate* update);

  AddressTable addresses_;
  std::vector<GroupLimits> limits_;  // By GroupId.
};

}  // namespace tidegate
