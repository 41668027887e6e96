#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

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

  [[nodiscard]] wire::Answer answer(const wire::Question::Holder& question);

 private:
  void find_holder(const wire::Question::Holder& question, wire::Answer::Holder& holder);
  void find_others(const wire::Question::Holder& question, wire::Answer::Holder& holder);
  void find_moves(const wire::Question::Holder& question, wire::Answer::Holder& holder);
  void add_settings(Serial serial, Span span, wire::Answer::Holder& holder);
  [[nodiscard]] std::int64_t version_at(Second second);
  [[nodiscard]] bool watched_since(Second second);

  Database& database_;
};

// Whether `one` comes from a replica that was in a better position to know.
[[nodiscard]] bool knows_better(const wire::Answer::Holder& one, const wire::Answer::Holder& other);

}  // namespace tidegate::telemetry
