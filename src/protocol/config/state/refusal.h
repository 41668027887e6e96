#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <optional>
#include <string>

#include "wire/config.pb.h"

namespace tidegate {

// Why a command changed nothing. The codes are
//   InvalidArgument:    a field is wrong in itself;
//   NotFound:           no such group or server;
//   AlreadyExists:      a member overlaps another group's, or a node's name or address is taken;
//   FailedPrecondition: `if_version` or `if_region_version` does not hold;
//   Aborted:            the step does not fit the present state;
//   ResourceExhausted:  a limit of size.
struct Refusal {
  absl::StatusCode code = absl::StatusCode::kInvalidArgument;
  std::string field;
  std::string message;
  std::string group;
};

[[nodiscard]] inline Refusal out_of_order(const char* cause) {
  return {.code = absl::StatusCode::kAborted, .message = cause};
}

// Of an import, which finds `groups`. A file that was cut short looks like one that means to delete the rest.
[[nodiscard]] std::optional<Refusal> check_deletions(std::size_t deleted, std::size_t groups);

[[nodiscard]] wire::CommandResult to_result(const Refusal& refusal);

// OK, or an error that reads `group 'acme': members: 10.0.0.1 overlaps 10.0.0.0/24 of group 'zeta'`.
[[nodiscard]] absl::Status to_status(const wire::CommandResult& result);

}  // namespace tidegate
