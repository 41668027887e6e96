#include "config/state/member_edits.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "config/state/ceilings.h"
#include "config/state/minimums.h"

namespace tidegate {
namespace {

// This many members are hashed for the group's digest, or searched, in the time that one takes to edit.
constexpr std::size_t kSkimmedPerEdited = 64;

bool covers(std::span<const Prefix> cover, const Prefix& member) {
  const auto found = overlapping(cover, member);
  return !found.empty() && found.front().contains(member);
}

void recount(std::span<const Prefix> gone, std::span<const Prefix> come, Group& group) {
  const auto mapped = [](std::span<const Prefix> members) {
    return std::ranges::count_if(members, is_mapped, &Prefix::base);
  };
  group.member_count += come.size() - gone.size();
  group.member_weight += weight_of(come) - weight_of(gone);
  group.mapped_count += mapped(come) - mapped(gone);
}

void set_cover(PackedList cover, Group& group) {
  group.packed_cover = cover == group.packed_members ? PackedList() : std::move(cover);
}

}  // namespace

std::optional<Refusal> add_members(const std::vector<Prefix>& members, Group& group) {
  const std::vector<Prefix> near = group.cover_near(cover_of(members));
  absl::flat_hash_set<std::pair<Address, std::uint8_t>> seen;
  std::vector<Prefix> added;
  for (const Prefix& member : members) {
    if (!covers(near, member) && seen.emplace(member.base, member.length).second) added.push_back(member);
  }
  if (added.empty()) return std::nullopt;
  if (group.member_count + added.size() > kMaxGroupMembers) return too_many_members(group.name);
  PackedList cover = group.disjoint();
  group.packed_members.append(added);
  recount({}, added, group);
  const std::vector<Prefix> sorted = cover_of(std::move(added));
  cover.rewrite(cover.runs_near(sorted), [](const PackedList::Run& run, std::vector<Prefix>& part) {
    part.insert(part.end(), run.cover.begin(), run.cover.end());
    part = cover_of(std::move(part));
  });
  set_cover(std::move(cover), group);
  return std::nullopt;
}

std::optional<Refusal> cut_members(std::span<const Prefix> holes, MappedPiece mapped, Group& group) {
  PackedList& listed = group.packed_members;
  PackedList::Runs runs = {{0, listed.piece_count()}};
  if (!group.has_nested_members()) {
    std::vector<Prefix> holed = group.cover_near(holes);
    std::erase_if(holed, [&](const Prefix& member) { return overlapping(holes, member).empty(); });
    runs = listed.runs_holding(holed);
  }
  PackedList cover = group.disjoint();
  std::size_t room = kMaxGroupMembers;  // For all that the runs leave.
  bool fits = true;
  listed.rewrite(runs, [&](const PackedList::Run&, std::vector<Prefix>& part) {
    auto rest = fits ? cut_out(part, holes, room, mapped) : std::nullopt;
    fits = rest.has_value();
    if (!fits) return;
    room -= rest->size();
    recount(part, *rest, group);
    part = *std::move(rest);
  });
  if (!fits || group.member_count > kMaxGroupMembers) return too_many_members(group.name);
  cover.rewrite(cover.runs_near(holes), [&](const PackedList::Run&, std::vector<Prefix>& part) {
    part = cut_out(part, holes, kMaxGroupMembers, mapped).value();
  });
  set_cover(std::move(cover), group);
  return std::nullopt;
}

std::optional<Refusal> prune(Group& group) {
  std::vector<Prefix> rated;
  rated.reserve(group.ceilings.size() + group.minimums.size());
  for (const Ceiling& ceiling : group.ceilings) rated.push_back(ceiling.member);
  for (const Minimum& minimum : group.minimums) rated.push_back(minimum.member);
  const std::vector<Prefix> near = group.cover_near(cover_of(std::move(rated)));
  prune_minimums(near, group.minimums);
  return prune_ceilings(near, group);
}

std::size_t weigh_member_edit(const Group& group, std::span<const Prefix> touched, bool cuts) {
  if (cuts && group.has_nested_members()) return group.weight();
  const std::size_t rated = group.ceilings.size() + group.minimums.size();
  const std::size_t skimmed = group.member_count / kSkimmedPerEdited;
  std::size_t pieces = cuts ? rated : 0;
  for (const PackedList::Run& run : group.disjoint().runs_near(touched)) pieces += run.end - run.first;
  // A cut searches the whole list for each member, of which a prefix may hold many.
  const bool cuts_prefix = cuts && std::ranges::any_of(touched, &Prefix::host_bits);
  const std::size_t searches = cuts_prefix ? kSkimmedPerEdited : cuts ? touched.size() : 0;
  return std::min(group.weight(), pieces * group.member_weight / group.disjoint().piece_count() +
                                      (1 + searches) * skimmed + rated / kSlotWeight);
}

}  // namespace tidegate
