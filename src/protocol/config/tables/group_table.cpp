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

  void flush() {
    for (const auto& [member, holder] : std::span(waiting_).first(std::exchange(count_, 0)))
      holder == kNoGroup ? table_.erase(member, may_shrink_) : table_.insert(member, holder);
  }

 private:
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

GroupLimits limits_in(const wire::GroupEdit& group) {
  GroupLimits limits = limits_of(group, group.serial());
  limits.parent = group.parent();
  return limits;
}

std::vector<Minimum> minimums_in(const wire::GroupEdit& group) {
  std::vector<Minimum> minimums;
  for (const wire::MinimumSpec& spec : group.minimums().all()) {
    std::string_view packed = spec.member();
    if (const auto member = take_member(packed))
      minimums.push_back({*member, {Rate{spec.ingress_rate()}, Rate{spec.egress_rate()}}});
  }
  return minimums;
}

void for_each_added(const wire::TableEdit& edit, bool of_ceilings, const auto& visit) {
  for (const wire::GroupEdit& group : edit.groups()) {
    if (!has_valid_slots(group) || (group.parent() != kNoGroup) != of_ceilings) continue;
    GapReader added(group.added_gaps());
    for (Prefix member; added.read(member);) visit(member, group);
  }
}

std::vector<Prefix> removed_ceilings(const wire::TableEdit& edit) {
  std::vector<Prefix> members;
  for (std::string_view gone = edit.removed_ceilings(); const auto member = take_member(gone);)
    members.push_back(*member);
  return members;
}

bool has_scopes(const wire::TableEdit& edit, std::span<const Prefix> old_ceilings) {
  const auto has_scope = [](const Prefix& member) { return !member.base.scope.is_plain(); };
  bool found = edit.has_scopes() || std::ranges::any_of(old_ceilings, has_scope);
  for_each_added(edit, /*of_ceilings=*/true,
                 [&](const Prefix& member, const auto&) { found |= has_scope(member); });
  return found;
}

// The members that the edit removes, and some of whose addresses it adds again. With several scopes, any may
// be.
std::vector<Prefix> moving(const wire::TableEdit& edit, bool by_rank) {
  std::vector<Prefix> members;
  if (edit.removed().empty()) return members;
  std::vector<Prefix> added;
  for_each_added(edit, /*of_ceilings=*/false,
                 [&](const Prefix& member, const auto&) { added.push_back(member); });
  added = cover_of(std::move(added));
  for_each_removed(edit, [&](const Prefix& member) {
    if (by_rank || !overlapping(added, member).empty()) members.push_back(member);
  });
  return members;
}

}  // namespace

GroupLimits limits_between(const GroupLimits& before, const GroupLimits& after) {
  if (before == GroupLimits{}) return after;
  if (after == GroupLimits{}) return before;
  if (before.serial != after.serial || before.parent != after.parent) return blocked(before);
  GroupLimits between = before.shadow ? after : before;
  between.mode = std::min(before.mode, after.mode);
  if (before.shadow == after.shadow)
    std::ranges::transform(before.caps, after.caps, between.caps.begin(), std::ranges::min);
  return between;
}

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

void GroupTable::open_slots(const wire::TableEdit& edit, ConfigUpdate* update) {
  for (const wire::GroupEdit& group : edit.groups()) {
    if (has_valid_slots(group))
      set_limits(group.id(), limits_between(limits(group.id()), limits_in(group)), update);
  }
}

void GroupTable::close_slots(const wire::TableEdit& edit, ConfigUpdate* update) {
  for (const wire::GroupEdit& group : edit.groups()) {
    if (!has_valid_slots(group)) continue;
    set_limits(group.id(), limits_in(group), update);
    set_minimums(group);
  }
}

void GroupTable::set_minimums(const wire::GroupEdit& group) {
  if (group.has_minimums() && has_valid_slots(group)) minimums_.set(group.id(), minimums_in(group));
}

void GroupTable::open_slots(const GroupTable& next, ConfigUpdate& update) {
  if (next.slots() > slots()) cover_slot(limits_, next.slots() - 1);
  for (GroupId id = 1; id < next.slots(); ++id) {
    const GroupLimits between = limits_between(limits_[id], next.limits(id));
    if (std::exchange(limits_[id], between) != between) update.mark_switched(id);
  }
}

void GroupTable::set_limits(GroupId id, const GroupLimits& limits, ConfigUpdate* update) {
  cover_slot(limits_, id);
  if (std::exchange(limits_[id], limits) != limits && update != nullptr) update->set_limits(id, limits);
}

void GroupTable::regroup(const wire::TableEdit& edit) {
  const std::vector<Prefix> old_ceilings = removed_ceilings(edit);
  const bool by_rank = has_scopes(edit, old_ceilings);
  addresses_.regroup(moving(edit, by_rank), [&] { write(edit, old_ceilings, by_rank); }, old_ceilings);
}

// In the order that AddressTable::regroup() asks for.
void GroupTable::write(const wire::TableEdit& edit, std::span<const Prefix> old_ceilings, bool by_rank) {
  const auto adds = [](const wire::GroupEdit& group) { return !group.added_gaps().empty(); };
  TableWriter writer(addresses_, /*may_shrink=*/std::ranges::none_of(edit.groups(), adds));
  const auto add = [&](const Prefix& member, GroupId slot, GroupId parent) {
    parent == kNoGroup ? writer.write(member, slot) : addresses_.insert_ceiling(member, slot, parent);
  };
  for (const Prefix& member : old_ceilings) addresses_.erase_ceiling(member);
  for_each_removed(edit, [&](const Prefix& member) { writer.write(member, kNoGroup); });
  for (std::size_t rank = 0; rank < (by_rank ? std::size_t{Scope::kRanks} : 1); ++rank) {
    for (const bool of_ceilings : {true, false}) {
      for_each_added(edit, of_ceilings, [&](const Prefix& member, const wire::GroupEdit& group) {
        if (!by_rank || member.base.scope.rank() == rank) add(member, group.id(), group.parent());
      });
    }
    writer.flush();
  }
  std::string_view pieces = edit.pieces();
  for (const GroupId holder : edit.holders()) {
    const auto piece = take_member(pieces);
    if (piece && holder != kNoGroup && holder < limits_.size()) add(*piece, holder, limits_[holder].parent);
  }
}

void GroupTable::replace_with(GroupTable& next) {
  addresses_.replace_with(next.addresses_);
  std::swap(limits_, next.limits_);
  std::swap(minimums_, next.minimums_);
}

void GroupTable::compare(const GroupTable& next, ConfigUpdate& update) const {
  for (GroupId id = 1; id < std::max(limits_.size(), next.limits_.size()); ++id) {
    if (limits(id) != next.limits(id)) update.mark_switched(id);
  }
}

}  // namespace tidegate
