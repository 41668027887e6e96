#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <functional>

#include "base/status.h"
#include "commands/target.h"

namespace tidegate {

// Runs `action` when the command is given. Bad input exits with 2, and any other failure with 1.
inline void on_run(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    const absl::Status status = action();
    if (status.ok()) return;
    remark(fmt::format("tidegate: {}\n", message_of(status)));
    throw CLI::RuntimeError(absl::IsInvalidArgument(status) ? 2 : 1);
  });
}

}  // namespace tidegate
