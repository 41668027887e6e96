#include "admin/step_submitter.h"

#include "base/check.h"

namespace tidegate::admin {
namespace {

constexpr int kTriesOfAStep = 3;

}  // namespace

absl::StatusOr<wire::CommandResult> StepSubmitter::submit(const wire::Command& command) {
  check(!command.idempotency_key().empty(), "only a command with a key may be submitted twice");
  const bool makes_change = command.has_groups() || command.stage().commit();
  absl::Status error;
  for (int i = 0; i < kTriesOfAStep; ++i) {
    absl::StatusOr<wire::CommandResult> result = submit_(command);
    if (result.ok()) return result;
    error = result.status();
    if (makes_change && absl::IsDeadlineExceeded(error)) undecided_ = error;
  }
  return failure(std::move(error));
}

absl::Status StepSubmitter::failure(absl::Status cause) const {
  if (undecided_.ok()) return cause;
  return undecided_;
}

}  // namespace tidegate::admin
