#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "config/state/machine.h"
#include "monitor/answers.h"

namespace tidegate::monitor {

// What an `explain` call is about: a group's name, an address with or without a port, or a prefix.
class Subject {
 public:
  // A group may be named like an address, and is then found only `by_name`, if another has that address.
  Subject(std::string text, bool by_name, bool is_private = false);

  // A private one is asked about with its group's own token. It knows of no other group that has had the
  // name.
  [[nodiscard]] bool is_private() const { return is_private_; }
  [[nodiscard]] wire::Answer::Holder within_view(wire::Answer::Holder holder) const;

  // For the replicas' logs of membership.
  [[nodiscard]] wire::Question::Holder question(const ConfigMachine& config, telemetry::Second second,
                                                telemetry::Span span) const;

  // The group that it stands for now, or as `holder` says, for a look at `span`. It reads this replica's own
  // copy, without a majority's confirmation: an outage is when explain is needed most.
  [[nodiscard]] absl::StatusOr<ExplainedGroup> find(const ConfigMachine& config,
                                                    const wire::Answer::Holder& holder,
                                                    telemetry::Span span) const;

  // The other groups that had the subject during `span`, with the time in each as its explanation's span.
  // Only the latest few are given.
  [[nodiscard]] std::vector<ExplainedStay> find_elsewhere(const ConfigMachine& config,
                                                          const wire::Answer::Holder& holder,
                                                          telemetry::Span span,
                                                          telemetry::Serial shown) const;

 private:
  [[nodiscard]] absl::StatusOr<ExplainedGroup> choose(const ConfigMachine& config,
                                                      const wire::Answer::Holder& holder,
                                                      telemetry::Span span) const;
  [[nodiscard]] ExplainedGroup as_it_was(const ConfigMachine& config, telemetry::Serial serial,
                                         const std::string& name, bool loose) const;
  [[nodiscard]] absl::StatusOr<ExplainedGroup> find_present(const ConfigMachine& config) const;

  std::string text_;
  absl::StatusOr<Prefix> prefix_;
  bool is_private_;
};

}  // namespace tidegate::monitor
