#pragma once

#include <span>
#include <vector>

#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// In place of a cap's key: the server is too far from this owner of slices.
inline constexpr Key kFarServerKey = 0;

// A cap went short because a silent server held part of it.
struct Stranding {
  Key key = 0;
  std::uint16_t server = 0;
};

// What a replica saw stranded while it owned the slices. Throws StorageError.
class StrandingLog {
 public:
  explicit StrandingLog(Database& database);

  void append(Second second, std::span<const Stranding> strandings);

  // Call it at least once a second, with all servers that are far.
  void note_far_servers(Second second, std::vector<NodeId> far);
  [[nodiscard]] wire::Answer answer(const wire::Question::Detail& question, bool with_far_servers);

 private:
  Database& database_;
  std::vector<NodeId> far_;  // As last stored.
  Second far_at_ = 0;
};

}  // namespace tidegate::telemetry
