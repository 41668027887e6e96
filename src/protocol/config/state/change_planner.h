#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <vector>

#include "base/region.h"
#include "config/import/stage.h"
#include "config/state/departures.h"
#include "config/state/effects.h"
#include "wire/config.pb.h"

namespace tidegate {

// Slots stand in rows of this many. Those of one column are in one shard. Saved commands depend on it.
inline constexpr GroupId kSlotColumns = 24;

// Until an import takes effect, the groups and ceilings that it deletes have slots beside those that it
// creates.
inline constexpr std::size_t kMaxOldAndNewSlots = 2'000'000;
[[nodiscard]] Refusal too_many_replaced();

// What was given out last.
struct Numbering {
  GroupId slot = kNoGroup;
  std::array<GroupId, kSlotColumns> ceiling_rows{};  // By column.
  std::uint64_t serial = 0;
};

// What a command will do to the groups.
struct ChangePlan {
  struct Amendment {
    std::vector<Revision> revisions;  // They have passed Catalog::check().
    DeltaPieces edit;
    std::size_t weight = 0;
    GroupId highest_slot = kNoGroup;
  };

  std::optional<Refusal> refusal;
  Numbering numbering;  // It holds even after a refusal.
  Amendment live;
  ConfigVersion unchanged_since = 0;    // The newest of the groups that it leaves as they are.
  std::optional<wire::TableRoom> room;  // What `live` needs announced.
  Amendment staged;
  std::optional<Refusal> stage_conflict;  // Why a live change ends the stage.
  std::vector<Departure> departures;
  std::vector<Effects::Note> notes;
  std::unique_ptr<Catalog> empty_stage;    // For a step that begins one.
  GroupId walked_below = 0;                // After a step that carries,
  bool walks_on = false;                   // and whether another is to follow.
  std::vector<GroupId> protection_stated;  // The slots of a step's rows that state it.
  std::uint32_t kept_terms = 0;            // Those of its rows.
  std::vector<GroupId> switched;           // The slots whose limits a commit changes.
  std::optional<wire::ImportCounts> counts;
  std::optional<Catalog::Stamped> stamped;  // The staged groups as a commit makes them live.
};

// Works out a ChangePlan, which is all of a command's work that grows with the members. It only reads, so it
// can run on another thread while the groups are not changed.
class ChangePlanner {
 public:
  // `stage` may be null. `version` is the one that the command will get.
  ChangePlanner(const Catalog& live, const Stage* stage, Numbering numbering, const Region& region,
                ConfigVersion version)
      : live_(live),
        stage_(stage),
        min_cap_(region.lowest_allowed_cap()),
        level_(region.level),
        version_(version),
        plan_{.numbering = numbering} {}

  // A quick estimate of the plan's work and of the servers', to compare with kLightWeight. Unlike plan(), it
  // may be asked before the last command has settled, and then errs low.
  [[nodiscard]] std::size_t weigh(const wire::Command& command) const;

  [[nodiscard]] ChangePlan plan(const wire::Command& command) &&;

 private:
  [[nodiscard]] bool is_staging(const wire::Command& command) const;
  [[nodiscard]] bool brings_minimums(const wire::Command& command) const;
  [[nodiscard]] std::size_t weigh(const wire::GroupChanges& changes) const;
  [[nodiscard]] std::size_t weigh_holders(std::string_view moved) const;
  [[nodiscard]] std::size_t weigh_group_in(const wire::GroupChange& change) const;

  [[nodiscard]] std::optional<Refusal> amend(const Catalog& catalog, std::vector<Revision> revisions);
  [[nodiscard]] std::optional<Refusal> change(const wire::GroupChanges& changes, bool is_import);
  [[nodiscard]] std::optional<Refusal> advance(const wire::StageStep& step);
  [[nodiscard]] std::optional<Refusal> stage_groups(const wire::GroupChanges& changes);
  [[nodiscard]] std::optional<Refusal> carry();
  [[nodiscard]] std::optional<Refusal> commit(const wire::StageStep& step);
  [[nodiscard]] std::optional<Refusal> mirror(std::span<const Revision> revisions);
  void note_departure(const Group& group, bool by_import = false);

  // The next few live groups that are not imported.
  struct Walk {
    std::vector<GroupPtr> groups;
    GroupId next = kMaxGroups;  // The slot at which to go on.
    bool is_full = false;       // One step takes no more.
  };
  [[nodiscard]] Walk walk() const;

  [[nodiscard]] std::uint64_t next_serial();
  void number(Group& group);
  void number_ceilings(Group& group);
  void keep_live_serial(Group& group) const;
  void number_group(Group& group);
  [[nodiscard]] std::size_t slots_in_use() const;
  [[nodiscard]] bool take_slot(GroupId slot);  // If it is free.
  [[nodiscard]] GroupId free_slot();           // If there is none, it sets `out_of_slots_`.
  [[nodiscard]] GroupId free_slot_beside(GroupId group);

  const Catalog& live_;
  const Stage* stage_;
  Rate min_cap_;
  Level level_;
  ConfigVersion version_;
  ChangePlan plan_;
  wire::Rules rules_ = wire::FIRST_RULES;
  std::uint64_t least_serial_ = 0;
  std::int64_t unix_ms_ = 0;
  absl::flat_hash_set<GroupId> given_;  // Slots that this command has handed out.
  std::bitset<kSlotColumns> full_columns_;
  bool out_of_slots_ = false;
};

}  // namespace tidegate
