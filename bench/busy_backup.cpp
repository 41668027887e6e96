// Turns a backup of groups into one with usage, in which every group was busy both ways up to an hour ago. It
// is for timing `restore` in a new region, and then `backup` there.
//
//   busy_backup INTERVALS < GROUPS.backup > BUSY.backup
#include <absl/strings/numbers.h>

#include <chrono>
#include <iostream>
#include <random>
#include <sstream>

#include "base/check.h"
#include "config/state/machine.h"
#include "consensus/snapshots/backup.h"
#include "consensus/snapshots/backup_file.h"
#include "telemetry/billing/recovery/usage_backup.h"

namespace tidegate::telemetry {
namespace {

void write_backup(const std::string& groups, Second intervals) {
  const ConfigView view = read_image(consensus::open_backup(groups).value()).value();
  const Second until = interval_of(std::chrono::system_clock::now().time_since_epoch() / 1s - 3600);
  Tallies tallies;
  for (const GroupPtr& group : sorted_by_name(view.groups)) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress})
      tallies[key_of(group->limits.serial, direction)] = 0;
  }
  consensus::BackupWriter writer;
  std::string out;
  writer.append(groups, out);
  wire::UsagePart part;
  part.set_founded(until - intervals * kInterval);
  part.add_tenures()->set_began(part.founded());
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): every run has the same bytes.
  for (Second start = until - kInterval; start >= part.founded(); start -= kInterval) {
    Coverage coverage;
    check(coverage.admit(0, {.span = {start, start + kInterval}}), "an empty coverage takes it");
    coverage.vouch(~Coverage::Seconds(), {});
    for (auto& [key, bytes] : tallies) bytes = 1 + random() % (std::uint64_t{1} << (20 + random() % 16));
    wire::UsagePart::Interval& interval = *part.add_intervals();
    interval.set_start(start);
    interval.set_until(start + kInterval);
    *interval.mutable_coverage() = *interval.mutable_vouched() = coverage.to_wire();
    *interval.add_tallies() = to_wire(tallies);
    if (start > part.founded() && part.ByteSizeLong() < PartReader::kPartBytes) continue;
    writer.append(consensus::seal_usage(part), out);
    part.clear_intervals();
    std::cout << std::exchange(out, {});
  }
  writer.finish(out);
  std::cout << out;
}

}  // namespace
}  // namespace tidegate::telemetry

int main(int argc, char** argv) {
  std::int64_t intervals = 0;
  tidegate::check(argc == 2 && absl::SimpleAtoi(argv[1], &intervals), "give the number of intervals");
  std::ostringstream groups;
  groups << std::cin.rdbuf();
  tidegate::telemetry::write_backup(groups.str(), intervals);
}
