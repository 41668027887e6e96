#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "client/api_client.h"
#include "client/group_json.h"
#include "commands/target.h"

// What the commands print, and the files that they read.
namespace tidegate::commands {

inline constexpr std::string_view kShadowNote = "SHADOW: caps are not enforced";

struct WaitOptions {
  bool wait = false;
  double timeout_s = 10;
};

// Adds --wait and --wait-timeout.
[[nodiscard]] std::shared_ptr<WaitOptions> add_wait_options(CLI::App& command);

// Prints `headline` and how far answer["version"] has got, or with --json both in one object. With --wait, it
// ends the command with code 4 if the version is not binding in time.
void report_rollout(ApiClient& client, const Target& target, const WaitOptions& wait,
                    const std::string& headline, Json answer);

// Ends the command with code 4: the change is saved, but not yet in force everywhere.
[[noreturn]] void still_pending();

// These end the command on an error.
[[nodiscard]] Json get_json(ApiClient& client, std::string path, http::Fields query = {});
[[nodiscard]] std::string read_input(const std::string& path);  // `-` is standard input.
void print(const std::string& text);

// A string as it is, `-` for null, and anything else as JSON.
[[nodiscard]] std::string cell(const Json& value);

}  // namespace tidegate::commands
