#include "csv/groups_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <regex>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "base/units.h"
#include "config/group.h"
#include "config/quota.h"
#include "csv/address_columns.h"

namespace tidegate::csv {
namespace {

bool lists_members(const std::string& cell) {
  return !parse_members(cell).value_or(std::vector<Prefix>{}).empty();
}

bool lists_rates(const std::string& cell) {
  const std::size_t equals = cell.find('=');
  return equals != std::string::npos && lists_members(cell.substr(0, equals));
}

absl::StatusOr<bool> parse_flag(const std::string& cell) {
  bool flag = false;
  if (cell.empty() || absl::SimpleAtob(cell, &flag)) return flag;
  return absl::InvalidArgumentError(fmt::format("{} is neither true nor false", excerpt(cell)));
}

bool is_flag(const std::string& cell) { return parse_flag(cell).ok(); }

constexpr std::array<Column, 14> kColumns{
    {{"name"},
     {"mode"},
     {"ingress_cap"},
     {"egress_cap"},
     {.name = "members", .in_every_row = true, .is_list = lists_members},
     {.name = "shadow", .required = false, .is_flag = is_flag},
     {.name = "ceilings", .required = false, .is_list = lists_rates},
     {.name = "protected", .required = false, .is_flag = is_flag},
     {.name = "minimums", .required = false, .is_list = lists_rates},
     {.name = "quota", .required = false},
     {.name = "over_quota", .required = false},
     {.name = "quota_direction", .required = false},
     {.name = "quota_pool", .required = false},
     {.name = "last_row", .required = false, .is_flag = is_flag}}};

// A column's place in a Row.
constexpr std::size_t cell_of(std::string_view name) {
  return std::ranges::find(kColumns, name, &Column::name) - kColumns.begin();
}

constexpr std::size_t kName = cell_of("name");
constexpr std::size_t kMembers = cell_of("members");
constexpr std::size_t kCeilings = cell_of("ceilings");
constexpr std::size_t kProtected = cell_of("protected");
constexpr std::size_t kMinimums = cell_of("minimums");
constexpr std::size_t kQuota = cell_of("quota");
constexpr std::size_t kLastRow = cell_of("last_row");

// Respells the numbers that spreadsheets write, where they can mean only one thing. `1,500` stays an error.
std::string plain_number(const std::string& cell) {
  static const std::regex grouped(R"(\d{1,3}([,. '])\d{3}(\1\d{3})+( ?[a-zA-Z/]*))");
  static const std::regex decimal_comma(R"(\d+,(\d{1,2}|\d{4,})( ?[a-zA-Z/]*|[eE]\+\d+))");
  static const std::regex exponent(R"(\d(\.\d+)?[eE]\+?\d{1,2})");
  std::string text = cell;
  if (std::smatch parts; std::regex_match(cell, parts, grouped)) std::erase(text, parts.str(1).front());
  if (std::regex_match(cell, decimal_comma)) std::ranges::replace(text, ',', '.');
  return std::regex_match(text, exponent) ? fmt::format("{:.3f}", std::stod(text)) : text;
}

// A number with a unit. `spell` writes it as an export does.
template <typename Value>
absl::StatusOr<Value> parse_number_cell(const std::string& cell, char separator,
                                        absl::StatusOr<Value> (*parse)(std::string_view),
                                        std::string (*spell)(Value)) {
  constexpr std::size_t kLongest = 64;  // std::regex recurses on each character.
  static const std::regex one_point(R"([1-9]\d{0,2}\.\d{3} ?[a-zA-Z/]*)");
  auto value = parse(cell);
  if (cell.size() > kLongest) return value;
  if (!value.ok()) {
    const auto respelt = parse(plain_number(cell));
    return respelt.ok() ? respelt : value;
  }
  // Semicolons and tabs may come from where a point separates thousands. A cell that is as we export it was
  // left alone.
  if (separator != ',' && std::regex_match(cell, one_point) && cell != spell(*value)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} is ambiguous: its point can separate thousands. Write it without one", excerpt(cell)));
  }
  return value;
}

absl::StatusOr<Rate> parse_cap_cell(const std::string& cell, char separator) {
  auto rate = parse_rate_cell(cell, separator);
  if (rate.ok() && *rate != kUnlimited && *rate != kBlocked) return rate;
  auto cap = parse_cap(cell);
  return rate.ok() || (cap.ok() && (*cap == kUnlimited || *cap == kBlocked)) ? std::move(cap)
                                                                             : std::move(rate);
}

// Each type of a plan's fields, from and to a cell.
auto parse_cell(const std::string& cell, char separator, Rate) { return parse_cap_cell(cell, separator); }
auto parse_cell(const std::string& cell, char /*separator*/, Mode) { return parse_mode(cell); }
auto parse_cell(const std::string& cell, char /*separator*/, bool) { return parse_flag(cell); }
auto parse_cell(const std::string& cell, char /*separator*/, QuotaDirection) {
  return parse_quota_direction(cell);
}
auto parse_cell(const std::string& cell, char /*separator*/, const std::string& /*type*/) {
  return parse_pool(cell);
}
auto parse_cell(const std::string& cell, char separator, std::uint64_t /*type*/) {
  return parse_number_cell(cell, separator, parse_quota, bytes_to_string);
}
std::string cell_text(std::uint64_t bytes) { return bytes_to_string(bytes); }
std::string cell_text(const std::string& text) { return text; }
std::string cell_text(bool flag) { return flag ? "true" : "false"; }
std::string cell_text(auto value) { return std::string(to_string(value)); }

absl::StatusOr<Rate> parse_ceiling_cap(const std::string& word, const std::string& text, char separator) {
  TIDEGATE_ASSIGN(const Rate cap, parse_cap_cell(text, separator));
  if (cap == Rate{}) return absl::InvalidArgumentError(excerpt(word) + " has a cap of zero");
  return cap;
}

absl::StatusOr<Rate> parse_minimum_rate(const std::string& /*word*/, const std::string& text,
                                        char separator) {
  if (absl::EqualsIgnoreCase(text, minimum_to_string({}))) return Rate{};
  return parse_cap_cell(text, separator);
}

// Ceilings or minimums. Each is `MEMBER=RATE` for both directions, or `MEMBER=INGRESS/EGRESS`.
template <typename Item>
absl::StatusOr<std::vector<Item>> parse_rated(const std::string& cell, char separator, std::size_t most,
                                              auto parse) {
  std::vector<Item> items;
  for (const auto piece : absl::StrSplit(cell, absl::ByAnyChar(" \t\r\n,;"), absl::SkipEmpty())) {
    if (items.size() == most) return absl::OutOfRangeError(fmt::format("a group has at most {}", most));
    const std::string word(piece);
    const std::vector<std::string> sides = absl::StrSplit(word, '=');
    const std::vector<std::string> texts = absl::StrSplit(sides.back(), '/');
    if (sides.size() != 2 || texts.size() > 2) {
      return absl::InvalidArgumentError(fmt::format(
          "{} is neither ADDRESS=RATE nor ADDRESS=INGRESS/EGRESS, written without spaces", excerpt(word)));
    }
    auto& [member, rates] = items.emplace_back();
    TIDEGATE_ASSIGN(member, parse_member(sides.front()));
    TIDEGATE_ASSIGN(rates[0], parse(word, texts.front(), separator));
    TIDEGATE_ASSIGN(rates[1], parse(word, texts.back(), separator));
  }
  return items;
}

std::string write_rated(const auto& items) {
  std::string text;
  for (const auto& [member, rates] : items) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", to_string(member), minimum_to_string(rates[0]));
    if (rates[1] != rates[0]) text += "/" + minimum_to_string(rates[1]);
  }
  return text;
}

// If it is a netmask from 255.0.0.0 to 255.255.255.254, or the inverse of one as in a router's access list.
std::optional<int> length_of_mask(const Prefix& word) {
  auto bits = static_cast<std::uint32_t>(word.base.low);
  if (word.base.family != Family::kIpv4 || word.host_bits() != 0 || word.spelled_length) return std::nullopt;
  if (bits % 2 == 1) bits = ~bits;
  const int length = std::countl_one(bits);
  return length >= 8 && length == std::popcount(bits) ? std::optional(length) : std::nullopt;
}

// Even with a mistake in it. Totals have neither a mode nor members.
bool is_meant_as_a_group(const Row& row) {
  const auto members = parse_members(row.cells[kMembers]);
  return !row.cells[kName].starts_with('#') &&
         (parse_mode(row.cells[cell_of("mode")]).ok() || (members.ok() && !members->empty()));
}

absl::StatusOr<GroupDefinition> parse_group(const Row& row) {
  GroupDefinition group{.name = row.cells[kName]};
  absl::Status status;
  const auto read = [&](std::size_t cell, auto& into, auto parse) {
    auto value = parse(row.cells[cell]);
    if (value.ok()) {
      into = *std::move(value);
    } else {
      status.Update(in_context(kColumns[cell].name, value.status()));
    }
  };
  if (const auto refusal = check_name(group.name))
    return absl::InvalidArgumentError("name: " + refusal->message);
  PlanEdit plan;
  const auto read_field = [&]<typename Value>(const auto& field, std::optional<Value>& into) {
    const std::size_t cell = cell_of(field.name);
    if (!kColumns.at(cell).required && row.cells[cell].empty()) return;
    if (field.presence == Presence::kRare && is_none(row.cells[cell])) return;
    read(cell, into, [&row](const std::string& text) { return parse_cell(text, row.separator, Value{}); });
  };
  for_each_plan_field(read_field, plan);
  group.edit_plan(plan);
  read(kMembers, group.members, parse_members);
  read(kCeilings, group.ceilings, [&row](const std::string& cell) {
    return parse_rated<Ceiling>(cell, row.separator, kMaxGroupCeilings, parse_ceiling_cap);
  });
  read(kMinimums, group.minimums, [&row](const std::string& cell) {
    return parse_rated<Minimum>(cell, row.separator, kMaxGroupMinimums, parse_minimum_rate);
  });
  if (!status.ok()) return status;
  return group;
}

void find_overlaps(GroupsFile& file) {
  using Holding = std::pair<Prefix, std::size_t>;  // A member and its group's index.
  std::vector<Holding> holdings;
  for (std::size_t group = 0; group < file.groups.size(); ++group) {
    for (const Prefix& member : file.groups[group].members) holdings.emplace_back(member, group);
  }
  std::ranges::sort(holdings);

  // A prefix sorts just before those that it contains.
  const Holding* outer = nullptr;
  for (const Holding& holding : holdings) {
    if (outer == nullptr || !outer->first.contains(holding.first)) {
      outer = &holding;
    } else if (outer->second != holding.second && file.problems.size() < kMaxProblems) {
      const auto [first, second] =
          std::minmax(*outer, holding, [](auto& a, auto& b) { return a.second < b.second; });
      file.problems.push_back(
          {file.lines[second.second],
           fmt::format("members: {} overlaps {} of group {} on line {}", to_string(second.first),
                       to_string(first.first), excerpt(file.groups[first.second].name),
                       file.lines[first.second])});
    }
  }
}

// An export says in each row whether that is the last. Rows that someone has added say nothing.
class EndMarks {
 public:
  [[nodiscard]] absl::Status note(const std::string& cell) {
    const auto is_last = parse_flag(cell);
    if (!is_last.ok()) return in_context(kColumns[kLastRow].name, is_last.status());
    ++(cell.empty() ? unmarked_ : *is_last ? last_ : earlier_);
    return absl::OkStatus();
  }

  // A row without a line end may have lost its mark to the cut.
  [[nodiscard]] bool show_a_cut(std::string_view bytes) const {
    const std::string_view header = bytes.substr(0, bytes.find_first_of("\r\n"));
    const bool has_column = earlier_ > 0 || header.ends_with("last_row") || header.ends_with("last_row\"");
    return has_column && last_ == 0 && unmarked_ <= (bytes.ends_with('\n') ? 0 : 1);
  }

 private:
  std::size_t earlier_ = 0;
  std::size_t last_ = 0;
  std::size_t unmarked_ = 0;
};

// What a file leaves unsaid of quotas, and the unknown columns that may have been meant to say it.
class QuotaColumns {
 public:
  void note(const Row& row) {
    for (const auto& [cell, term] : kTerms) kept_terms_ |= row.absent[cell] ? term : 0;
    for (const OtherCell& other : row.others) {
      if (titles_.size() == kMostNamed || titles_.contains(other.position)) continue;
      const std::string title = absl::AsciiStrToLower(std::string(other.title.substr(0, kLongestTitle)));
      if (absl::StrContains(title, "quota") ||
          (!row.absent[kQuota] && (title == "pool" || title == "direction")))
        titles_[other.position] = excerpt(other.title);
    }
  }

  // A file that has all four columns has said everything.
  void report(Findings& findings) const {
    findings.kept_terms = kept_terms_;
    if (kept_terms_ == 0) return;
    for (const auto& [position, title] : titles_) findings.ignored_quota_columns.push_back(title);
  }

 private:
  static constexpr std::size_t kMostNamed = 10;
  static constexpr std::size_t kLongestTitle = 64;
  static constexpr std::array<std::pair<std::size_t, std::uint32_t>, 4> kTerms{
      {{kQuota, kQuotaTerm},
       {cell_of("over_quota"), kOverQuotaTerm},
       {cell_of("quota_direction"), kDirectionTerm},
       {cell_of("quota_pool"), kPoolTerm}}};

  std::uint32_t kept_terms_ = 0;
  std::map<std::size_t, std::string> titles_;  // By position.
};

// For the exports of 0.5.0 and earlier, which have no such marks.
// Of a file whose rows are in order of name. Only `true` or `false` shows that a last cell is whole.
bool may_be_a_cut_export(std::string_view bytes) {
  if (bytes.ends_with('\n') || !bytes.starts_with("name,mode,ingress_cap,egress_cap,members")) return false;
  if (bytes.find_first_of("\r\n") == std::string_view::npos) return true;
  const std::string_view header = bytes.substr(0, bytes.find('\n') + 1);
  const auto has = [&](std::size_t cell) {
    return header.find(kColumns[cell].name) != std::string_view::npos;
  };
  return header == groups_header({has(kCeilings), has(kProtected), has(kMinimums)}) &&
         (bytes.ends_with(',') || has(kMinimums) || (has(kCeilings) && !has(kProtected))) &&
         std::ranges::count(bytes, ',') ==
             std::ranges::count(header, ',') * (1 + std::ranges::count(bytes, '\n'));
}

// What `text_of` gives for each column that an export has.
std::vector<std::string_view> shown(ExtraColumns extra, const auto& text_of) {
  std::vector<std::string_view> texts;
  for (std::size_t cell = 0; cell < kColumns.size(); ++cell) {
    if ((cell != kCeilings || extra.ceilings) && (cell != kProtected || extra.protection) &&
        (cell != kMinimums || extra.minimums) &&
        (cell < kQuota || (cell == kLastRow ? extra.last_row : extra.quotas)))
      texts.emplace_back(text_of(cell));
  }
  return texts;
}

}  // namespace

absl::StatusOr<Rate> parse_rate_cell(const std::string& cell, char separator) {
  return parse_number_cell<Rate>(cell, separator, parse_rate, tidegate::to_string);
}

absl::StatusOr<std::vector<Prefix>> parse_members(const std::string& text) {
  std::vector<Prefix> members;
  for (const auto word : absl::StrSplit(text, absl::ByAnyChar(" \t\r\n,;"), absl::SkipEmpty())) {
    if (members.size() == kMaxGroupMembers) {
      return absl::OutOfRangeError(fmt::format("a group holds at most {}", kMaxGroupMembers));
    }
    const auto member = parse_member({word.data(), word.size()});
    if (!member.ok()) return member.status();
    // In a sorted list, as exports are, no address comes before a lower one.
    const bool is_sorted_host =
        !members.empty() && member->base.low % 2 == 1 && members.back().base <= member->base;
    if (const auto length = length_of_mask(*member);
        length && !members.empty() && members.back().host_bits() == 0 && !is_sorted_host) {
      return absl::InvalidArgumentError(
          fmt::format("{} is a netmask; write /{} after the address instead", to_string(*member), *length));
    }
    members.push_back(*member);
  }
  return members;
}

Findings for_each_group(std::string_view bytes, const GroupReader& read_group) {
  EndMarks marks;
  AddressColumns ignored;
  QuotaColumns quotas;
  absl::flat_hash_map<std::string, std::size_t> line_of;
  std::size_t members = 0;
  std::string last_name;
  bool is_sorted = true;
  const auto read_row = [&](const Row& row) -> absl::Status {
    if (line_of.size() >= kMaxGroupCount || members > kMaxRegionMembers) {
      return absl::InvalidArgumentError(
          fmt::format("a region holds at most {} groups and {} members", kMaxGroupCount, kMaxRegionMembers));
    }
    TIDEGATE_ASSIGN(GroupDefinition group, parse_group(row));
    if (const auto [known, fresh] = line_of.emplace(group.name, row.line); !fresh) {
      return absl::InvalidArgumentError(
          fmt::format("name: {} is already on line {}", excerpt(group.name), known->second));
    }
    TIDEGATE_TRY(marks.note(row.cells[kLastRow]));
    TIDEGATE_TRY(ignored.note(row));
    quotas.note(row);
    members += group.members.size();
    is_sorted &= std::exchange(last_name, group.name) < group.name;
    read_group(row.line, std::move(group));
    return absl::OkStatus();
  };
  std::vector<Problem> problems = read_table(bytes, kColumns, read_row, is_meant_as_a_group);
  if (problems.empty() && marks.show_a_cut(bytes)) {
    problems.push_back({0,
                        "this export was cut short, as no row has true under last_row. If you have left the "
                        "last row out on purpose, write true there in any other row"});
  }
  if (problems.empty() && is_sorted && may_be_a_cut_export(bytes)) {
    problems.push_back({line_of.size() + 1,
                        "this looks like an export that was cut short, as its last line has no end. Check "
                        "that it is whole; if it is, end the line"});
  }
  Findings findings{std::move(problems), ignored.titles()};
  quotas.report(findings);
  return findings;
}

GroupsFile read_groups(std::string_view bytes) {
  GroupsFile file;
  file.problems = for_each_group(bytes, [&file](std::size_t line, GroupDefinition group) {
                    file.groups.push_back(std::move(group));
                    file.lines.push_back(line);
                  }).problems;
  find_overlaps(file);
  std::ranges::sort(file.problems);
  return file;
}

std::string groups_header(ExtraColumns extra) {
  return fmt::format("{}\n",
                     fmt::join(shown(extra, [](std::size_t cell) { return kColumns.at(cell).name; }), ","));
}

void append_group(std::string& text, const GroupDefinition& group, ExtraColumns extra, bool is_last) {
  std::array<std::string, kColumns.size()> cells;
  std::string& members = cells[kMembers];
  for (Prefix member : group.members) {
    if (length_of_mask(member)) member.spelled_length = true;
    members.append(members.empty() ? "" : " ").append(to_string(member));
  }
  cells[kName] = group.name;
  cells[kCeilings] = write_rated(group.ceilings);
  cells[kMinimums] = write_rated(group.minimums);
  cells[kLastRow] = cell_text(is_last);
  const PlanEdit plan = group.plan();
  const auto write = [&]<typename Value>(const auto& field, const std::optional<Value>& value) {
    if (!is_unset(field, value.value_or(Value{})))
      cells.at(cell_of(field.name)) = cell_text(value.value_or(Value{}));
  };
  for_each_plan_field(write, plan);
  append_row(text, shown(extra, [&cells](std::size_t cell) -> std::string_view { return cells.at(cell); }));
}

std::string write_groups(std::span<const GroupDefinition> groups) {
  ExtraColumns extra;
  for (const GroupDefinition& group : groups) extra.add_for(group);
  std::string text = groups_header(extra);
  for (const GroupDefinition& group : groups) append_group(text, group, extra);
  return text;
}

}  // namespace tidegate::csv
