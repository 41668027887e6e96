#pragma once

#include <vector>

#include "base/region.h"
#include "config/update.h"
#include "packet/address_table.h"
#include "wire/feed.pb.h"

namespace tidegate {

// A server's copy of the configuration.
class ServerTables {
 public:
  // Adds what it changed to `update`, unless that is null.
  void apply(const wire::Delta& delta, ConfigUpdate* update);
  void replace_with(ServerTables next, ConfigUpdate& update);

  [[nodiscard]] const Region& region() const { return region_; }
  [[nodiscard]] const AddressTable& addresses() const { return live_.addresses; }
  [[nodiscard]] GroupLimits limits(GroupId id) const { return live_.limits_at(id); }

 private:
  struct Table {
    AddressTable addresses;
    std::vector<GroupLimits> limits;  // By GroupId.

    [[nodiscard]] GroupLimits limits_at(GroupId id) const {
      return id < limits.size() ? limits[id] : GroupLimits{};
    }
    void edit(const wire::TableEdit& edit, ConfigUpdate* update);
  };

  void set_region(Region next, ConfigUpdate* update);
  void switch_to(Table next, ConfigUpdate* update);

  Region region_;
  Table live_;
  Table staged_;
};

}  // namespace tidegate
