#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "telemetry/explain/change_index.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// How one group differs between two versions of the configuration.
struct MemberChange {
  Serial serial = 0;
  std::string name;
  Mode mode = Mode::kStrict;
  bool created = false;
  std::string
      departed;  // Packed members, as in config/state/members.h. A prefix that was split is among them.
  std::string arrived;
  std::optional<GroupLimits> former;  // If its settings or ceilings changed, or it was deleted.
  std::vector<wire::Answer::Holder::CeilingChange> ceilings;
};

// The changes of groups that a replica has seen, for as long as servers keep their detail. It tells which
// group an address was in at an earlier time, and with what settings. Throws StorageError.
class MembershipLog {
 public:
  // Of a longer list of changes, it would keep only the last.
  static constexpr std::size_t kMostRows = 262'144;

  explicit MembershipLog(Database& database);

  // Says that changes before this version may be missing, as they are after a restart.
  void begin(Second second, std::uint64_t version);
  void append(Second second, std::uint64_t version, std::span<const MemberChange> changes);

  // It reads only the runs of rows that concern the subject, and those that have no index yet.
  [[nodiscard]] wire::Answer answer(const wire::Question::Holder& question);

  // Indexes one more run of rows, in memory. Returns false if too few are left.
  bool index_some();

 private:
  // The rows whose positions are above `after`, up to `last`.
  struct Run {
    std::int64_t after = 0;
    std::int64_t last = 0;
    Second newest = 0;
    ChangeIndex index;
  };

  [[nodiscard]] Rows rows_between(std::int64_t after, std::int64_t last);

  // Visits the rows from that second on, in the order of writing, except in runs that `may_concern` rules
  // out.
  void for_each_row(Second from, absl::FunctionRef<bool(const ChangeIndex&)> may_concern,
                    absl::FunctionRef<void(const Rows&)> visit);
  [[nodiscard]] wire::Answer::Holder answer_in_one_scope(const wire::Question::Holder& question);
  void add_settings(Serial serial, Span span, wire::Answer::Holder& holder);
  [[nodiscard]] std::int64_t version_at(Second second);
  [[nodiscard]] bool watched_since(Second second);

  Database& database_;
  std::deque<Run> runs_;
  std::int64_t indexed_until_ = 0;  // The position of the last run's last row.
  std::int64_t written_until_ = 0;
  bool has_failed_to_index_ = false;  // It tries again after the next append.
};

// Whether `one` comes from a replica that was in a better position to know.
[[nodiscard]] bool knows_better(const wire::Answer::Holder& one, const wire::Answer::Holder& other);

}  // namespace tidegate::telemetry
