#include "admin/allocator_list.h"

#include <algorithm>

namespace tidegate::admin {

Json describe_allocators(const Region& region, const std::vector<consensus::MemberStatus>& members,
                         const std::vector<ReplicaEntry>& introduced) {
  const bool changing = !region.next_replicas.empty();
  std::vector<ReplicaEntry> entries = region.replicas;
  for (const ReplicaEntry& entry : region.next_replicas) {
    if (std::ranges::count(entries, entry) == 0) entries.push_back(entry);
  }
  // One whose addition was called off may have a vote until that change ends, and must not be switched off.
  for (const consensus::MemberStatus& member : members) {
    if (!changing || std::ranges::count(entries, member.id, &ReplicaEntry::id) > 0) continue;
    const auto known = std::ranges::find(introduced, member.id, &ReplicaEntry::id);
    entries.push_back(known == introduced.end() ? ReplicaEntry{member.id} : *known);
  }

  Json allocators = Json::array();
  for (const ReplicaEntry& entry : entries) {
    const bool leaving = changing && std::ranges::count(region.next_replicas, entry) == 0;
    const bool active = std::ranges::count(region.replicas, entry) > 0;
    const auto member = std::ranges::find(members, entry.id, &consensus::MemberStatus::id);
    allocators.push_back({{"id", to_string(entry.id)},
                          {"address", entry.address},
                          {"state", leaving ? "leaving" : (active ? "active" : "joining")},
                          {"healthy", member != members.end() && member->healthy}});
    if (region.replica_zones.contains(entry.id))
      allocators.back()["zone"] = region.replica_zones.at(entry.id);
  }
  return allocators;
}

}  // namespace tidegate::admin
