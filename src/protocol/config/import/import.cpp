#include "config/import/import.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "config/feed/table_shape.h"
#include "config/state/change_planner.h"
#include "config/state/member_index.h"
#include "config/state/revision.h"
#include "config/state/settings.h"
#include "consensus/old_disks/history.h"

namespace tidegate {
namespace {

// A step takes a replica a few milliseconds.
constexpr std::size_t kStepBytes = 20'000;
constexpr std::size_t kCeilingBytes = 40;
constexpr std::size_t kStepGroups = 500;

constexpr std::size_t kMostFaults = 10'000;

// Finds every fault, where the state machine stops at the first. Each group is known by a number: its place
// in `owners_`.
class OverlapFinder {
 public:
  std::optional<Refusal> add(const std::string& name, std::span<const Prefix> cover) {
    std::optional<Refusal> refusal;
    for (const Prefix& member : cover) {
      const auto clash = index_.insert(member, static_cast<GroupId>(owners_.size()));
      if (clash && !refusal) refusal = overlap(member, name, clash->prefix, *owners_[clash->group]);
    }
    owners_.push_back(&name);
    return refusal;
  }

 private:
  MemberIndex index_;
  std::vector<const std::string*> owners_;
};

// Is given each group of the outcome, with its cover.
using Claim = std::function<std::optional<Refusal>(const std::string& name, std::span<const Prefix> cover)>;

// What the limits count.
struct Sizes {
  RegionSize outcome;
  std::size_t old_and_new_slots = 0;

  [[nodiscard]] std::optional<Refusal> check() const {
    if (!outcome.fits()) return region_full();
    return old_and_new_slots > kMaxOldAndNewSlots ? std::optional(too_many_replaced()) : std::nullopt;
  }
};

std::size_t new_slots(const GroupPtr& before, const Group& after) {
  if (!before) return 1 + after.ceilings.size();
  return std::ranges::count_if(after.ceilings, [&](const Ceiling& ceiling) {
    const Ceiling* const twin = before->ceiling_over(ceiling.member);
    return twin == nullptr || twin->member != ceiling.member;
  });
}

std::optional<Refusal> preview_row(const ImportRow& row, const GroupPtr& before, Rate min_cap,
                                   const Claim& claim, Sizes& sizes, ImportPreview& preview) {
  auto after =
      std::make_shared<Group>(before ? Group{.name = row.name, .limits = before->limits, .plan = before->plan}
                                     : Group{.name = row.name});
  if (row.serial != 0) after->limits.serial = row.serial;
  std::vector<Prefix> cover;
  if (auto refusal = fill_group(row.spec, min_cap, *after, cover)) return refusal;
  after->succeed(before.get(), row.spec.has_passing());
  if (auto refusal = claim(row.name, cover)) return refusal;
  sizes.outcome.add(*after);
  sizes.old_and_new_slots += new_slots(before, *after);
  if (auto refusal = sizes.check()) return refusal;
  if (before && before->is_like(*after)) {
    ++preview.unchanged;
  } else {
    const Revision revision(before, after);
    (before ? preview.changed : preview.created)
        .push_back({row.name, summarize(as_listed(revision).value_or(revision))});
  }
  return std::nullopt;
}

ImportPreview preview_rows(const ConfigView& current, const std::vector<ImportRow>& rows, ImportMode mode,
                           const Claim& claim) {
  ImportPreview preview;
  if (rows.size() > kMaxGroupCount) {
    preview.faults.push_back({kMaxGroupCount, region_full()});
    return preview;
  }
  absl::flat_hash_map<std::string_view, std::size_t> first_rows(rows.size());
  for (std::size_t row = 0; row < rows.size(); ++row) first_rows.try_emplace(rows[row].name, row);

  Sizes sizes;
  std::vector<GroupPtr> befores(rows.size());
  for (const GroupPtr& group : sorted_by_name(current.groups)) {
    sizes.old_and_new_slots += 1 + group->ceilings.size();
    if (const auto named = first_rows.find(group->name); named != first_rows.end()) {
      befores[named->second] = group;
    } else if (mode == ImportMode::kReplace) {
      preview.deleted.push_back({group->name, summarize({group, nullptr})});
      if (!preview.refusal) preview.refusal = check_deletion(*group);
    } else {
      claim(group->name, group->cover());
      sizes.outcome.add(*group);
    }
  }
  for (std::size_t row = 0; row < rows.size() && !sizes.check() && preview.faults.size() < kMostFaults;
       ++row) {
    const std::string& name = rows[row].name;
    auto refusal =
        first_rows.at(name) == row
            ? preview_row(rows[row], befores[row], current.region.lowest_allowed_cap(), claim, sizes, preview)
            : Refusal{.field = "name", .message = "an earlier row has the same name", .group = name};
    if (refusal) preview.faults.push_back({row, *std::move(refusal)});
  }
  return preview;
}

}  // namespace

std::vector<ImportRow> rows_of(const GroupSlots& groups) {
  std::vector<ImportRow> rows;
  for (const GroupPtr& group : sorted_by_name(groups)) {
    rows.push_back({group->name, group->spec(), group->limits.serial});
    rows.back().spec.set_is_protected(group->plan.is_protected);
    *rows.back().spec.mutable_passing() = to_spec(group->passing);
  }
  return rows;
}

ImportPreview preview_import(const ConfigView& current, const std::vector<ImportRow>& rows, ImportMode mode) {
  MemberIndex::Builder members;
  ImportPreview preview =
      preview_rows(current, rows, mode, [&](const std::string&, std::span<const Prefix> cover) {
        members.add(cover, kNoGroup);
        return std::nullopt;
      });
  preview.plan = members.census().plan();
  if (MemberIndex index; !std::exchange(members, {}).build(index)) return preview;
  OverlapFinder finder;
  return preview_rows(current, rows, mode, std::bind_front(&OverlapFinder::add, &finder));
}

Import::Import(std::vector<ImportRow> rows, ImportMode mode, wire::Command stamp, TablePlan plan,
               std::uint64_t last_serial)
    : rows_(std::move(rows)),
      mode_(mode),
      stamp_(std::move(stamp)),
      plan_(std::move(plan)),
      last_serial_(last_serial) {
  if (mode == ImportMode::kMerge && chunk_end() == rows_.size()) phase_ = Phase::kSingleBatch;
}

wire::Command Import::next_command() const {
  wire::Command command = stamp_;
  if (phase_ == Phase::kSingleBatch) {
    add_chunk(*command.mutable_groups());
    command.set_may_be_staged(true);
    return command;
  }
  wire::StageStep& step = *command.mutable_stage();
  step.set_stage(stage_);
  if (phase_ == Phase::kBegin) begin(*step.mutable_begin());
  if (phase_ == Phase::kAdd) add_chunk(*step.mutable_add());
  if (phase_ == Phase::kCarry) step.set_carry(true);
  if (phase_ == Phase::kCommit) step.set_commit(true);
  if (phase_ == Phase::kCommit && allow_mass_delete_) step.set_allow_mass_delete(*allow_mass_delete_);
  return command;
}

void Import::on_result(const wire::CommandResult& result) {
  result_ = result;
  if (phase_ == Phase::kSingleBatch && absl::IsResourceExhausted(to_status(result))) {
    // A few short rows can replace groups too large for one command.
    phase_ = Phase::kBegin;
    return;
  }
  if (result.code() != 0) {
    phase_ = Phase::kDone;
    return;
  }
  if (phase_ == Phase::kBegin) stage_ = result.version();
  if (phase_ == Phase::kAdd || phase_ == Phase::kSingleBatch) next_row_ = chunk_end();
  switch (phase_) {
    case Phase::kBegin:
    case Phase::kAdd:
      phase_ = next_row_ < rows_.size() ? Phase::kAdd : Phase::kCarry;
      break;
    case Phase::kCarry:
      phase_ = result.more() ? Phase::kCarry : Phase::kCommit;
      break;
    default:
      phase_ = Phase::kDone;
  }
}

wire::Command Import::abort_command() const {
  wire::Command command = stamp_;
  command.mutable_stage()->set_stage(stage_);
  command.mutable_stage()->set_abort(true);
  return command;
}

std::size_t Import::chunk_end() const {
  std::size_t end = next_row_;
  for (std::size_t bytes = 0; end < rows_.size() && end - next_row_ < kStepGroups; ++end) {
    const wire::GroupSpec& spec = rows_[end].spec;
    bytes += spec.members().size() + kCeilingBytes * (spec.ceilings_size() + spec.minimums_size());
    if (bytes > kStepBytes && end > next_row_) break;
  }
  return end;
}

void Import::begin(wire::StageStep::Begin& step) const {
  step.set_replace(mode_ == ImportMode::kReplace);
  step.set_source(source_);
  *step.mutable_shape() = to_shape(plan_);
  const auto highest = std::ranges::max_element(rows_, {}, &ImportRow::serial);
  if (highest == rows_.end() || highest->serial <= last_serial_) return;
  step.set_reserve_from(last_serial_ + 1);
  // The backup's region may have given out more, also after the backup.
  step.set_reserve_through(consensus::stretch_after(highest->serial, consensus::kSerialStretch));
}

void Import::add_chunk(wire::GroupChanges& changes) const {
  const std::size_t end = chunk_end();
  for (std::size_t row = next_row_; row < end; ++row) {
    wire::GroupChange& change = *changes.add_changes();
    change.set_name(rows_[row].name);
    change.set_serial(rows_[row].serial);
    *change.mutable_put() = rows_[row].spec;
    // A staged group starts with none, and the levels before kPassingStates do not know the field.
    if (change.put().passing().ByteSizeLong() == 0) change.mutable_put()->clear_passing();
  }
}

}  // namespace tidegate
