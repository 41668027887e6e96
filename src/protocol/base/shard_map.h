#pragma once

#include <cstdint>

#include "base/group.h"

namespace tidegate {

// A shard is a fixed part of all caps. Each has an owner, which has a session with every server.
using ShardId = std::uint32_t;
inline constexpr ShardId kMaxShards = 64;

// Deals the caps among the shards by slot. A cap's gates and ledger outlive the reuse of its slot, so its
// shard must depend on nothing else.
struct ShardMap {
  // This many divide evenly among most numbers of allocators and threads (journal/shards.md). Nodes that
  // disagree on it have no sessions with each other.
  ShardId count = 24;

  [[nodiscard]] ShardId shard_of(CapId cap) const { return group_of(cap) % count; }

  // Numbers one shard's caps without gaps.
  [[nodiscard]] CapId index_in_shard(CapId cap) const {
    return cap_id(group_of(cap) / count, direction_of(cap));
  }
};

// One shard of a map.
struct Shard {
  ShardMap map;
  ShardId id = 0;

  [[nodiscard]] bool has(CapId cap) const {
    return group_of(cap) != kNoGroup && group_of(cap) < kMaxGroups && map.shard_of(cap) == id;
  }
};

}  // namespace tidegate
