#pragma once

#include <array>
#include <map>

#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// A region that was cloned from images of another's allocators has the same id, just as one that went back to
// those images. But a clone runs beside its original, and in one region a name has one process at a time.
//
// So a server stores when each replica's process last asked for its statements. If after a restart another
// process of that name asks, and was already running then, the server has moved between twins. So it
// has if a replica that was not in its roster then was already serving a region.
class TwinCheck {
 public:
  // By the region's clock and by the wall clock. Either may have been set back, so both must agree.
  using Times = std::array<Second, 2>;

  // Throws StorageError, as does save().
  explicit TwinCheck(Database& database);

  // Takes each question of a replica that names the log's region.
  [[nodiscard]] bool shows_twin(NodeId replica, const wire::Question::Statements& question, Times now);

  void note_listed(NodeId replica);  // It is in the roster.
  void forget();                     // The server has moved.
  void save();

 private:
  struct Asker {
    std::uint32_t process = 0;  // 0 if it has only been listed.
    Times asked{};
    bool is_inherited = false;  // It asked an earlier process of this server.
  };

  Database& database_;
  std::map<NodeId, Asker> askers_;
  bool is_saved_ = true;
};

}  // namespace tidegate::telemetry
