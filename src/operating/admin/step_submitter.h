#pragma once

#include <functional>
#include <stop_token>
#include <utility>

#include "absl/status/statusor.h"
#include "wire/config.pb.h"

namespace tidegate::admin {

// Submits the commands of one import, each a few times if need be. Only the deciding step makes the change,
// so an error says that it may be saved exactly if a try of that step has ended undecided.
class StepSubmitter {
 public:
  // Fails with DeadlineExceeded if the command may still be applied.
  using Submit = std::function<absl::StatusOr<wire::CommandResult>(const wire::Command&)>;

  explicit StepSubmitter(Submit submit, std::stop_token called_off = {})
      : submit_(std::move(submit)), called_off_(std::move(called_off)) {}

  // The command must have an idempotency key.
  [[nodiscard]] absl::StatusOr<wire::CommandResult> submit(const wire::Command& command);

 private:
  Submit submit_;
  std::stop_token called_off_;
  absl::Status undecided_;
};

}  // namespace tidegate::admin
