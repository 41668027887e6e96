#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/region.h"
#include "config/gap_code.h"
#include "config/group.h"
#include "config/update.h"
#include "packet/address_table.h"
#include "wire/feed.pb.h"

namespace tidegate {

// A server's copy of the configuration. What packets can see changes a whole delta at a time. What they
// cannot see yet, an import or a snapshot, goes to a backlog, so that it delays neither packets nor
// heartbeats.
class ServerTables {
 public:
  // Adds what it changed to `update`. A delta that commits an import first works off the whole backlog.
  void apply(wire::Delta delta, ConfigUpdate& update);

  // For tables that are not in use yet: all of it goes to the backlog.
  void load(wire::Delta chunk);

  // `next` must have no backlog.
  void replace_with(ServerTables next, ConfigUpdate& update);

  // The version of the oldest delta in the backlog, if there is one.
  [[nodiscard]] std::optional<ConfigVersion> backlog() const {
    return backlog_.empty() ? std::nullopt : std::optional(backlog_.front().version);
  }

  // Takes up to this many members and groups off it. Returns early, and true, once it has taken a huge page
  // of memory for a planned table.
  bool work(std::size_t budget, ConfigUpdate& update);

  [[nodiscard]] const Region& region() const { return region_; }
  [[nodiscard]] const AddressTable& addresses() const { return live_.addresses; }
  [[nodiscard]] GroupLimits limits(GroupId id) const { return live_.limits_at(id); }

 private:
  // What is left of an edit: a plan, some members in either form, and then the groups from `next_group` on.
  struct Progress {
    explicit Progress(const wire::TableEdit& edit);

    TablePlan plan;
    std::string_view members;
    GapReader gaps;
    GroupId holder = kNoGroup;  // Of those members. With none, they are to be removed.
    int next_group = 0;

    [[nodiscard]] bool take(Prefix& member);
  };

  struct Table {
    AddressTable addresses;
    std::vector<GroupLimits> limits;  // By GroupId.

    [[nodiscard]] GroupLimits limits_at(GroupId id) const {
      return id < limits.size() ? limits[id] : GroupLimits{};
    }

    // Spends one of `budget` on each member and group, and says whether the edit is finished.
    bool edit(const wire::TableEdit& edit, Progress& progress, std::size_t& budget, ConfigUpdate* update);
    void start_group(const wire::GroupEdit& group, Progress& progress, ConfigUpdate* update);
  };

  struct Deferred {
    ConfigVersion version = 0;
    Table ServerTables::* table = nullptr;
    wire::TableEdit edit;
    std::optional<Progress> progress;
  };

  void defer(ConfigVersion version, Table ServerTables::* table, wire::TableEdit& edit);
  void set_region(Region next, ConfigUpdate& update);
  void switch_to(Table next, ConfigUpdate& update);

  Region region_;
  Table live_;
  Table staged_;
  std::deque<Deferred> backlog_;
};

}  // namespace tidegate
