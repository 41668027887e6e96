#include "node/plan_controller.h"

#include <algorithm>

#include "config/quota.h"

namespace tidegate {
namespace {

constexpr std::size_t kGroupsPerCommand = 1'000;
constexpr Duration kRetryGap = 50ms;

}  // namespace

void PlanController::date(Instant now, wire::Command& command) const {
  if (!command.has_groups()) return;
  const auto move = [&](auto& timed) {
    timed.set_until_unix_ms(timed.until_unix_ms() - command.unix_ms() + unix_ms(now));
  };
  for (wire::GroupChange& change : *command.mutable_groups()->mutable_changes()) {
    if (!change.has_passing()) continue;
    wire::PassingChange& step = *change.mutable_passing();
    if (step.has_boost()) move(*step.mutable_boost());
    if (step.add_token().until_unix_ms() != 0) move(*step.mutable_add_token());
    if (step.has_top_up())
      step.mutable_top_up()->set_until_unix_ms(1000 * start_of_month(unix_ms(now) / 1000, 1));
    // A count of a month that is over must not bind in the next.
    if (step.has_counted() && step.counted().until_unix_ms() <= unix_ms(now)) step.set_reached_unix_ms(0);
  }
}

Instant PlanController::next_deadline() const {
  const std::optional<std::int64_t> end = config_.next_end();
  if (!end || *end > kNever.time_since_epoch() / 1ms) return kNever;
  return std::max(not_before_, Instant{*end * 1ms - offset_});
}

wire::Command PlanController::take_command(Instant now) {
  not_before_ = kNever;
  wire::Command command;
  command.set_actor("tidegate");
  command.set_rules(kPresentRules);
  command.set_unix_ms(unix_ms(now));
  for (const GroupPtr& group : config_.groups_due_by(command.unix_ms(), kGroupsPerCommand)) {
    wire::GroupChange& change = *command.mutable_groups()->add_changes();
    change.set_name(group->name);
    change.mutable_passing()->set_reached_unix_ms(command.unix_ms());
  }
  return command;
}

void PlanController::on_result(Instant now, bool is_saved) { not_before_ = is_saved ? now : now + kRetryGap; }

}  // namespace tidegate
