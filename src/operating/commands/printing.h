#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"
#include "client/words.h"
#include "commands/output.h"
#include "commands/text_table.h"

// What the `explain` and `usage` commands share.
namespace tidegate::commands {

template <typename... Values>
void say(fmt::format_string<Values...> format, Values&&... values) {
  print(fmt::format(format, std::forward<Values>(values)...));
}

inline std::string text(const Json& json) { return printable(cell(json)); }
inline std::string rate(const Json& json) { return json.is_null() ? "-" : format_rate(json.get<double>()); }
inline std::string bytes(const Json& json) { return format_bytes(json.get<double>()); }

// An option that becomes the query parameter of the same name, which the API checks.
inline CLI::Option* add_parameter(CLI::App& command, const std::shared_ptr<http::Fields>& query,
                                  const std::string& name, const std::string& help) {
  return command.add_option_function<std::string>(
      "--" + name, [query, name](const std::string& value) { (*query)[name] = value; }, help);
}

// `2027-01-31 14:05:00` for `2027-01-31T14:05:00Z`.
inline std::string plain_time(const Json& time) {
  std::string plain = text(time);
  std::ranges::replace(plain, 'T', ' ');
  std::erase(plain, 'Z');
  return plain;
}

}  // namespace tidegate::commands
