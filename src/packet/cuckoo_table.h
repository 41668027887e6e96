#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "packet/bucket.h"
#include "packet/table_memory.h"

namespace tidegate {

// Exact keys to groups. A key lives in one of two buckets, so a look-up reads two cache lines whose addresses
// it knows from the start.
//
// Both buckets lie in the same one of 256 shards. To grow or shrink, the table moves one shard at a time into
// a new array, paced by updates, and frees the old array as it goes: it never stalls, nor holds two copies.
template <typename Bucket>
class CuckooTable {
 public:
  using Key = typename Bucket::Key;
  using Places = std::array<Bucket*, 2>;

  // The table must have had an insertion.
  [[nodiscard]] Places places(Key key) const {
    const std::uint64_t hash = Bucket::hash(key);
    const std::size_t shard = hash >> 56U;
    const Array& array = shard < moved_shards_ ? next_ : array_;
    const auto pick = [&](std::uint64_t shard_and_fraction) {
      return array.shard(0) + (shard_and_fraction * array.shard_buckets >> 32U);
    };
    return {pick(shard << 32U | static_cast<std::uint32_t>(hash)), pick(hash >> 24U)};
  }

  // Likewise, and starts reading them.
  [[nodiscard]] Places fetch(Key key) const {
    const Places both = places(key);
    for (const Bucket* bucket : both) __builtin_prefetch(bucket);
    return both;
  }

  [[nodiscard]] GroupId find(Key key, const Places& places) const {
    const GroupId group = group_in(places[0]->match(key) | places[1]->match(key));
    if (homeless_.empty()) [[likely]] {
      return group;
    }
    return group | find_homeless(key);
  }

  [[nodiscard]] bool empty() const { return size_ == 0; }

  // Sizes a table that has had no insertion for this many keys.
  void reserve(std::size_t keys) {
    if (keys == 0 || array_.shard_buckets > 0) return;
    array_ = Array(1 + keys * 100 / (kShards * Bucket::kSlots * (Bucket::kMaxLoadPercent - kSparePercent)));
  }

  void insert(Key key, GroupId group) {
    if (array_.shard_buckets == 0) array_ = Array(1);
    remove(key);
    place(key, group);
    ++size_;
    resize_a_little(/*may_shrink=*/false);
  }

  void erase(Key key) {
    if (size_ == 0) return;
    remove(key);
    resize_a_little(/*may_shrink=*/true);
  }

  // The keys fall into sections of a few thousand at most, which stay the same until the next update.
  [[nodiscard]] std::size_t sections() const { return empty() ? 0 : kShards * sections_per_shard() + 1; }

  template <typename Visit>
  void visit_section(std::size_t section, const Visit& visit) const {
    const std::size_t shard = section / sections_per_shard();
    if (shard == kShards) {
      for (const auto& [key, group] : homeless_) visit(whole(key), group);
      return;
    }
    const Array& array = shard < moved_shards_ ? next_ : array_;
    const std::size_t first = section % sections_per_shard() * kSectionBuckets;
    for (std::size_t i = first; i < std::min<std::size_t>(first + kSectionBuckets, array.shard_buckets);
         ++i) {
      const Bucket& bucket = array.shard(shard)[i];
      for (std::size_t slot = used_slots(bucket); slot-- > 0;) visit(bucket.key(slot), bucket.groups[slot]);
    }
  }

  [[nodiscard]] std::size_t size() const { return size_; }

  [[nodiscard]] std::size_t memory_bytes() const {
    return sizeof(Bucket) *
           (array_.shard_buckets * (kShards - moved_shards_) + next_.shard_buckets * moved_shards_);
  }

 private:
  static constexpr std::size_t kShards = 256;
  // About 14 keys. The last shard then gets 7% fuller before its turn; a faster pace would pack a whole move
  // into the few thousand insertions of one message, and stall packets for tens of milliseconds.
  static constexpr std::size_t kBucketsMovedPerUpdate = (16 + Bucket::kSlots - 1) / Bucket::kSlots;
  static constexpr unsigned kMaxEvictions = 100;
  static constexpr std::size_t kSparePercent = 8;  // Of a reserved table, before it must grow.
  static constexpr std::size_t kSectionBuckets = 256;

  struct Array {
    Array() = default;
    explicit Array(std::size_t buckets)
        : shard_buckets(buckets), memory(kShards * buckets * sizeof(Bucket)) {}
    [[nodiscard]] Bucket* shard(std::size_t index) const {
      return static_cast<Bucket*>(memory.data()) + index * shard_buckets;
    }

    std::uint64_t shard_buckets = 0;
    TableMemory memory;
  };

  using Halves = std::pair<std::uint64_t, std::uint64_t>;
  static Halves halves(Uint128 key) { return {key >> 64U, key}; }
  static Key whole(Halves key) { return static_cast<Key>(Uint128{key.first} << 64U | key.second); }

  [[nodiscard, gnu::noinline]] GroupId find_homeless(Key key) const {
    const auto found = homeless_.find(halves(key));
    return found == homeless_.end() ? kNoGroup : found->second;
  }

  [[nodiscard]] std::size_t sections_per_shard() const {
    return std::max(array_.shard_buckets, next_.shard_buckets) / kSectionBuckets + 1;
  }

  // The slots in use come first.
  static std::size_t used_slots(const Bucket& bucket) {
    unsigned used = 0;
    for (const GroupId group : bucket.groups) used += group != kNoGroup;
    return used;
  }

  void remove(Key key) {
    if (!homeless_.empty()) size_ -= homeless_.erase(halves(key));
    for (Bucket* bucket : places(key)) {
      if (group_in(bucket->match(key)) == kNoGroup) continue;
      std::size_t slot = 0;
      while (bucket->key(slot) != key) ++slot;
      const std::size_t last = used_slots(*bucket) - 1;
      bucket->set_key(slot, bucket->key(last));
      bucket->groups[slot] = bucket->groups[last];
      bucket->groups[last] = kNoGroup;
      --size_;
    }
  }

  // The key must be absent.
  void place(Key key, GroupId group) {
    const Bucket* evicted_from = nullptr;
    for (unsigned evictions = 0; evictions < kMaxEvictions; ++evictions) {
      const auto [first, second] = places(key);
      const std::array<std::size_t, 2> used = {used_slots(*first), used_slots(*second)};
      if (const std::size_t slot = std::min(used[0], used[1]); slot < Bucket::kSlots) {
        Bucket* const emptier = used[0] <= used[1] ? first : second;
        emptier->set_key(slot, key);
        emptier->groups[slot] = group;
        return;
      }
      Bucket* const bucket = first == evicted_from ? second : first;
      const std::size_t slot = (scramble(++eviction_count_) >> 32U) % Bucket::kSlots;
      bucket->set_key(slot, std::exchange(key, bucket->key(slot)));
      std::swap(bucket->groups[slot], group);
      evicted_from = bucket;
    }
    homeless_[halves(key)] = group;
  }

  [[nodiscard]] std::size_t fitting_shard_buckets() const {
    const std::size_t buckets = array_.shard_buckets;
    const std::size_t load_percent = size_ * 100 / (kShards * buckets * Bucket::kSlots);
    // Keys chosen to collide stay homeless rather than make a nearly empty table grow.
    if (load_percent >= (homeless_.empty() ? Bucket::kMaxLoadPercent : 25)) return buckets + buckets / 4 + 2;
    return load_percent < 20 && buckets > 32 ? buckets / 3 : buckets;
  }

  void resize_a_little(bool may_shrink) {
    if (next_.shard_buckets == 0) {
      const std::size_t buckets = fitting_shard_buckets();
      if (buckets == array_.shard_buckets || (buckets < array_.shard_buckets && !may_shrink)) return;
      next_ = Array(buckets);
    }
    move_credit_ += kBucketsMovedPerUpdate;
    for (; move_credit_ >= array_.shard_buckets && moved_shards_ < kShards;
         move_credit_ -= array_.shard_buckets) {
      move_next_shard();
    }
    if (moved_shards_ < kShards) return;
    array_ = std::exchange(next_, {});
    moved_shards_ = 0;
    for (const auto& [key, group] : std::exchange(homeless_, {})) place(whole(key), group);
  }

  void move_next_shard() {
    const Bucket* const shard = array_.shard(moved_shards_++);
    for (const Bucket* bucket = shard; bucket != shard + array_.shard_buckets; ++bucket) {
      for (std::size_t slot = used_slots(*bucket); slot-- > 0;)
        place(bucket->key(slot), bucket->groups[slot]);
    }
    array_.memory.release_before(moved_shards_ * array_.shard_buckets * sizeof(Bucket));
  }

  Array array_;
  Array next_;  // While resizing, it holds the shards below moved_shards_.
  std::size_t moved_shards_ = 0;
  absl::flat_hash_map<Halves, GroupId> homeless_;  // Keys that found no slot. Resizing houses them again.
  std::size_t size_ = 0;
  std::size_t move_credit_ = 0;
  std::uint64_t eviction_count_ = 0;
};

}  // namespace tidegate
