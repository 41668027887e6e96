#include "config/tables/group_table.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/slots.h"
#include "config/feed/gap_code.h"
#include "config/feed/table_shape.h"
#include "config/group.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

// Makes its updates in order, but a few dozen late, so that their waits for memory overlap.
class TableWriter {
 public:
  TableWriter(AddressTable& table, bool may_shrink) : table_(table), may_shrink_(may_shrink) {}
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;
  ~TableWriter() { flush(); }

  // With no holder, the member is removed.
  void write(const Prefix& member, GroupId holder) {
    table_.prefetch(member);
    waiting_[count_++] = {member, holder};
    if (count_ == waiting_.size()) flush();
  }

 private:
  void flush() {
    for (const auto& [member, holder] : std::span(waiting_).first(std::exchange(count_, 0)))
      holder == kNoGroup ? table_.erase(member, may_shrink_) : table_.insert(member, holder);
  }

  AddressTable& table_;
  bool may_shrink_;
  std::array<std::pair<Prefix, GroupId>, 48> waiting_;
  std::size_t count_ = 0;
};

bool has_valid_slots(const wire::GroupEdit& group) {
  return group.id() != kNoGroup && std::max(group.id(), group.parent()) < kMaxGroups;
}

void for_each_removed(const wire::TableEdit& edit, const auto& visit) {
  for (const std::string& gaps : edit.removed()) {
    GapReader reader(gaps);
    for (Prefix member; reader.read(member);) visit(member);
  }
}

// In a delta, lower ranks come first: see AddressTable::regroup().
void for_each_added(const wire::TableEdit& edit, const auto& visit) {
  const bool by_rank = edit.has_scopes();
  for (std::size_t rank = 0; rank < (by_rank ? std::size_t{Scope::kRanks} : 1); ++rank) {
    for (const wire::GroupEdit& group : edit.groups()) {
      GapReader added(group.added_gaps());
      for (Prefix member; has_valid_slots(group) && added.read(member);) {
        if (!by_rank || member.base.scope.rank() == rank) visit(member, group.id());
      }
    }
  }
}

std::vector<Prefix> removed_ceilings(const wire::TableEdit& edit) {
  std::vector<Prefix> members;
  for (std::string_view gone = edit.removed_ceilings(); const auto member = take_member(gone);)
    members.push_back(*member);
  return members;
}

// The members that the edit adds, leaving out ceilings.
std::vector<Prefix> additions(const wire::TableEdit& edit) {
  std::vector<Prefix> members;
  for (const wire::GroupEdit& group : edit.groups()) {
    GapReader reader(group.added_gaps());
    for (Prefix member; group.parent() == kNoGroup && reader.read(member);) members.push_back(member);
  }
  return members;
}

// The members that the edit removes, and some of whose addresses it adds again. With several scopes, any may
// be.
std::vector<Prefix> moving(const wire::TableEdit& edit) {
  std::vector<Prefix> members;
  if (edit.removed().empty()) return members;
  const std::vector<Prefix> added = cover_of(additions(edit));
  for_each_removed(edit, [&](const Prefix& member) {
    if (edit.has_scopes() || !overlapping(added, member).empty()) members.push_back(member);
  });
  return members;
}

}  // namespace

void GroupTable::edit(const wire::TableEdit& edit, ConfigUpdate* update) {
  if (edit.has_shape()) addresses_.prepare(to_plan(edit.shape()));
  open_slots(edit, update);
  regroup(edit);
  close_slots(edit, update);
}

Garbage GroupTable::write_from_afar(const wire::TableEdit& edit) {
  return addresses_.update_from_afar([&] { regroup(edit); });
}

Garbage GroupTable::grow_from_afar(const TableRoom& room, bool& more) {
  return addresses_.update_from_afar([&] { more = addresses_.grow_for(room); });
}

void GroupTable::set_limits(const wire::TableEdit& edit, bool in_use, ConfigUpdate* update) {
  for (const wire::GroupEdit& group : edit.groups()) {
    if (!has_valid_slots(group)) continue;
    cover_slot(limits_, group.id());
    if (in_use != (group.ingress_cap() != 0)) continue;
    GroupLimits next = limits_of(group, group.serial());
    next.parent = group.parent();
    set_limits(group.id(), next, update);
  }
}

void GroupTable::set_limits(GroupId id, const GroupLimits& limits, ConfigUpdate* update) {
  cover_slot(limits_, id);
  if (std::exchange(limits_[id], limits) != limits && update != nullptr) update->set_limits(id, limits);
}

void GroupTable::regroup(const wire::TableEdit& edit) {
  addresses_.regroup(moving(edit),
                     [&] { addresses_.regroup_ceilings(removed_ceilings(edit), [&] { write(edit); }); });
}

void GroupTable::write(const wire::TableEdit& edit) {
  const auto adds = [](const wire::GroupEdit& group) { return !group.added_gaps().empty(); };
  TableWriter writer(addresses_, /*may_shrink=*/std::ranges::none_of(edit.groups(), adds));
  const auto add = [&](const Prefix& member, GroupId slot) {
    const GroupId parent = limits_[slot].parent;
    parent == kNoGroup ? writer.write(member, slot) : addresses_.insert_ceiling(member, slot, parent);
  };
  // An address that moves here keeps its old ceiling until it gets the new one.
  for (const wire::GroupEdit& group : edit.groups()) {
    if (!has_valid_slots(group) || group.parent() == kNoGroup) continue;
    if (Prefix member; GapReader(group.added_gaps()).read(member))
      addresses_.expect_ceilings(group.parent(), member.base.scope);
  }
  for (const Prefix& member : removed_ceilings(edit)) addresses_.erase_ceiling(member);
  for_each_removed(edit, [&](const Prefix& member) { writer.write(member, kNoGroup); });
  for_each_added(edit, add);
  std::string_view pieces = edit.pieces();
  for (const GroupId holder : edit.holders()) {
    const auto piece = take_member(pieces);
    if (piece && holder != kNoGroup && holder < limits_.size()) add(*piece, holder);
  }
}

void GroupTable::replace_with(GroupTable& next) {
  addresses_.replace_with(next.addresses_);
  std::swap(limits_, next.limits_);
}

void GroupTable::compare(const GroupTable& next, ConfigUpdate& update) const {
  for (GroupId id = 1; id < std::max(limits_.size(), next.limits_.size()); ++id) {
    if (limits(id) != next.limits(id)) update.mark_switched(id);
  }
}

}  // namespace tidegate
