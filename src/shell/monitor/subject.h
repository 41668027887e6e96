#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "config/machine.h"
#include "monitor/answers.h"

namespace tidegate::monitor {

// What an `explain` call is about: a group's name, an address with or without a port, or a prefix.
class Subject {
 public:
  explicit Subject(std::string text);

  // For the replicas' logs of membership.
  [[nodiscard]] wire::Question::Holder question(telemetry::Second second) const;

  // The group that it stands for now, or as `holder` says, for a look at `span`. It reads this replica's own
  // copy, without a majority's confirmation: an outage is when explain is needed most.
  [[nodiscard]] absl::StatusOr<ExplainedGroup> find(const ConfigMachine& config,
                                                    const wire::Answer::Holder& holder,
                                                    telemetry::Span span) const;

 private:
  [[nodiscard]] absl::StatusOr<ExplainedGroup> find_present(const ConfigMachine& config) const;

  std::string text_;
  absl::StatusOr<Prefix> prefix_;
};

}  // namespace tidegate::monitor
