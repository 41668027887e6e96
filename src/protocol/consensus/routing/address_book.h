#pragma once

#include <string>
#include <vector>

#include "base/region.h"
#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Tells replicas each other's addresses. They are in the log, but a replica that has missed the arrival of a
// newcomer could not answer it, and so could not get that log from it. Only applied regions are passed on, so
// a process still cannot choose where the answers for a name go.
//
// A newcomer whose addition is called off leaves the region at once, and the member list only later. Till
// then it may be needed, so its address is taken from that list.
class AddressBook {
 public:
  AddressBook(const Log& log, Messenger& messenger) : log_(log), messenger_(messenger) {}

  // `region` is this replica's, as of the entry `applied`.
  void on_listing(const wire::ReplicaListing& listing, const Region& region, Index applied);
  void tick(Instant now, const Region& region, Index applied);
  [[nodiscard]] Instant next_deadline() const { return send_at_; }

  // Empty if it is unknown.
  [[nodiscard]] std::string address_of(NodeIndex replica, const Region& region) const;

  [[nodiscard]] const std::vector<ReplicaEntry>& introduced() const { return introduced_; }
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  [[nodiscard]] std::vector<ReplicaEntry> forgotten_members(const Region& region) const;
  void introduce();

  const Log& log_;
  Messenger& messenger_;
  Instant send_at_ = kLongAgo;
  Index introduced_at_ = 0;
  std::vector<ReplicaEntry> listed_;  // By a replica that has applied more.
  std::vector<ReplicaEntry> forgotten_;
  std::vector<ReplicaEntry> introduced_;  // Both.
  std::uint64_t changes_ = 0;
};

}  // namespace tidegate::consensus
