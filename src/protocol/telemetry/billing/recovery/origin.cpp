#include "telemetry/billing/recovery/origin.h"

#include <algorithm>

namespace tidegate::telemetry {

Origin::Origin(NodeId self, Database& database) : self_(self), database_(database) {
  database_.define(
      "CREATE TABLE IF NOT EXISTS origin (replica TEXT PRIMARY KEY, booked_until INTEGER, has_left INTEGER)");
  for (Rows rows = database_.query("SELECT * FROM origin"); rows.next();) {
    stored_.replicas.insert(rows.bytes(0));
    stored_.booked_until = rows.integer(1);
    stored_.has_left = rows.integer(2) != 0;
  }
  database_.define("CREATE TABLE IF NOT EXISTS origin_peers (address TEXT PRIMARY KEY)");
  for (Rows rows = database_.query("SELECT * FROM origin_peers"); rows.next();)
    stored_peers_.insert(rows.bytes(0));
  present_ = stored_;
  in_doubt_ = !stored_.replicas.empty();  // An earlier release left nothing to go by.
}

void Origin::set_region(const Region& region, consensus::RegionId id) {
  if (region.replicas.empty()) return;
  replicas_.clear();
  for (const ReplicaEntry& replica : region.replicas) replicas_.insert(replica.address);
  peers_.clear();
  for (const RosterEntry& server : region.servers) {
    if (server.id != self_) peers_.insert(server.address);
  }
  const auto own = std::ranges::find(region.servers, self_, &RosterEntry::id);
  if (own != region.servers.end() && own->state != ServerState::kLeaving) present_.has_left = false;

  const bool may_be_created_anew = id != consensus::kEarlyRegion && !stored_.has_left;
  if (may_be_created_anew || !is_among_strangers()) in_doubt_ = false;
}

bool Origin::is_among_strangers() const {
  const std::ptrdiff_t known =
      std::ranges::count_if(peers_, [this](const std::string& one) { return stored_peers_.contains(one); });
  if (!stored_.has_left && 2 * known > std::ssize(peers_)) return false;
  return std::ranges::none_of(replicas_,
                              [this](const std::string& one) { return stored_.replicas.contains(one); });
}

bool Origin::is_belied_by(NodeId replica, Second booked_until) {
  if (booked_until >= std::max<Second>(stored_.booked_until, 1)) in_doubt_ = false;
  if (!in_doubt_ || replicas_.empty()) return false;
  strangers_.insert(replica);
  if (strangers_.size() <= replicas_.size() / 2) return false;
  in_doubt_ = false;
  present_ = {};
  return true;
}

void Origin::note_booked(Second until, bool is_all) {
  if (in_doubt_ || replicas_.empty()) return;
  store_peers();
  present_.replicas.insert(replicas_.begin(), replicas_.end());
  present_.booked_until = std::max(present_.booked_until, until);
  present_.has_left = present_.has_left || is_all;
  if (present_ == stored_) return;
  auto transaction = database_.begin();
  database_.run("DELETE FROM origin");
  for (const std::string& replica : present_.replicas)
    database_.run("INSERT INTO origin VALUES (?, ?, ?)", replica, present_.booked_until, present_.has_left);
  transaction.commit();
  stored_ = present_;
}

void Origin::store_peers() {
  if (peers_ == stored_peers_) return;
  auto transaction = database_.begin();
  database_.run("DELETE FROM origin_peers");
  for (const std::string& peer : peers_) database_.run("INSERT INTO origin_peers VALUES (?)", peer);
  transaction.commit();
  stored_peers_ = peers_;
}

}  // namespace tidegate::telemetry
