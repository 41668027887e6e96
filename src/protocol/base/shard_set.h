#pragma once

#include <bitset>

#include "base/shard_map.h"

namespace tidegate {

using ShardSet = std::bitset<kMaxShards>;  // By ShardId.

// Every shard, however many there are.
inline constexpr ShardSet kEveryShard{~0ULL};

[[nodiscard]] inline ShardSet all_shards_of(ShardMap map) { return kEveryShard >> (kMaxShards - map.count); }
[[nodiscard]] inline bool covers(ShardSet whole, ShardSet part) { return (part & ~whole).none(); }

}  // namespace tidegate
