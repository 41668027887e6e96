#pragma once

#include <functional>
#include <utility>

#include "absl/status/statusor.h"
#include "wire/config.pb.h"

namespace tidegate::admin {

// Submits the commands of one import, each a few times if need be. Once a try that would make the change has
// ended undecided, it may yet be applied, so no later failure may say that nothing changed.
class StepSubmitter {
 public:
  // Fails with DeadlineExceeded if the command may still be applied.
  using Submit = std::function<absl::StatusOr<wire::CommandResult>(const wire::Command&)>;

  explicit StepSubmitter(Submit submit) : submit_(std::move(submit)) {}

  // The command must have an idempotency key.
  [[nodiscard]] absl::StatusOr<wire::CommandResult> submit(const wire::Command& command);

  // What to tell the caller of an import that stops for `cause`.
  [[nodiscard]] absl::Status failure(absl::Status cause) const;

 private:
  Submit submit_;
  absl::Status undecided_;
};

}  // namespace tidegate::admin
