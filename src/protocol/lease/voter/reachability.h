#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/region.h"
#include "base/time.h"

namespace tidegate::lease {

// Which replicas are out of touch with servers that another one reaches, by what each says in its Presence.
// It costs no lease while a majority reaches each server, so nothing else shows it. Safety never rests on it.
class Reachability {
 public:
  // The servers as a Presence lists them.
  [[nodiscard]] static std::string to_bits(const std::vector<NodeId>& servers);

  // `servers` is the roster. Call it for this replica's own list too.
  void note(Instant now, NodeId replica, const std::string& unreached, const std::vector<NodeId>& servers);

  // A server that would lose its majority, or be further from one, if `next` became the region's replicas.
  // It goes by each one's last word, and one that has not spoken lately reaches nobody.
  [[nodiscard]] std::optional<NodeId> cut_off_by(Instant now, const Region& region,
                                                 const std::vector<ReplicaEntry>& next) const;

  // Whether the replica that is joining may be counted in majorities. Call it often. A server that has fallen
  // silent seems to have nothing to lose, as all do when `self` has just started or woken. So a doubt lasts
  // for a while, unless every server would have its majority. One that the newcomer was seen to miss is
  // waited for.
  [[nodiscard]] bool allows_newcomer(Instant now, NodeId self, const Region& region);

  [[nodiscard]] const absl::btree_set<NodeId>& awaited() const { return awaited_; }

  // The newcomer lists them in its Presence, for a leader that has restarted since they fell silent.
  [[nodiscard]] std::string awaited_to_tell() const;
  void note_awaited(const std::string& awaited, const std::vector<NodeId>& servers);

  [[nodiscard]] std::ptrdiff_t count_reaching(Instant now, const std::vector<ReplicaEntry>& replicas,
                                              NodeId server) const;

  // Whether a server that nobody reaches is really silent: `self`, and a majority with it, have been
  // listening for a while.
  [[nodiscard]] bool can_tell_silence(Instant now, NodeId self,
                                      const std::vector<ReplicaEntry>& replicas) const;

  // Only those for which it has lasted. None for a replica that has fallen silent.
  [[nodiscard]] std::vector<NodeId> missed_by(Instant now, NodeId replica) const;

 private:
  struct Report {
    Instant at = kLongAgo;
    std::string unreached;
    Instant unbroken_since;  // Of the reports that led up to this one.
    absl::btree_map<NodeId, Instant> missed_since;
  };

  [[nodiscard]] const Report* recent(Instant now, NodeId replica) const;
  [[nodiscard]] bool reaches(Instant now, NodeId replica, NodeId server) const;

  absl::btree_map<NodeId, Report> reports_;
  Instant doubted_until_ = kLongAgo;
  absl::btree_set<NodeId> awaited_;
  bool tells_awaited_ = false;
};

}  // namespace tidegate::lease
