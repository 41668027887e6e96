#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/group.h"
#include "config/tables/update.h"
#include "wire/feed.pb.h"

namespace tidegate {

// One group, before and after a change.
struct Revision {
  Revision(GroupPtr before, GroupPtr after);

  GroupPtr before;  // Null for a new group.
  GroupPtr after;   // Null for a deleted one.

  // The difference between their covers.
  std::vector<Prefix> removed;
  std::vector<Prefix> added;

  [[nodiscard]] const Group& either() const { return after ? *after : *before; }
};

// The same, with the difference between the lists of members in place of the covers'. Nothing if that is the
// same, as it is unless one member of a group lies inside another.
[[nodiscard]] std::optional<Revision> as_listed(const Revision& revision);

// The members that have a ceiling in one group and none in the other or, `with_caps`, a different one. It
// goes by their addresses, as those of a dry run have no slots.
[[nodiscard]] std::vector<Prefix> ceilings_lacking(const Group& from, const Group& in, bool with_caps);

// For people: `egress_cap 200Mbps -> 100Mbps; added 100.64.0.9`.
[[nodiscard]] std::string summarize(const Revision& revision);

// For this replica's slices. Either group may be null.
void note_limits(const GroupPtr& before, const GroupPtr& after, ConfigUpdate& update);

// For servers.
void append_edit(const Revision& revision, wire::TableEdit& edit, bool with_minimums = true);
void write_minimums(std::span<const Minimum> minimums, wire::GroupEdit& group);
void append_new_ceiling(const Group& group, const PlacedCeiling& ceiling, wire::TableEdit& edit);
wire::GroupEdit& append_limits(GroupId id, const GroupLimits& limits, wire::TableEdit& edit);

}  // namespace tidegate
