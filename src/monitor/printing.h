#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "commands/target.h"

// What the `explain` and `usage` commands share.
namespace tidegate::monitor {

using Json = nlohmann::ordered_json;

// An option that becomes the query parameter of the same name, which the API checks.
inline CLI::Option* add_parameter(CLI::App& command, const std::shared_ptr<http::Fields>& query,
                                  const std::string& name, const std::string& help) {
  return command.add_option_function<std::string>(
      "--" + name, [query, name](const std::string& value) { (*query)[name] = value; }, help);
}

// Runs a command that reads JSON answers, and ends it cleanly if one has another shape.
inline void reading_answers(const std::function<void()>& command) {
  try {
    command();
  } catch (const Json::exception& error) {
    fail(absl::InternalError(std::string("the answer is not what this version expects: ") + error.what()));
  }
}

// `2027-01-31 14:05:00` for `2027-01-31T14:05:00Z`.
inline std::string plain_time(const Json& time) {
  std::string text = time.get<std::string>();
  std::ranges::replace(text, 'T', ' ');
  std::erase(text, 'Z');
  return text;
}

}  // namespace tidegate::monitor
