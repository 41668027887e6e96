#pragma once

#include <string>
#include <vector>

#include "base/region.h"
#include "consensus/link.h"

namespace tidegate::consensus {

// Tells replicas each other's addresses. They are in the log, but a replica that has missed the arrival of a
// newcomer could not answer it, and so could not get that log from it. Only applied regions are passed on, so
// a process still cannot choose where the answers for a name go.
class AddressBook {
 public:
  explicit AddressBook(Link& link) : link_(link) {}

  // `region` is this replica's, as of the entry `applied`.
  void on_listing(const wire::ReplicaListing& listing, const Region& region, Index applied);
  void tick(Instant now, const Region& region, Index applied);
  [[nodiscard]] Instant next_deadline() const { return send_at_; }

  // Empty if it is unknown.
  [[nodiscard]] std::string address_of(NodeIndex replica, const Region& region) const;

  [[nodiscard]] const std::vector<ReplicaEntry>& introduced() const { return introduced_; }
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  void set_introduced(std::vector<ReplicaEntry> replicas);

  Link& link_;
  Instant send_at_ = kLongAgo;
  Index introduced_at_ = 0;
  std::vector<ReplicaEntry> introduced_;
  std::uint64_t changes_ = 0;
};

}  // namespace tidegate::consensus
