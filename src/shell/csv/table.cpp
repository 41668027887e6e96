#include "csv/table.h"

#include <csv.h>
#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "base/excerpt.h"
#include "base/status.h"

namespace tidegate::csv {
namespace {

constexpr std::size_t kMaxLinesAboveHeader = 100;
constexpr std::size_t kMaxCells = 16'384;          // A spreadsheet's width.
constexpr std::ptrdiff_t kMaxRowBytes = 16 << 20;  // A row is copied several times over.
constexpr std::string_view kNeedsApostrophe = "=+-@\t\r'";

// libcsv, fed a line at a time so that its rows can be given line numbers.
class Splitter {
 public:
  Splitter(char separator, unsigned char options) {
    csv_init(&parser_, options);
    csv_set_delim(&parser_, static_cast<unsigned char>(separator));
    csv_set_space_func(&parser_, [](unsigned char c) { return c == ' ' ? 1 : 0; });
    csv_set_blk_size(&parser_, std::size_t{1} << 20);
  }
  Splitter(const Splitter&) = delete;
  Splitter& operator=(const Splitter&) = delete;
  ~Splitter() { csv_free(&parser_); }

  // False if a quote is out of place.
  [[nodiscard]] bool feed_line(std::string_view line) {
    return csv_parse(&parser_, line.data(), line.size(), add_cell, end_row, this) == line.size() &&
           csv_parse(&parser_, "\n", 1, add_cell, end_row, this) == 1;
  }

  // Nothing while a quoted cell runs on.
  [[nodiscard]] std::optional<std::vector<std::string>> take_row() {
    if (!std::exchange(row_ended_, false)) return std::nullopt;
    return std::exchange(cells_, {});
  }

 private:
  static void add_cell(void* bytes, std::size_t size, void* self) {
    std::vector<std::string>& cells = static_cast<Splitter*>(self)->cells_;
    if (cells.size() == kMaxCells) return;
    std::string& cell = cells.emplace_back(size == 0 ? "" : static_cast<const char*>(bytes), size);
    absl::StrReplaceAll({{"\u00a0", " "}}, &cell);
    absl::StripAsciiWhitespace(&cell);
    if (cell.starts_with('\'')) cell.erase(0, 1);
  }
  static void end_row(int /*terminator*/, void* self) { static_cast<Splitter*>(self)->row_ended_ = true; }

  csv_parser parser_{};
  std::vector<std::string> cells_;
  bool row_ended_ = false;
};

struct Lines {
  std::string_view rest;
  std::size_t number = 0;  // Of the line taken last.

  std::string_view take() {
    const auto* end = std::ranges::find_if(rest, [](char c) { return c == '\n' || c == '\r'; });
    const std::string_view line(rest.begin(), end);
    rest.remove_prefix(line.size());
    rest.remove_prefix(rest.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, rest.size()));
    ++number;
    return line;
  }
};

struct Header {
  std::size_t line = 0;
  char separator = ',';
  std::vector<std::string> titles;
  std::vector<std::string> names;  // The titles, folded.
};

std::optional<std::string> from_utf16(std::string_view bytes) {
  std::string text(bytes.size() * 2, '\0');
  char* in = const_cast<char*>(bytes.data());  // iconv() only reads it.
  char* out = text.data();
  std::size_t in_left = bytes.size();
  std::size_t out_left = text.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &in, &in_left, &out, &out_left);
  iconv_close(converter);
  text.resize(text.size() - out_left);
  return in_left == 0 ? std::optional(std::move(text)) : std::nullopt;
}

std::string fold(std::string_view name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(std::string(name)), {{" ", ""}, {"_", ""}, {"-", ""}});
}

// Of a folded name: `isprotected`, `protection` and `protected(y/n)` have the same.
std::string_view stem_of(std::string_view name) {
  if (name.starts_with("is") || name.starts_with("in")) name.remove_prefix(2);
  name = name.substr(0, name.find_first_of("?*:(["));
  for (const std::string_view ending : {"s", "ed", "ion", "mode"}) {
    if (name.ends_with(ending)) name.remove_suffix(ending.size());
  }
  return name;
}

// Whether they have the same letters in any order, or begin alike and differ by a slip or two.
bool are_alike(std::string_view stem, std::string_view known) {
  std::string surplus(stem);
  std::size_t lacking = 0;
  for (const char letter : known) {
    const std::size_t place = surplus.find(letter);
    place == std::string::npos ? ++lacking : surplus.erase(place, 1).size();
  }
  if (lacking + surplus.size() == 0) return true;
  return stem.starts_with(known.substr(0, 2)) && surplus.size() <= 1 && lacking <= known.size() / 3;
}

// Whether a column with this folded name is for people to read.
bool is_for_remarks(std::string_view name) {
  constexpr std::array<std::string_view, 5> kStems = {"", "note", "comment", "remark", "descript"};
  return std::ranges::count(kStems, stem_of(name)) > 0;
}

std::vector<std::string_view> missing_from(const Header& header, std::span<const Column> columns) {
  std::vector<std::string_view> missing;
  for (const Column& column : columns) {
    if (column.required && std::ranges::count(header.names, fold(column.name)) == 0)
      missing.push_back(column.name);
  }
  return missing;
}

// The first line that names every required column, or failing that the one that comes closest.
Header find_header(Lines& lines, std::span<const Column> columns) {
  Header best;
  while (!lines.rest.empty() && lines.number < kMaxLinesAboveHeader) {
    const std::string_view line = lines.take().substr(0, kMaxCells * 4);
    for (const char separator : {',', ';', '\t'}) {
      Splitter splitter(separator, 0);
      if (!splitter.feed_line(line)) continue;
      Header header{lines.number, separator, splitter.take_row().value_or(std::vector<std::string>{})};
      for (const std::string& title : header.titles) header.names.push_back(fold(title));
      const std::size_t missing = missing_from(header, columns).size();
      if (missing == 0) return header;
      if (missing < missing_from(best, columns).size()) best = std::move(header);
    }
  }
  return best;
}

std::optional<Problem> check_header(const Header& header, std::span<const Column> columns) {
  if (const auto missing = missing_from(header, columns); !missing.empty()) {
    if (header.line == 0)
      return Problem{1, fmt::format("no header with the columns {}", fmt::join(missing, ", "))};
    return Problem{header.line, fmt::format("the header has no column {}", fmt::join(missing, ", "))};
  }
  for (const Column& column : columns) {
    if (std::ranges::count(header.names, fold(column.name)) > 1) {
      return Problem{header.line, fmt::format("the header has two columns {}", column.name)};
    }
  }
  return std::nullopt;
}

// An unknown column whose name is nearly that of an absent one.
struct Lookalike {
  std::size_t position;
  const Column* of;
  bool has_its_stem;
  std::ptrdiff_t lead_of_flags = 0;  // Over its other cells.

  void note(const std::vector<std::string>& cells) {
    if (of->is_flag != nullptr && position < cells.size() && !cells[position].empty())
      lead_of_flags += of->is_flag(cells[position]) ? 1 : -1;
  }

  // `project` is no slip for `protected` if it holds names.
  [[nodiscard]] bool is_cleared() const { return !has_its_stem && lead_of_flags < 0; }
};

std::vector<Lookalike> lookalikes_in(const Header& header, std::span<const Column> columns) {
  std::vector<Lookalike> found;
  for (const Column& column : columns) {
    const std::string name = fold(column.name);
    if (std::ranges::count(header.names, name) > 0) continue;
    for (std::size_t position = 0; position < header.names.size(); ++position) {
      const std::string_view stem = stem_of(header.names[position]);
      if (found.size() < kMaxProblems && are_alike(stem, stem_of(name)))
        found.push_back({position, &column, stem == stem_of(name)});
    }
  }
  return found;
}

// Puts a row's cells in the order of the columns asked for.
class RowArranger {
 public:
  RowArranger(const Header& header, std::span<const Column> columns, RowTest is_row)
      : header_(header), columns_(columns), is_row_(std::move(is_row)) {
    for (const Column& column : columns) {
      positions_.push_back(std::ranges::find(header.names, fold(column.name)) - header.names.begin());
      if (column.in_every_row && positions_.back() >= fewest_cells_) {
        fewest_cells_ = positions_.back() + 1;
        last_needed_ = column.name;
      }
    }
    while (header_.names.back().empty()) header_.names.pop_back();
  }

  [[nodiscard]] absl::Status read(std::size_t line, std::vector<std::string> cells, std::string_view text,
                                  bool has_line_end, const RowReader& read_row) {
    const std::size_t written = cells.size();
    while (!cells.empty() && cells.back().empty()) cells.pop_back();
    if (cells.empty()) return absl::OkStatus();
    if (written < fewest_cells_) {
      return absl::InvalidArgumentError(
          fmt::format("the row ends before its {} cell. Check that the file is whole; for an empty cell, "
                      "write the '{}' before it",
                      last_needed_, header_.separator));
    }
    // Programs write every cell, and end every line.
    if (written < header_.names.size() && !std::exchange(has_short_rows_, true) && !has_line_end) {
      return absl::InvalidArgumentError(
          "the file ends in the middle of this row. Check that it is whole; if it is, end the line");
    }
    if (cells.size() > header_.names.size()) {
      return absl::InvalidArgumentError(
          fmt::format("{} cells under a header of {}; put quotes round a cell that holds '{}'", cells.size(),
                      header_.names.size(), header_.separator));
    }
    std::vector<OtherCell> others;
    for (std::size_t position = 0; position < cells.size(); ++position) {
      if (cells[position].empty() || std::ranges::count(positions_, position) > 0) continue;
      TIDEGATE_TRY(check_no_spill(position, cells[position], written > width_));
      others.push_back({position, header_.titles[position], std::move(cells[position])});
    }
    if (holds_two_rows(text))
      return absl::InvalidArgumentError("a quote in this row is closed only in a later one");
    Row row = arrange(line, std::move(cells));
    row.others = std::move(others);
    return read_row(row);
  }

  [[nodiscard]] bool looks_like_a_row(std::string_view line) const {
    return is_row_ && is_row_(arrange(0, cells_of(line)));
  }

 private:
  [[nodiscard]] std::vector<std::string> cells_of(std::string_view line) const {
    Splitter splitter(header_.separator, 0);
    if (!splitter.feed_line(line.substr(0, kMaxCells * 4))) return {};
    auto cells = splitter.take_row();
    if (!cells && splitter.feed_line("\"")) cells = splitter.take_row();  // A quoted cell ran on.
    return std::move(cells).value_or(std::vector<std::string>{});
  }

  // Separators in a note move the later cells. Lists prove nothing, as a note may hold one.
  [[nodiscard]] bool has_a_rows_settings(const std::vector<std::string>& cells) const {
    for (std::size_t shift = 0; shift + fewest_cells_ <= cells.size(); ++shift) {
      Row row{.separator = header_.separator};
      for (std::size_t i = 0; i < columns_.size(); ++i) {
        const std::size_t position = positions_[i] + shift;
        row.cells.push_back(position < cells.size() && columns_[i].is_list == nullptr ? cells[position] : "");
      }
      if (is_row_ && is_row_(row)) return true;
    }
    return false;
  }

  // A cell of an unknown column must not hold the rest of the list before it.
  [[nodiscard]] absl::Status check_no_spill(std::size_t position, const std::string& cell,
                                            bool is_row_shifted) const {
    const std::size_t left = std::ranges::find(positions_, position - 1) - positions_.begin();
    if (left < columns_.size() && columns_[left].is_list != nullptr &&
        (is_row_shifted || is_for_remarks(header_.names[position])) && columns_[left].is_list(cell)) {
      return absl::InvalidArgumentError(
          fmt::format("{} is in the cell after the {}, which is ignored; separate {} by spaces",
                      excerpt(cell), columns_[left].name, columns_[left].name));
    }
    return absl::OkStatus();
  }

  // As it would read if its quotes were ditto marks. A line of a note has no mode where a row has.
  [[nodiscard]] bool holds_two_rows(std::string_view text) const {
    int rows = 0;
    for (Lines lines{text}; !lines.rest.empty() && rows < 2;) {
      std::string line(lines.take().substr(0, kMaxCells * 4));
      if (lines.rest.empty() && rows == 0) break;
      const std::size_t stray = lines.number == 1 ? line.rfind('"') : line.find('"');
      if (stray != std::string::npos) line[stray] = ' ';
      if (std::cmp_greater_equal(std::ranges::count(line, header_.separator) + 1, fewest_cells_) &&
          has_a_rows_settings(cells_of(line)))
        ++rows;
    }
    return rows == 2;
  }

  [[nodiscard]] Row arrange(std::size_t line, std::vector<std::string> cells) const {
    Row row{.line = line, .separator = header_.separator};
    for (const std::size_t position : positions_) {
      row.absent.set(row.cells.size(), position >= header_.titles.size());
      row.cells.push_back(position < cells.size() ? std::move(cells[position]) : "");
    }
    return row;
  }

  Header header_;
  std::size_t width_ = header_.names.size();  // With any empty cells at its end.
  std::span<const Column> columns_;
  RowTest is_row_;
  std::vector<std::size_t> positions_;  // Past the header's end for an absent column.
  std::size_t fewest_cells_ = 0;
  std::string_view last_needed_;  // The column that sets it.
  bool has_short_rows_ = false;
};

std::vector<Problem> rows_above(const Header& header, Lines lines, const RowArranger& arranger) {
  std::vector<Problem> problems;
  while (lines.number + 1 < header.line) {
    if (arranger.looks_like_a_row(lines.take()))
      problems.push_back(
          {lines.number,
           fmt::format("this row is above the header, on line {}; put the header first", header.line)});
  }
  return problems;
}

std::vector<Problem> read_text(std::string_view text, std::span<const Column> columns,
                               const RowReader& read_row, const RowTest& is_row) {
  Lines lines{text};
  const Header header = find_header(lines, columns);
  if (auto problem = check_header(header, columns)) return {*std::move(problem)};

  std::vector<Lookalike> lookalikes = lookalikes_in(header, columns);
  RowArranger arranger(header, columns, is_row);
  Splitter splitter(header.separator, CSV_STRICT | CSV_REPALL_NL);
  std::vector<Problem> problems = rows_above(header, {text}, arranger);
  std::size_t row_line = lines.number + 1;
  const char* row_start = lines.rest.data();
  while (!lines.rest.empty() && problems.size() < kMaxProblems) {
    const std::string_view line = lines.take();
    if (line.data() + line.size() - row_start > kMaxRowBytes) {
      problems.push_back({row_line, "the row is over 16 MiB long, or a quote in it is never closed"});
      return problems;
    }
    if (!splitter.feed_line(line)) break;
    auto cells = splitter.take_row();
    if (!cells) continue;
    for (Lookalike& one : lookalikes) one.note(*cells);
    const bool has_line_end = line.end() != text.end();
    const absl::Status status =
        arranger.read(row_line, *std::move(cells), {row_start, line.end()}, has_line_end, read_row);
    if (!status.ok()) problems.push_back({row_line, std::string(status.message())});
    row_line = lines.number + 1;
    row_start = lines.rest.data();
  }
  if (row_line <= lines.number) problems.push_back({row_line, "a quote is out of place, or never closed"});
  std::erase_if(lookalikes, std::mem_fn(&Lookalike::is_cleared));
  if (lookalikes.empty()) return problems;
  return {{header.line, fmt::format("the column {} would be ignored; call it {}, or something unlike that",
                                    excerpt(header.names[lookalikes[0].position]), lookalikes[0].of->name)}};
}

}  // namespace

std::string to_string(const Problem& problem) {
  return problem.line == 0 ? problem.cause : fmt::format("line {}: {}", problem.line, problem.cause);
}

absl::StatusOr<std::string_view> text_of(std::string_view bytes, std::string& room) {
  if (bytes.starts_with("PK\x03\x04"))
    return absl::InvalidArgumentError("this is a workbook or a zip file; save the sheet as CSV");
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) {
    auto text = from_utf16(bytes);
    if (!text) return absl::InvalidArgumentError("the file starts as UTF-16 but is cut short or damaged");
    return room = *std::move(text);
  }
  if (bytes.starts_with("\xEF\xBB\xBF")) bytes.remove_prefix(3);
  return bytes;
}

std::vector<Problem> read_table(std::string_view bytes, std::span<const Column> columns,
                                const RowReader& read_row, const RowTest& is_row) {
  std::string room;
  const auto text = text_of(bytes, room);
  if (!text.ok()) return {{0, std::string(text.status().message())}};
  return read_text(*text, columns, read_row, is_row);
}

void append_row(std::string& text, std::span<const std::string_view> cells) {
  for (const std::string_view& given : cells) {
    const bool guarded = !given.empty() && kNeedsApostrophe.find(given.front()) != std::string_view::npos;
    const std::string cell = (guarded ? "'" : "") + std::string(given);
    if (&given != cells.data()) text += ',';
    if (std::ranges::any_of(std::string_view(",;\t\"\r\n"),
                            [&](char c) { return cell.find(c) != std::string::npos; })) {
      text += '"' + absl::StrReplaceAll(cell, {{"\"", "\"\""}}) + '"';
    } else {
      text += cell;
    }
  }
  text += '\n';
}

}  // namespace tidegate::csv
