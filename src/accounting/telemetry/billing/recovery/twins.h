#pragma once

#include <array>
#include <map>
#include <set>

#include "base/node_id.h"
#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// A region that was cloned from images of another's allocators has the same id, just as one that went back to
// those images. Neither may bill what a server recorded after the images, unless the operator says so.
//
// So a server stores which processes have asked for its statements, and until when. After a restart it states
// nothing until a book shows that one of those has worked on it up to then (see RegionIds), or that it cannot
// tell, as its list of processes begins later.
class TwinCheck {
 public:
  // By the region's clock, and by the wall clock, which only the last release reads.
  using Times = std::array<Second, 2>;

  // Throws StorageError, as does save().
  explicit TwinCheck(Database& database);

  // Takes each question of a replica that names the log's region. True once most replicas have failed to show
  // it.
  [[nodiscard]] bool shows_twin(NodeId replica, const wire::Question::Statements& question, Times now);

  [[nodiscard]] bool is_in_doubt() const { return is_in_doubt_; }

  void set_replicas(std::size_t count) { replicas_ = count; }
  void forget();  // The server has moved.
  void save();

 private:
  struct Asker {
    std::uint32_t process = 0;
    Times asked{};
  };

  [[nodiscard]] Second asked_by_majority() const;
  [[nodiscard]] bool is_borne_out(const wire::Question::Statements& question, Second now) const;

  Database& database_;
  std::map<NodeId, Asker> askers_;
  bool is_in_doubt_ = false;  // `askers_` are those of an earlier process of this server.
  std::set<NodeId> strangers_;
  std::size_t replicas_ = 0;
  bool is_saved_ = true;
};

}  // namespace tidegate::telemetry
