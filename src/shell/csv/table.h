#pragma once

#include <bitset>
#include <cstddef>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

// Tables of text, as spreadsheets save them.
namespace tidegate::csv {

struct Problem {
  std::size_t line = 0;  // From 1. Zero if it concerns the whole file.
  std::string cause;

  auto operator<=>(const Problem&) const = default;
};

// `line 3: cause`.
[[nodiscard]] std::string to_string(const Problem& problem);

struct Column {
  std::string_view name;  // Matched whatever the header's letter case, spaces, hyphens and underscores.
  bool required = true;
  bool in_every_row = false;  // A row may leave its cell empty, but not end before it.
  bool (*is_list)(const std::string& cell) = nullptr;  // For a column of lists: whether a cell reads as one.
  bool (*is_flag)(const std::string& cell) = nullptr;  // Likewise for a column of flags.
};

// A cell that is not empty, in a column that was not asked for.
struct OtherCell {
  std::size_t position = 0;  // From 0.
  std::string_view title;    // Its column's, as the header spells it.
  std::string text;
};

struct Row {
  std::size_t line = 0;            // Where it starts.
  std::vector<std::string> cells;  // Trimmed, in the order of the columns asked for. Empty if absent.
  char separator = ',';
  std::vector<OtherCell> others;
  std::bitset<32> absent;  // By column: those that the header lacks.
};

// An error from it becomes a problem of the row's line.
using RowReader = std::function<absl::Status(const Row&)>;

// Whether a line above the header, or inside an unknown column's cell, is a row that is out of place.
using RowTest = std::function<bool(const Row&)>;

inline constexpr std::size_t kMaxProblems = 100;

// The text of a file in UTF-8, or in UTF-16 with a byte-order mark. It lies in `bytes` or in `room`.
[[nodiscard]] absl::StatusOr<std::string_view> text_of(std::string_view bytes, std::string& room);

// Reads such a file, with cells separated by commas, semicolons or tabs. Skips blank rows
// and titles above the header. Stops after kMaxProblems.
[[nodiscard]] std::vector<Problem> read_table(std::string_view bytes, std::span<const Column> columns,
                                              const RowReader& read_row, const RowTest& is_row = nullptr);

// Appends a line of RFC 4180. A cell that a spreadsheet would run as a formula gets a leading apostrophe,
// which read_table() takes off again.
void append_row(std::string& text, std::span<const std::string_view> cells);

}  // namespace tidegate::csv
