#include "config/feed/delta_queue.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "config/group.h"

namespace tidegate {
namespace {

// A server that follows a stream of changes may never hold the very newest, so a goal stays for a while.
constexpr Duration kGoalLasts = 500ms;
constexpr Duration kConfirmationLasts = 400ms;

// A source's own word does after this long without a majority's. Replicas that restart have theirs by then.
constexpr Duration kWaitForMajority = 1s;

constexpr std::size_t kMostProvisionalWeight = 2 * kLightWeight;

bool changes_every_group(const wire::Delta& delta) {
  return delta.has_region() || delta.stage_end() == wire::Delta::COMMIT;
}

}  // namespace

void DeltaQueue::Incoming::parse() {
  if (!parse_delta(pieces, delta)) delta.Clear();
  parsed = true;
}

bool DeltaQueue::Incoming::is_ready() {
  if (std::exchange(is_parsed_on_use, false)) parse();
  return parsed;
}

void DeltaQueue::offer(Instant now, bool is_all, Need need) {
  // What was all for one kind of source says nothing of the other.
  if (need != Need::kNone && std::exchange(run_.need, need) != need) {
    run_.whole = 0;
    run_.whole_at = kNever;
  }
  if (!is_all) return;
  run_.whole = run_.deltas.size();
  run_.whole_at = std::min(run_.whole_at, now);
}

void DeltaQueue::confirm(ConfigVersion version, Instant as_of) {
  if (as_of <= confirmed_as_of_) return;
  confirmed_as_of_ = as_of;
  if (as_of < goal_as_of_ + kGoalLasts) return;
  goal_ = version;
  goal_as_of_ = as_of;
}

bool DeltaQueue::is_confirmed(Instant now) const { return now < confirmed_as_of_ + kConfirmationLasts; }

bool DeltaQueue::review(Instant now, ConfigVersion applied) {
  if (gathered() == 0) return false;
  const bool reaches_goal = is_confirmed(now) && applied + gathered() >= goal_;
  if (run_.need == Need::kNone || reaches_goal) {
    run_.due = true;
  } else if (now >= next_review()) {
    settle_for(run_.whole);
  }
  return run_.due;
}

Instant DeltaQueue::next_review() const {
  if (run_.due || run_.whole == 0) return kNever;
  if (run_.need == Need::kSource) return run_.whole_at;
  return std::max(run_.whole_at + kWaitForMajority, confirmed_as_of_ + kConfirmationLasts);
}

void DeltaQueue::settle_for(std::size_t count) {
  run_.deltas.resize(count);
  run_.due = true;
}

// Nothing is undone unless a slot is edited twice, or members are added after some were removed.
void DeltaQueue::look_ahead() {
  absl::flat_hash_set<std::uint32_t> edited;
  ConfigVersion first = 0;
  bool removed = false;
  bool all_changed = false;
  bool undoes = false;
  std::size_t weight = 0;
  for (const auto& incoming : run_.deltas) {
    const wire::Delta& delta = incoming->delta;
    const wire::TableEdit& live = delta.live();
    if (live.ByteSizeLong() == 0 && !changes_every_group(delta)) continue;
    all_changed |= changes_every_group(delta);
    undoes |= first != 0 && all_changed;
    for (const wire::GroupEdit& group : live.groups())
      undoes |= edited.contains(group.id()) || (removed && !group.added_gaps().empty());
    for (const wire::GroupEdit& group : live.groups()) edited.insert(group.id());
    removed |= live.removed_size() > 0 || !live.removed_ceilings().empty();
    weight += delta.stage_end() == wire::Delta::COMMIT ? kMostProvisionalWeight
                                                       : live.weight() + live.groups_size();
    if (first == 0) first = delta.version();
    run_.last_live = delta.version();
  }
  run_.first_live = undoes ? first : 0;
  run_.is_heavy = undoes && weight > kMostProvisionalWeight;
}

std::map<GroupId, GroupLimits> DeltaQueue::take_new_limits() {
  std::map<GroupId, GroupLimits> limits;
  for (; run_.looked_at < gathered() && run_.deltas[run_.looked_at]->is_ready(); ++run_.looked_at) {
    for (const wire::GroupEdit& group : run_.deltas[run_.looked_at]->delta.live().groups())
      limits[group.id()] = limits_of(group, group.serial());
  }
  return limits;
}

bool DeltaQueue::is_parsed() const {
  return std::ranges::all_of(run_.deltas, [](const auto& incoming) { return incoming->is_ready(); });
}

std::deque<std::shared_ptr<DeltaQueue::Incoming>> DeltaQueue::take_all() {
  if (!run_.due || !is_parsed()) return {};
  return std::exchange(run_, {}).deltas;
}

DeltaQueue::Incoming* DeltaQueue::next() {
  if (!run_.due || !run_.deltas.front()->is_ready()) return nullptr;
  if (run_.need != Need::kNone) {
    if (!is_parsed()) return nullptr;
    run_.need = Need::kNone;
    look_ahead();
  }
  run_.provisional |= run_.first_live != 0 && run_.deltas.front()->delta.version() == run_.first_live;
  return run_.deltas.front().get();
}

void DeltaQueue::pop(ConfigVersion version) {
  run_.deltas.pop_front();
  run_.is_heavy &= !run_.provisional;
  run_.provisional &= version < run_.last_live;
  if (run_.deltas.empty()) clear();
}

}  // namespace tidegate
