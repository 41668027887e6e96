#include "telemetry/coverage.h"

#include <algorithm>

#include "base/node_id.h"

namespace tidegate::telemetry {

bool is_well_formed(const wire::Statement& statement) {
  return 0 < statement.from() && statement.from() < statement.until() &&
         interval_of(statement.from()) == interval_of(statement.until() - 1);
}

Coverage::Coverage(const wire::Coverage& columns) {
  const int rows = std::min(
      {columns.servers_size(), columns.reached_size(), columns.covered_size(), columns.stopped_size()});
  for (int row = 0; row < rows; ++row) {
    if (columns.servers(row) >= kMaxNodeIndex) continue;
    parts_.emplace_hint(parts_.end(), columns.servers(row),
                        Part{columns.reached(row), columns.covered(row), columns.stopped(row)});
  }
}

wire::Coverage Coverage::to_wire() const {
  wire::Coverage columns;
  for (const auto& [server, part] : parts_) {
    columns.add_servers(server);
    columns.add_reached(part.reached);
    columns.add_covered(part.covered);
    columns.add_stopped(part.stopped);
  }
  return columns;
}

bool Coverage::admit(std::uint16_t server, const wire::Statement& statement, bool newcomer, bool partial) {
  const Second start = interval_of(statement.from());
  Part& part = parts_[server];
  if (statement.from() - start < part.reached) return false;
  part.reached = statement.until() - start;
  if (newcomer) part.covered = statement.from() - start;
  if (!partial) part.covered += statement.until() - statement.from();
  part.stopped = statement.stopped();
  return true;
}

Second Coverage::missing_seconds(std::uint16_t server, Second elapsed) const {
  const auto found = parts_.find(server);
  if (found == parts_.end()) return elapsed;
  const Part& part = found->second;
  return (part.stopped ? part.reached : std::max(part.reached, elapsed)) - part.covered;
}

bool Coverage::exceeds(const Coverage& other) const {
  for (const auto& [server, theirs] : other.parts_) {
    const auto ours = parts_.find(server);
    if (ours == parts_.end() || ours->second.covered < theirs.covered ||
        ours->second.reached < theirs.reached) {
      return false;
    }
  }
  return covered_seconds() > other.covered_seconds();
}

Second Coverage::covered_seconds() const {
  Second sum = 0;
  for (const auto& [server, part] : parts_) sum += part.covered;
  return sum;
}

}  // namespace tidegate::telemetry
