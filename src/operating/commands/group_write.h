#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "commands/output.h"

namespace tidegate::commands {

// A command that changes one group. Its fields are filled in when it is parsed.
struct Write {
  std::string group;
  WriteOptions options;
  std::shared_ptr<WaitOptions> wait;
  std::shared_ptr<Target> target;

  void run(std::string_view done,
           const std::function<absl::StatusOr<std::uint64_t>(ApiClient&)>& change) const;
};

[[nodiscard]] std::shared_ptr<Write> add_write_options(CLI::App& command);

template <typename Value>
Value valid(std::string_view option, absl::StatusOr<Value> parsed) {
  if (!parsed.ok()) fail(in_context(option, parsed.status()));
  return *std::move(parsed);
}

}  // namespace tidegate::commands
