#include "admin/step_submitter.h"

#include "base/check.h"

namespace tidegate::admin {
namespace {

constexpr int kTriesOfAStep = 3;

// A step that is refused because the servers are busy has waited two seconds, so this is a minute.
constexpr int kRefusalsOfAStep = 30;

}  // namespace

absl::StatusOr<wire::CommandResult> StepSubmitter::submit(const wire::Command& command) {
  check(!command.idempotency_key().empty(), "only a command with a key may be submitted twice");
  const bool makes_change = command.has_groups() || command.stage().commit();
  absl::Status error;
  for (int tries = 0, refusals = 0; tries < kTriesOfAStep && refusals < kRefusalsOfAStep;) {
    if (called_off_.stop_requested()) {
      error = absl::AbortedError("the caller hung up, so nothing was changed");
      break;
    }
    absl::StatusOr<wire::CommandResult> result = submit_(command);
    if (result.ok()) return result;
    error = result.status();
    if (makes_change && absl::IsDeadlineExceeded(error)) undecided_ = error;
    ++(absl::IsResourceExhausted(error) && undecided_.ok() ? refusals : tries);
  }
  if (!undecided_.ok()) return undecided_;
  if (!absl::IsDeadlineExceeded(error)) return error;
  return absl::UnavailableError(
      "this call changed nothing: the allocators or the servers were too slow to prepare it");
}

}  // namespace tidegate::admin
