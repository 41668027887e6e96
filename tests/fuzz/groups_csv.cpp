#include "base/check.h"
#include "csv/groups_file.h"
#include "input.h"

void tidegate::fuzz(std::string_view input) {
  const csv::GroupsFile file = csv::read_groups(input);
  if (!file.problems.empty()) return;
  const csv::GroupsFile again = csv::read_groups(csv::write_groups(file.groups));
  check(again.problems.empty() && again.groups == file.groups, "an export imports back unchanged");
}
