#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "client/api_client.h"

namespace CLI {  // NOLINT(readability-identifier-naming): CLI11's name.
class App;
}

// What every command that calls a region's API has in common.
namespace tidegate {

// Which region to call, and how to print its answers.
struct Target {
  std::string dir;
  std::vector<std::string> endpoints;
  std::string token_file;
  http::ConnectionOptions connection;
  double timeout_s = 5;
  bool json = false;
};

// Adds --dir, --endpoint, --token-file, --json and the like. The result is filled in when the command is
// parsed.
[[nodiscard]] std::shared_ptr<Target> add_target_options(CLI::App& command);

// Ends the command if it cannot.
[[nodiscard]] ApiClient connect(const Target& given);

// Prints the error and ends the command. The exit code is 2 for bad input, 3 if the region gave no answer,
// and otherwise 1.
[[noreturn]] void fail(const absl::Status& error);

template <typename Value>
Value or_fail(absl::StatusOr<Value> result) {
  if (!result.ok()) fail(result.status());
  return *std::move(result);
}

}  // namespace tidegate
