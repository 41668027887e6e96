#include "config/state/customers.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

constexpr std::int64_t kStageLifetimeMs = 120'000;  // Since its last step.

std::int64_t time_of_step(const Effects& effects) {
  return effects.rules == wire::FIRST_RULES ? effects.unix_ms : kUntimed;
}

bool is_slow_to_free(const Catalog& catalog) {
  constexpr std::size_t kMostFreedAtOnce = 1'000;
  return catalog.group_count() + catalog.member_count() > kMostFreedAtOnce;
}

void retire(Catalog catalog, Effects& effects) {
  if (is_slow_to_free(catalog)) effects.update.spent.push_back(std::make_shared<Catalog>(std::move(catalog)));
}

void mark(std::vector<bool>& slots, GroupId slot) {
  if (slot >= slots.size()) slots.resize(slot + 1);
  slots[slot] = true;
}

}  // namespace

GroupSlots Customers::share_staged() const { return stage_ ? stage_->catalog.slots().share() : GroupSlots(); }

TablePlan Customers::staged_plan() const { return stage_ ? stage_->catalog.table_plan() : TablePlan(); }

StageProgress Customers::stage_progress() const {
  return stage_ ? StageProgress{stage_->id, stage_->last_step} : StageProgress{};
}

ChangePlanner Customers::planner(const Region& region, ConfigVersion version) const {
  return {live_, stage_ ? &*stage_ : nullptr, numbering_, region, version};
}

std::size_t Customers::settle(std::size_t most_members) {
  const std::size_t done = live_.settle(most_members);
  return done + (stage_ ? stage_->catalog.settle(most_members - done) : 0);
}

std::optional<Refusal> Customers::change(ChangePlan plan, Effects& effects) {
  numbering_ = plan.numbering;
  if (plan.refusal) return plan.refusal;
  for (const Revision& revision : plan.live.revisions) {
    if (!revision.before) effects.result.set_created(true);
    note_limits(revision.before, revision.after, effects.update);
  }
  append_pieces(std::move(plan.live.edit), effects.edits);
  effects.live_weight = plan.live.weight;
  effects.unchanged_since = plan.unchanged_since;
  live_.revise(std::move(plan.live.revisions));
  take_records(plan, effects);
  if (plan.stage_conflict) {
    stage_failure_ = to_result(*plan.stage_conflict);
    stage_failure_.set_version(stage_->id);
    discard_stage(stage_->id, effects);
  } else if (stage_) {
    revise_stage(std::move(plan.staged), effects);
  }
  return std::nullopt;
}

void Customers::take_records(ChangePlan& plan, Effects& effects) {
  effects.notes = std::move(plan.notes);
  if (plan.counts) *effects.result.mutable_counts() = *plan.counts;
  for (Departure& departure : plan.departures) departures_.append(std::move(departure));
}

std::optional<Refusal> Customers::step(const wire::StageStep& step, ChangePlan plan, Effects& effects) {
  if (step.has_begin()) return begin(step.begin(), std::move(*plan.empty_stage), effects);
  if (step.abort()) {
    discard_stage(step.stage(), effects);
    return std::nullopt;
  }
  if (stage_ && stage_->id == step.stage()) {
    numbering_ = plan.numbering;
    if (plan.refusal) {
      discard_stage(step.stage(), effects);
      return plan.refusal;
    }
    advance(step, std::move(plan), effects);
    return std::nullopt;
  }
  if (stage_failure_.code() != 0 && stage_failure_.version() == step.stage()) {
    return Refusal{absl::StatusCode::kAborted, stage_failure_.field(),
                   "a change made during the import conflicts with it: " + stage_failure_.message(),
                   stage_failure_.group()};
  }
  return out_of_order("the import is no longer staged: another began, or it was idle for too long");
}

std::optional<Refusal> Customers::begin(const wire::StageStep::Begin& begin, Catalog empty,
                                        Effects& effects) {
  if (begin.reserve_from() != 0 && numbering_.serial >= begin.reserve_from())
    return out_of_order("a group was created while the backup was read; try again");
  numbering_.serial = std::max(numbering_.serial, begin.reserve_through());
  if (stage_) discard_stage(stage_->id, effects);
  stage_ = Stage{.id = effects.version,
                 .replace = begin.replace(),
                 .last_step_unix_ms = time_of_step(effects),
                 .catalog = std::move(empty),
                 .source = begin.source()};
  if (begin.has_shape()) *effects.delta.mutable_next_stage() = begin.shape();
  return std::nullopt;
}

void Customers::advance(const wire::StageStep& step, ChangePlan plan, Effects& effects) {
  stage_->last_step_unix_ms = time_of_step(effects);
  stage_->last_step = effects.version;
  take_records(plan, effects);
  if (step.commit()) return commit(plan, effects);
  if (step.carry()) {
    (stage_->replace ? stage_->departed_below : stage_->carried_below) = plan.walked_below;
    stage_->walks_on = plan.walks_on;
    effects.result.set_more(plan.walks_on);
  } else {
    for (const Revision& revision : plan.staged.revisions) mark(stage_->imported, revision.after->id);
    for (const GroupId slot : plan.protection_stated) mark(stage_->states_protection, slot);
    stage_->kept_terms = plan.kept_terms;
  }
  revise_stage(std::move(plan.staged), effects);
}

void Customers::commit(ChangePlan& plan, Effects& effects) {
  for (const GroupId id : plan.switched) effects.update.mark_switched(id);
  effects.delta.set_stage_end(wire::Delta::COMMIT);
  effects.is_early_commit = !stage_->replace && (stage_->walks_on || stage_->carried_below < kMaxGroups);
  if (plan.stamped) {
    stage_->catalog.swap(*plan.stamped);
    if (is_slow_to_free(stage_->catalog))
      effects.update.spent.push_back(std::make_shared<Catalog::Stamped>(*std::move(plan.stamped)));
  }
  retire(std::exchange(live_, std::move(stage_->catalog)), effects);
  stage_.reset();
}

void Customers::revise_stage(ChangePlan::Amendment amendment, Effects& effects) {
  if (amendment.revisions.empty()) return;
  effects.update.expect_slot(amendment.highest_slot);
  append_pieces(std::move(amendment.edit), effects.edits);
  stage_->catalog.revise(std::move(amendment.revisions));
}

void Customers::discard_stage(ConfigVersion stage, Effects& effects) {
  if (!stage_ || stage_->id != stage) return;
  retire(std::move(stage_->catalog), effects);
  stage_.reset();
  effects.delta.set_stage_end(wire::Delta::DISCARD);
}

void Customers::expire_stage(Effects& effects) {
  if (stage_ && effects.unix_ms > kStageLifetimeMs &&
      effects.unix_ms - kStageLifetimeMs > stage_->last_step_unix_ms) {
    discard_stage(stage_->id, effects);
  }
}

wire::CustomersImage Customers::save() const {
  wire::CustomersImage image;
  image.set_last_slot(numbering_.slot);
  if (const auto& rows = numbering_.ceiling_rows; rows != Numbering{}.ceiling_rows)
    image.mutable_last_ceiling_rows()->Add(rows.begin(), rows.end());
  image.set_last_serial(numbering_.serial);
  image.set_first_serial(first_serial_);
  *image.mutable_stage_failure() = stage_failure_;
  if (!stage_) return image;
  image.set_stage(stage_->id);
  image.set_replace(stage_->replace);
  image.set_source(stage_->source);
  image.set_last_step_unix_ms(stage_->last_step_unix_ms);
  image.set_carried_below(stage_->carried_below);
  image.set_departed_below(stage_->departed_below);
  image.mutable_imported()->Add(stage_->imported.begin(), stage_->imported.end());
  image.mutable_states_protection()->Add(stage_->states_protection.begin(), stage_->states_protection.end());
  image.set_kept_terms(stage_->kept_terms);
  return image;
}

std::optional<Refusal> Customers::load(const wire::CustomersImage& image, Catalog live, Catalog staged,
                                       Departures departures) {
  departures_ = std::move(departures);
  live_ = std::move(live);
  numbering_.slot = image.last_slot();
  numbering_.ceiling_rows = {};
  std::copy_n(image.last_ceiling_rows().begin(), std::min<int>(image.last_ceiling_rows_size(), kSlotColumns),
              numbering_.ceiling_rows.begin());
  numbering_.serial = image.last_serial();
  first_serial_ = image.first_serial();
  stage_failure_ = image.stage_failure();
  if (image.stage() != 0) {
    stage_ = Stage{.id = image.stage(),
                   .replace = image.replace(),
                   .last_step_unix_ms = image.last_step_unix_ms(),
                   .carried_below = image.carried_below(),
                   .departed_below = image.departed_below(),
                   .imported = {image.imported().begin(), image.imported().end()},
                   .catalog = std::move(staged),
                   .source = image.source(),
                   .states_protection = {image.states_protection().begin(), image.states_protection().end()},
                   .kept_terms = image.kept_terms()};
  } else if (staged.group_count() > 0) {
    return Refusal{.message = "groups are staged, but there is no stage"};
  }
  return std::nullopt;
}

}  // namespace tidegate
