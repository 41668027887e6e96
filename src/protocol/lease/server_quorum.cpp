#include "lease/server_quorum.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace tidegate::lease {

std::vector<std::vector<NodeId>> groups_of(const Region& region, const RegionLimits& limits) {
  std::vector<std::vector<NodeId>> groups(std::max<std::size_t>(1, limits.zones.size()));
  for (const RosterEntry& server : region.servers) {
    const std::size_t group = std::ranges::find(limits.zones, server.zone) - limits.zones.begin();
    if (group < groups.size()) groups[group].push_back(server.id);
  }
  return groups;
}

ServerQuorum::ServerQuorum(const Region& region, Word word) {
  for (const RegionLimits& limits : region.obeyed_limits()) {
    Rule& rule = rules_.emplace_back();
    const std::size_t dead = limits.tolerated_dead;
    for (const std::vector<NodeId>& group : groups_of(region, limits)) {
      for (const NodeId server : group) {
        rule.group_of.resize(std::max<std::size_t>(rule.group_of.size(), server.index + 1), SIZE_MAX);
        rule.group_of[server.index] = rule.groups.size();
      }
      rule.groups.emplace_back(word == Word::kVouch ? dead + 1 : std::max(group.size(), dead + 1) - dead);
    }
  }
}

void ServerQuorum::add(std::uint16_t server, Instant until) {
  until_ = rules_.empty() ? kLongAgo : kNever;
  for (Rule& rule : rules_) {
    if (server < rule.group_of.size() && rule.group_of[server] < rule.groups.size())
      rule.groups[rule.group_of[server]].add(server, until);
    absl::InlinedVector<Instant, 8> ends;
    for (const Tally& group : rule.groups) ends.push_back(group.until());
    std::ranges::sort(ends, std::greater{});
    until_ = std::min(until_, ends[ends.size() / 2]);
  }
}

bool are_enough_to_vouch(const Region& region, const std::function<bool(const RosterEntry&)>& counts) {
  ServerQuorum quorum(region, ServerQuorum::Word::kVouch);
  for (const RosterEntry& server : region.servers) {
    if (counts(server)) quorum.add(server.id.index, kNever);
  }
  return quorum.until() == kNever;
}

}  // namespace tidegate::lease
