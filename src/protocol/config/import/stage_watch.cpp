#include "config/import/stage_watch.h"

#include <utility>

namespace tidegate {
namespace {

constexpr Duration kRetryGap = 5s;

}  // namespace

void StageWatch::follow(Instant now, StageProgress progress) {
  if (std::exchange(progress_, progress) == progress) return;
  due_ = progress.stage == 0 ? kNever : now + kLongestIdle;
}

wire::Command StageWatch::take_abort(Instant now) {
  due_ = now + kRetryGap;
  wire::Command command;
  command.set_actor("tidegate");
  command.mutable_stage()->set_stage(progress_.stage);
  command.mutable_stage()->set_abort(true);
  return command;
}

}  // namespace tidegate
