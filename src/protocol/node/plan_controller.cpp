#include "node/plan_controller.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::size_t kGroupsPerCommand = 1'000;
constexpr Duration kRetryGap = 50ms;

}  // namespace

void PlanController::date_boosts(Instant now, wire::Command& command) const {
  if (!command.has_groups()) return;
  for (wire::GroupChange& change : *command.mutable_groups()->mutable_changes()) {
    if (!change.passing().has_boost()) continue;
    wire::BoostSpec& boost = *change.mutable_passing()->mutable_boost();
    boost.set_until_unix_ms(boost.until_unix_ms() - command.unix_ms() + unix_ms(now));
  }
}

Instant PlanController::next_deadline() const {
  const std::optional<std::int64_t> end = config_.next_boost_end();
  if (!end || *end > kNever.time_since_epoch() / 1ms) return kNever;
  return std::max(not_before_, Instant{*end * 1ms - offset_});
}

wire::Command PlanController::take_command(Instant now) {
  not_before_ = kNever;
  wire::Command command;
  command.set_actor("tidegate");
  command.set_rules(kPresentRules);
  command.set_unix_ms(unix_ms(now));
  for (const GroupPtr& group : config_.boosts_ending_by(command.unix_ms(), kGroupsPerCommand)) {
    wire::GroupChange& change = *command.mutable_groups()->add_changes();
    change.set_name(group->name);
    change.mutable_passing()->set_reached_unix_ms(command.unix_ms());
  }
  return command;
}

void PlanController::on_result(Instant now, bool is_saved) { not_before_ = is_saved ? now : now + kRetryGap; }

}  // namespace tidegate
