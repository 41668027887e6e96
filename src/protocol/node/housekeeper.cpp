#include "node/housekeeper.h"

#include <algorithm>

#include "node/oldest_level.h"
#include "wire/levels.h"

namespace tidegate {
namespace {

constexpr Duration kRosterCheckGap = 50ms;
constexpr Duration kForkRetryGap = 50ms;
constexpr Duration kUpgradeGap = 10ms;

// By then any node of an earlier release has been heard, and this replica has stopped for it.
constexpr Duration kRaiseAfter = 5s;

}  // namespace

void Housekeeper::set_consensus(Instant now, bool is_current, bool leads) {
  if (!std::exchange(is_current_, is_current)) next_raise_ = now + kRaiseAfter;
  if (std::exchange(leads_, leads) == leads) return;
  roster_keeper_.forget();
  follow_region(now);
}

void Housekeeper::follow_region(Instant now) {
  if (!leads_) return;
  roster_keeper_.set_region(now, config_.region(), config_.region_version());
  next_roster_check_ = now;
}

void Housekeeper::fork(Instant now) {
  next_fork_ = kNever;
  wire::Command command = fork_command();
  command.set_unix_ms(started_unix_ms_);
  submit_(now, command, [this, replicas = config_.region().replicas](Instant then, const auto& result) {
    must_fork_ &= !result.ok();
    if (result.ok()) forked_among_ = replicas;
    next_fork_ = then + kForkRetryGap;
  });
}

void Housekeeper::tick(Instant now) {
  if (now >= fork_deadline()) fork(now);
  if (now >= upgrade_deadline()) upgrade(now);
  if (now >= raise_deadline()) raise_level(now);
  if (now >= stage_deadline()) submit_(now, stage_watch_.take_abort(now), [](Instant, const auto&) {});
  if (now >= roster_deadline()) keep_roster(now);
  if (now >= plans_deadline()) {
    submit_paced_(now, plans_.take_command(now), [this](Instant then, const auto& result) {
      plans_.on_result(then, result.ok() && result->code() == 0 && !result->unchanged());
    });
  }
}

Instant Housekeeper::next_deadline() const {
  return std::min({fork_deadline(), upgrade_deadline(), raise_deadline(), stage_deadline(), roster_deadline(),
                   plans_deadline()});
}

void Housekeeper::upgrade(Instant now) {
  next_upgrade_ = kNever;
  submit_(now, config_.upgrade_command(),
          [this](Instant then, const auto&) { next_upgrade_ = then + kUpgradeGap; });
}

// ImportDoubts are looked into only at the first level, so the operator ends that. See docs/recovery.md.
Instant Housekeeper::raise_deadline() const {
  const bool is_due = config_.region().level < kOldestLevel && config_.import_doubts().version() == 0;
  return is_due && leads_ && is_current_ && !must_fork_ ? next_raise_ : kNever;
}

void Housekeeper::raise_level(Instant now) {
  next_raise_ = kNever;
  wire::Command command;
  command.set_actor("tidegate");
  command.set_unix_ms(plans_.unix_ms(now));
  command.set_rules(newest_rules_at(config_.region().level));
  command.set_raise_level(kOldestLevel);
  submit_(now, command, [this](Instant then, const auto&) { next_raise_ = then + kUpgradeGap; });
}

void Housekeeper::keep_roster(Instant now) {
  next_roster_check_ = now + kRosterCheckGap;
  wire::Command command;
  if (const auto step = roster_keeper_.next_limits_step(now, lease_)) *command.mutable_limits() = *step;
  if (const auto step = roster_keeper_.next_step(now, lease_)) *command.mutable_server() = *step;
  if (command.body_case() == wire::Command::BODY_NOT_SET) return;
  if (has_keys_ && command.server().step() == wire::ServerChange::REMOVE &&
      has(config_.region().level, kSealedTraffic))
    command.mutable_server()->set_revokes_key(true);
  command.set_actor(to_string(self_));
  if (started_unix_ms_ != 0) command.set_unix_ms(started_unix_ms_ + (now - started_) / 1ms);
  roster_step_in_flight_ = true;
  // A step that failed is still due at the next check.
  submit_(now, command, [this](Instant, const auto&) { roster_step_in_flight_ = false; });
}

}  // namespace tidegate
