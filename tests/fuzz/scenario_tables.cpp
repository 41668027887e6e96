#include "base/check.h"
#include "input.h"
#include "scenario/schedule.h"
#include "scenario/tables.h"

// The input is tried as traffic.csv and as events.csv.
void tidegate::fuzz(std::string_view input) {
  scenario::Scenario empty{.servers = 12, .allocators = 3, .duration = 10s};
  empty.groups.push_back({.name = "acme", .members = {*parse_prefix("100.64.0.0/24")}});
  empty.groups.push_back({.name = "zeta", .members = {*parse_prefix("2001:db8::/64")}});
  for (scenario::Group& group : empty.groups) group.limits.caps = {Rate{10'000'000}, Rate{10'000'000}};

  scenario::Scenario read = empty;
  scenario::Scenario again = empty;
  if (read_traffic(input, read).empty()) {
    check(read_traffic(write_traffic(read), again).empty() && again == read,
          "traffic survives being written");
    scenario::Schedule schedule(read);
    for (int count = 0; count < 100 && !schedule.done(); ++count) schedule.advance();
  }
  read = again = empty;
  if (read_events(input, read).empty()) {
    check(read_events(write_events(read), again).empty() && again == read, "events survive being written");
  }
}
