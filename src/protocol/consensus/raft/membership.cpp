#include "consensus/raft/membership.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <string>

#include "absl/strings/str_cat.h"

namespace tidegate::consensus {
namespace {

using Replicas = std::set<NodeIndex>;

Replicas indexes_of(const std::vector<ReplicaEntry>& entries) {
  Replicas replicas;
  for (const ReplicaEntry& entry : entries) replicas.insert(entry.id.index);
  return replicas;
}

std::ptrdiff_t count_healthy(const Replicas& replicas, const Replicas& healthy) {
  return std::ranges::count_if(replicas, [&](NodeIndex replica) { return healthy.contains(replica); });
}

bool has_healthy_majority(const Replicas& replicas, const Replicas& healthy) {
  return 2 * count_healthy(replicas, healthy) > std::ssize(replicas);
}

Replicas with(Replicas replicas, NodeIndex replica) {
  replicas.insert(replica);
  return replicas;
}

Replicas without(Replicas replicas, NodeIndex replica) {
  replicas.erase(replica);
  return replicas;
}

// Each address is the region's, or else that of the list `before`.
wire::MemberList list_after(const wire::MemberList& before, const Region& region, const Replicas& voters,
                            const Replicas& learners) {
  wire::MemberList members;
  members.mutable_voters()->Add(voters.begin(), voters.end());
  members.mutable_learners()->Add(learners.begin(), learners.end());
  std::map<NodeIndex, std::string> addresses;
  for (const wire::ReplicaAddress& replica : before.addresses())
    addresses[replica.index()] = replica.address();
  for (const auto* list : {&region.replicas, &region.next_replicas}) {
    for (const ReplicaEntry& replica : *list) addresses[replica.id.index] = replica.address;
  }
  for (const auto& [replica, address] : addresses) {
    if (!voters.contains(replica) && !learners.contains(replica)) continue;
    wire::ReplicaAddress* added = members.add_addresses();
    added->set_index(replica);
    added->set_address(address);
  }
  return members;
}

}  // namespace

Replicas wanted_voters(const Region& region) {
  return indexes_of(region.next_replicas.empty() ? region.replicas : region.next_replicas);
}

std::optional<wire::MemberList> next_members(const wire::MemberList& members, const Region& region,
                                             const Replicas& healthy, NodeIndex leader) {
  const Replicas wanted = wanted_voters(region);
  if (wanted.empty()) return std::nullopt;
  const Replicas voters(members.voters().begin(), members.voters().end());
  const Replicas learners(members.learners().begin(), members.learners().end());
  const auto member_list = std::bind_front(list_after, std::cref(members), std::cref(region));

  for (const NodeIndex replica : wanted) {
    if (voters.contains(replica)) continue;
    if (!learners.contains(replica)) return member_list(voters, with(learners, replica));
    if (healthy.contains(replica)) return member_list(with(voters, replica), without(learners, replica));
  }
  for (const NodeIndex replica : voters) {
    if (!wanted.contains(replica) && replica != leader &&
        has_healthy_majority(without(voters, replica), healthy)) {
      return member_list(without(voters, replica), with(learners, replica));
    }
  }
  for (const NodeIndex replica : learners) {
    if (!wanted.contains(replica) && region.next_replicas.empty())
      return member_list(voters, without(learners, replica));
  }
  return std::nullopt;
}

absl::Status check_replica_change(const Region& region, const std::vector<NodeId>& next,
                                  const Replicas& healthy) {
  const Replicas present = indexes_of(region.replicas);
  Replicas wanted;
  for (const NodeId id : next) wanted.insert(id.index);
  if (wanted == present) return absl::OkStatus();
  if (wanted.empty()) return absl::InvalidArgumentError("the last replica cannot be removed");
  std::vector<NodeIndex> changed;
  std::ranges::set_symmetric_difference(present, wanted, std::back_inserter(changed));
  if (changed.size() > 1) return absl::InvalidArgumentError("add or remove one replica at a time");
  if (!region.next_replicas.empty() && wanted != wanted_voters(region)) {
    return absl::FailedPreconditionError("another change of replicas is in progress");
  }
  if (has_healthy_majority(wanted, healthy)) return absl::OkStatus();

  // A lone replica has no other way to grow.
  if (present.size() == 1 && has_healthy_majority(present, healthy)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("only ", count_healthy(wanted, healthy), " of the ", wanted.size(),
                   " replicas would be healthy, which is no majority",
                   wanted.size() > present.size() ? "; remove a dead replica first" : ""));
}

}  // namespace tidegate::consensus
