#pragma once

#include <string>
#include <vector>

namespace tidegate {

// With control characters replaced, so that text from elsewhere cannot steer a terminal.
[[nodiscard]] std::string printable(std::string text);

using TextTable = std::vector<std::vector<std::string>>;

// Lines of left-aligned columns, two spaces apart.
[[nodiscard]] std::string align_columns(const TextTable& rows);

}  // namespace tidegate
