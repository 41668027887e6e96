#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/status.h"
#include "lab/judge.h"

namespace tidegate::lab {

// Whatever stops a command from reaching a verdict must not look like a broken promise.
template <typename Command>
void exit_with(Command command) {
  absl::StatusOr<Outcome> outcome;
  try {
    outcome = command();
  } catch (const std::exception& error) {
    outcome = absl::InternalError(error.what());
  }
  if (!outcome.ok()) fmt::print(stderr, "tidegate lab: {}\n", message_of(outcome.status()));
  if (const Outcome code = outcome.value_or(Outcome::kInvalid); code != Outcome::kHeld)
    throw CLI::RuntimeError(static_cast<int>(code));
}

}  // namespace tidegate::lab
