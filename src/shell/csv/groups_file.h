#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "csv/group_definition.h"
#include "csv/table.h"

// The table `name,mode,ingress_cap,egress_cap,members`, with the optional columns `shadow`, `ceilings`,
// `protected`, `minimums`, those of a quota and `last_row`.
namespace tidegate::csv {

struct GroupsFile {
  std::vector<GroupDefinition> groups;
  std::vector<std::size_t> lines;  // Of each group.
  std::vector<Problem> problems;   // By line. If there are any, `groups` is incomplete.
};

// Addresses and prefixes, separated by white space, commas or semicolons.
[[nodiscard]] absl::StatusOr<std::vector<Prefix>> parse_members(const std::string& text);

using GroupReader = std::function<void(std::size_t line, GroupDefinition group)>;

struct Findings {
  std::vector<Problem> problems;
  std::vector<std::string> ignored_columns;        // The unknown ones that hold addresses.
  std::vector<std::string> ignored_quota_columns;  // Those whose titles speak of quotas.
  std::uint32_t kept_terms = 0;                    // Each QuotaTerm that has no column.
};

// Hands over one group at a time, so that a large file need not be held parsed. Checks cells and repeated
// names.
[[nodiscard]] Findings for_each_group(std::string_view bytes, const GroupReader& read_group);

// The whole file, also checked for members that overlap between its groups.
[[nodiscard]] GroupsFile read_groups(std::string_view bytes);

// read_groups() gives back the same groups.
[[nodiscard]] std::string write_groups(std::span<const GroupDefinition> groups);

// The columns that are left out unless some group needs them.
struct ExtraColumns {
  bool ceilings = false;
  bool protection = false;
  bool minimums = false;
  bool last_row = false;  // By which a reader knows that the file is whole.
  bool quotas = false;

  static bool is_protected(const Group& group) { return group.plan.is_protected; }
  static bool is_protected(const GroupDefinition& group) { return group.is_protected == true; }
  static bool has_quota(const Group& group) { return group.plan.has_quota(); }
  static bool has_quota(const GroupDefinition& group) { return group.over_quota != Rate{}; }

  void add_for(const auto& group) {
    ceilings |= !group.ceilings.empty();
    minimums |= !group.minimums.empty();
    quotas |= has_quota(group);
    protection |= is_protected(group);
  }
};

// The same a row at a time.
[[nodiscard]] std::string groups_header(ExtraColumns extra);
void append_group(std::string& text, const GroupDefinition& group, ExtraColumns extra, bool is_last = false);

// A rate as a spreadsheet may write it, in a table with that separator.
[[nodiscard]] absl::StatusOr<Rate> parse_rate_cell(const std::string& cell, char separator);

}  // namespace tidegate::csv
