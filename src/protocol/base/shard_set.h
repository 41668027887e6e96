#pragma once

#include <bit>
#include <bitset>

#include "base/shard_map.h"

namespace tidegate {

using ShardSet = std::bitset<kMaxShards>;  // By ShardId.

// Every shard, however many there are.
inline constexpr ShardSet kEveryShard{~0ULL};

[[nodiscard]] inline ShardSet all_shards_of(ShardMap map) { return kEveryShard >> (kMaxShards - map.count); }
[[nodiscard]] inline bool covers(ShardSet whole, ShardSet part) { return (part & ~whole).none(); }

// Takes time only for the shards that are in the set.
void for_each_shard(ShardSet shards, const auto& visit) {
  for (auto rest = shards.to_ullong(); rest != 0; rest &= rest - 1)
    visit(static_cast<ShardId>(std::countr_zero(rest)));
}

}  // namespace tidegate
