#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <boost/dynamic_bitset.hpp>
#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "config/group.h"
#include "config/state/member_index.h"
#include "config/state/revision.h"

namespace tidegate {

// A set of groups whose members do not overlap, found by slot, name or address.
class Catalog {
 public:
  class Loader;

  // What a comparison of two catalogs needs of a slot, kept in one array so that it visits no group.
  struct Outline {
    GroupLimits limits;
    ConfigVersion version = 0;  // Zero unless the slot is a group's.
    std::uint64_t digest = 0;   // Likewise.
  };

  // All that a catalog keeps by slot.
  struct Stamped {
    GroupSlots slots;
    PagedArray<Outline> outlines;
  };

  Catalog() = default;
  explicit Catalog(const TablePlan& plan) : index_(plan) {}  // An empty one, with room for such members.

  // The same groups, but with `version` for each that differs from its slot's in `live`. It copies those, and
  // only reads here, so it can run on another thread.
  [[nodiscard]] Stamped stamp(const Catalog& live, ConfigVersion version) const;
  void swap(Stamped& stamped);  // Only with what stamp() made of this catalog as it stands.

  [[nodiscard]] Outline outline(GroupId id) const { return outlines_[id]; }

  // Whether enforcement must hear of the slot, if this catalog takes the place of `before`.
  [[nodiscard]] bool enforces_otherwise(GroupId id, const Catalog& before) const;

  // Null if there is none, as in a ceiling's slot.
  [[nodiscard]] const GroupPtr& find(GroupId id) const { return slots_[id]; }
  [[nodiscard]] const GroupPtr& find(std::string_view name) const;

  // Up to two groups that have addresses in the prefix, judging by its first thousand members.
  [[nodiscard]] std::vector<GroupPtr> holders_of(const Prefix& prefix) const;

  // The prefix on each of the first few networks on which a group has some of it.
  [[nodiscard]] std::vector<Prefix> on_networks(const Prefix& prefix) const;

  [[nodiscard]] std::vector<GroupPtr> list(std::string_view after, std::size_t limit) const;
  [[nodiscard]] const GroupSlots& slots() const { return slots_; }
  // Past every slot. It differs between replicas, so it may only end a loop.
  [[nodiscard]] GroupId extent() const { return static_cast<GroupId>(outlines_.extent()); }
  [[nodiscard]] const MemberIndex& index() const;  // Only while settled.
  [[nodiscard]] TablePlan table_plan() const { return index_.census().plan(); }
  [[nodiscard]] std::size_t group_count() const { return names_.size(); }
  [[nodiscard]] std::size_t slots_taken() const { return names_.size() + ceiling_count_; }
  [[nodiscard]] bool is_taken(GroupId id) const { return id < free_.size() && !free_[id]; }
  [[nodiscard]] GroupId first_free(GroupId from) const;
  [[nodiscard]] GroupId first_group(GroupId from) const;          // kMaxGroups if there is none.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }  // The sum of the groups' digest_of().
  [[nodiscard]] bool has_members_on_networks() const { return index_.census().has_networks(); }
  [[nodiscard]] std::size_t member_count() const { return member_count_; }
  [[nodiscard]] const absl::btree_set<GroupId>& with_mapped_members() const { return with_mapped_members_; }

  // Whether the caps in force may not be the lowest that the group's plan can bring.
  [[nodiscard]] bool has_passing_states(GroupId id) const { return id < passing_.size() && passing_[id]; }

  // Each group's next_end(), soonest first.
  using Ends = absl::btree_set<std::pair<std::int64_t, GroupId>>;
  [[nodiscard]] const Ends& ends() const { return ends_; }

  [[nodiscard]] RegionSize size_after(std::span<const Revision> revisions) const;

  // Whether the revisions can be made together. Each is of a different group, starts from that group as it
  // stands here, and keeps its slot or takes a free one. Only while settled.
  [[nodiscard]] std::optional<Refusal> check(std::span<const Revision> revisions) const;

  // Makes revisions that passed check(). Every look-up shows them at once, but the index, whose work grows
  // with the members, is left to settle().
  void revise(std::vector<Revision> revisions);
  [[nodiscard]] bool settled() const { return chores_.empty(); }
  std::size_t settle(std::size_t most_members);  // Returns how many it did.

 private:
  struct Chore {
    std::span<const Prefix> members;  // A cover.
    GroupId holder = kNoGroup;        // None if they are to be removed.
  };

  void put(GroupId id, GroupPtr group);
  void set_outline(GroupId id, const std::optional<Outline>& outline);
  [[nodiscard]] std::optional<Refusal> check_room(std::span<const Revision> revisions) const;
  [[nodiscard]] std::optional<Refusal> check_against_index(std::span<const Revision> revisions) const;

  GroupSlots slots_;
  PagedArray<Outline> outlines_;     // By GroupId.
  boost::dynamic_bitset<> free_;     // Likewise. All slots past its end are free.
  boost::dynamic_bitset<> passing_;  // Likewise: the groups that have passing states or quotas.
  Ends ends_;
  absl::btree_map<std::string, GroupId, std::less<>> names_;
  absl::btree_set<GroupId> with_mapped_members_;
  MemberIndex index_;
  std::size_t member_count_ = 0;
  std::size_t ceiling_count_ = 0;
  std::size_t minimum_count_ = 0;
  std::uint64_t digest_ = 0;

  std::vector<Revision> unsettled_;
  std::deque<Chore> chores_;  // What the index lacks of those, removals first.
};

// Builds a catalog from saved groups.
class Catalog::Loader {
 public:
  [[nodiscard]] std::optional<Refusal> add(GroupPtr group, std::span<const Prefix> cover);
  [[nodiscard]] std::optional<Refusal> finish(Catalog& into) &&;

 private:
  Catalog catalog_;
  MemberIndex::Builder index_;
};

}  // namespace tidegate
