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

inline constexpr int kSavedButUnfinished = 4;  // An exit code.

// From then on, whatever ends the command says that its change is saved. The client of connect() calls it.
void note_saved();

// Prints the error, and returns the exit code: kSavedButUnfinished once a change is saved. Until then it is 2
// for bad input, 3 if the region gave no answer, and otherwise 1.
[[nodiscard]] int report_failure(const absl::Status& error);

// To standard error. Unlike fmt::print() it survives a failure of that, which would change the exit code.
void remark(const std::string& text);

// Ends the command with that report.
[[noreturn]] void fail(const absl::Status& error);

template <typename Value>
Value or_fail(absl::StatusOr<Value> result) {
  if (!result.ok()) fail(result.status());
  return *std::move(result);
}

}  // namespace tidegate
