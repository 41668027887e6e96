#pragma once

#include <limits>
#include <optional>
#include <string_view>

#include "absl/status/statusor.h"
#include "consensus/old_disks/history.h"
#include "telemetry/billing/usage_report.h"
#include "wire/backup.pb.h"

// A backup holds what one book would give another that copies it. Each sum comes with the seconds that it
// covers, so that no order of restores and statements counts a byte twice. See journal/usage-in-backups.md.
namespace tidegate::telemetry {

struct RegionIdentity {
  consensus::RegionId id = consensus::kUnknownRegion;
  Serial first_serial = 0;  // Early regions share one id.
};

// Reads one part of a backup, in steps of a few milliseconds. Throws StorageError.
class PartReader {
 public:
  static constexpr std::size_t kPartBytes = std::size_t{4} << 20;  // And the rest of an interval.

  // `cursor` is empty, or the `next` of the part before, which any replica may have read.
  [[nodiscard]] static absl::StatusOr<PartReader> after(std::string_view cursor,
                                                        std::size_t bytes = kPartBytes);

  // `bills` says what this replica's reports go by. Returns whether the part is complete.
  bool step(UsageBook& book, RegionIdentity region, const UsageQuery& bills, Second now);
  void start_over();  // After a step that has thrown.
  [[nodiscard]] wire::UsagePart& part() { return part_; }

 private:
  void read_names(UsageBook& book);
  bool read_interval(UsageBook& book, const UsageQuery& bills, Second now);

  std::string cursor_;
  std::optional<Serial> names_after_ = 0;
  Second before_ = std::numeric_limits<Second>::max();
  std::size_t bytes_ = 0;
  std::size_t most_bytes_ = 0;
  wire::UsagePart part_;

  // The interval that is being read.
  wire::UsagePart::Interval interval_;
  std::int64_t digest_ = 0;
  Key next_key_ = 0;
  int attempts_ = 0;
};

// Adds one part of a backup to a book, a page of names or an interval at a time. Throws StorageError.
class PartWriter {
 public:
  // Refuses a part that no book could have given.
  [[nodiscard]] static absl::StatusOr<PartWriter> of(wire::UsagePart part);

  // Returns whether the part is all in. It refuses another region's part, and changes nothing, if one of its
  // serials has another name here.
  absl::StatusOr<bool> step(UsageBook& book, RegionIdentity region, Second now);
  void start_over();  // After a step that has thrown. No part counts twice.
  [[nodiscard]] const wire::UsageRestored& result() const { return result_; }

 private:
  [[nodiscard]] bool precedes(const UsageBook& book) const;
  void take_tenures(UsageBook& book, Second now) const;
  void take(UsageBook& book, const wire::UsagePart::Interval& interval, bool is_own, Second now);

  wire::UsagePart part_;
  int checked_names_ = 0;
  bool has_tenures_ = false;
  bool is_contradicted_ = false;
  int taken_names_ = 0;
  int taken_intervals_ = 0;
  wire::UsageRestored result_;
};

}  // namespace tidegate::telemetry
