#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "packet/bucket.h"
#include "packet/change_log.h"
#include "packet/quiescence.h"
#include "packet/shared_word.h"
#include "packet/stash.h"
#include "packet/table_arena.h"
#include "packet/table_memory.h"

namespace tidegate {

// Exact keys to groups. A key lives in one of two buckets, so a look-up reads two cache lines whose addresses
// it knows from the start.
//
// Both buckets lie in the same one of 256 shards. To grow or shrink, the table moves one shard at a time into
// a new array, paced by updates, and frees the old array as it goes: it never stalls, nor holds two copies.
//
// One thread updates it while others read. A key is written to its new place before it leaves the old one, so
// wherever the writer stops, the table is whole.
template <typename Bucket>
class CuckooTable {
 public:
  using Key = typename Bucket::Key;
  using Places = std::array<Bucket*, 2>;

  // Where the buckets are. A copy is good until the reader's next quiescent point.
  struct Layout {
    struct Extent {
      Bucket* buckets = &no_keys;
      std::uint64_t shard_buckets = 0;
    };

    std::array<Extent, 2> extents;  // While resizing, the second holds the shards below `moved_shards`.
    std::size_t moved_shards = 0;

    [[nodiscard]] Places places(Key key) const { return places(key, std::identity{}); }
    [[nodiscard]] Places places(Key key, const auto& read) const {
      const std::uint64_t hash = Bucket::hash(key);
      const std::size_t shard = hash >> kShardShift;
      const Extent& extent = extents[shard < read(moved_shards) ? 1 : 0];
      const auto pick = [buckets = read(extent.buckets),
                         count = read(extent.shard_buckets)](std::uint64_t shard_and_fraction) {
        return buckets + (shard_and_fraction * count >> 32U);
      };
      return {pick(shard << 32U | static_cast<std::uint32_t>(hash)), pick(hash >> 24U)};
    }

    // Likewise, and starts reading them. GCC drops a call that only prefetches, unless it is inlined first.
    [[nodiscard, gnu::always_inline]] Places fetch(Key key) const {
      const Places both = places(key);
      __builtin_prefetch(both[0]);
      __builtin_prefetch(both[1]);
      return both;
    }
  };

  explicit CuckooTable(Garbage& garbage) : garbage_(garbage), stash_(garbage) {}

  // ---- For any thread.

  [[nodiscard]] const Layout& layout() const { return *observe(visible_); }
  [[nodiscard]] bool empty() const { return observe(size_) == 0; }

  // Fast, but it leaves out the stash, and its answer is rubbish if changes() has the key's shard.
  [[nodiscard]] static GroupId peek(Key key, const Places& places) {
    return group_in(places[0]->match(key) | places[1]->match(key));
  }
  [[nodiscard]] const Stash& stash() const { return stash_; }
  [[nodiscard]] const ChangeLog& changes() const { return changes_; }
  [[nodiscard]] static std::size_t shard_of(Key key) { return Bucket::hash(key) >> kShardShift; }

  [[nodiscard]] GroupId find(Key key) const {
    if (empty()) return kNoGroup;
    return vacated_[shard_of(key)].undisturbed([&] {
      for (const Bucket* bucket : layout().places(key, [](const auto& word) { return observe(word); })) {
        for (std::size_t slot = 0; slot < Bucket::kSlots; ++slot) {
          const GroupId group = observe(bucket->groups[slot]);
          if (bucket->key(slot) == key && group != kNoGroup) return group;
        }
      }
      return stash_.empty() ? kNoGroup : stash_.find(key);
    });
  }

  // ---- For the thread that updates it.

  // Sizes a table that has had no insertion for this many keys.
  void reserve(std::size_t keys) {
    if (keys > 0 && array_ == nullptr) start_with(buckets_for(keys, Bucket::kMaxLoadPercent - kSparePercent));
  }

  // Does some milliseconds of the growing that this many more keys need. False once there is none left.
  bool grow_for(std::size_t more) {
    constexpr std::size_t kBucketsAtOnce = 32'768;
    if (more == 0) return false;
    reserve(more);
    const std::size_t buckets = array_->extent.shard_buckets;
    if (next_ == nullptr) {
      if (buckets_for(size_ + more, Bucket::kMaxLoadPercent - 1) <= buckets) return false;
      next_ = std::make_shared<Array>(buckets_for(size_ + more, Bucket::kMaxLoadPercent - kSparePercent));
    }
    for (std::size_t moved = 0; moved < kBucketsAtOnce && layout_->moved_shards < kShards; moved += buckets)
      move_next_shard();
    if (layout_->moved_shards == kShards) finish_resize();
    return true;
  }

  void insert(Key key, GroupId group) {
    if (array_ == nullptr) start_with(1);
    // One word changes, so these mislead no reader.
    if (const Slot slot = slot_of(key); slot.bucket != nullptr)
      return publish(slot.bucket->groups[slot.index], group);
    if (is_stashed(key)) return stash_.set(key, group);
    changes_.write(shard_of(key), [&] {
      if (!place(*layout_, key, group)) stash_.set(key, group);
    });
    publish(size_, size_ + 1);
    resize_a_little(/*may_shrink=*/false);
  }

  void erase(Key key, bool may_shrink = true) {
    if (size_ == 0) return;
    if (const Slot slot = slot_of(key); slot.bucket != nullptr) {
      changes_.write(shard_of(key), [&] { vacate(slot); });
    } else if (is_stashed(key)) {
      stash_.set(key, kNoGroup);
    } else {
      return;
    }
    publish(size_, size_ - 1);
    resize_a_little(may_shrink);
  }

  // The keys fall into sections of a few thousand at most, which stay the same until the next update.
  [[nodiscard]] std::size_t sections() const { return empty() ? 0 : kShards * sections_per_shard() + 1; }

  template <typename Visit>
  void visit_section(std::size_t section, const Visit& visit) const {
    const std::size_t shard = section / sections_per_shard();
    if (shard == kShards) {
      for (const auto& [key, group] : stash_.entries()) visit(static_cast<Key>(key), group);
      return;
    }
    const auto [buckets, count] = layout_->extents[shard < layout_->moved_shards ? 1 : 0];
    const std::size_t first = section % sections_per_shard() * kSectionBuckets;
    for (std::size_t i = first; i < std::min<std::size_t>(first + kSectionBuckets, count); ++i)
      visit_bucket(buckets[shard * count + i], visit);
  }

  [[nodiscard]] std::size_t size() const { return size_; }

  [[nodiscard]] std::size_t memory_bytes() const {
    const auto& [extents, moved] = *layout_;
    return sizeof(Bucket) * (extents[0].shard_buckets * (kShards - moved) + extents[1].shard_buckets * moved);
  }

 private:
  static constexpr unsigned kShardShift = 56;
  static constexpr std::size_t kShards = ChangeLog::kShards;
  // About 14 keys. The last shard then gets 7% fuller before its turn; a faster pace would pack a whole move
  // into the few thousand insertions of one message, and stall the thread for tens of milliseconds.
  static constexpr std::size_t kBucketsMovedPerUpdate = (16 + Bucket::kSlots - 1) / Bucket::kSlots;
  static constexpr std::size_t kMaxSearchedBuckets = 128;  // For a free slot.
  static constexpr std::size_t kSparePercent = 8;          // Of a reserved table, before it must grow.
  static constexpr std::size_t kSectionBuckets = 256;

  static inline Bucket
      no_keys{};  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables): never written

  struct Slot {
    Bucket* bucket = nullptr;
    std::size_t index = 0;
  };

  struct Array {
    explicit Array(std::size_t buckets)
        : memory(kShards * buckets * sizeof(Bucket)), extent{static_cast<Bucket*>(memory.data()), buckets} {}

    TableMemory memory;
    typename Layout::Extent extent;
  };

  static std::size_t buckets_for(std::size_t keys, std::size_t load_percent) {
    return 1 + keys * 100 / (kShards * Bucket::kSlots * load_percent);
  }

  [[nodiscard]] std::size_t sections_per_shard() const {
    return std::max(layout_->extents[0].shard_buckets, layout_->extents[1].shard_buckets) / kSectionBuckets +
           1;
  }

  template <typename Visit>
  static void visit_bucket(const Bucket& bucket, const Visit& visit) {
    for (std::size_t slot = 0; slot < Bucket::kSlots; ++slot) {
      if (bucket.groups[slot] != kNoGroup) visit(bucket.key(slot), bucket.groups[slot]);
    }
  }

  [[nodiscard]] bool is_stashed(Key key) const { return !stash_.empty() && stash_.find(key) != kNoGroup; }

  [[nodiscard]] Slot slot_of(Key key) const {
    for (Bucket* bucket : layout_->places(key)) {
      if (group_in(bucket->match(key)) == kNoGroup) continue;
      for (std::size_t slot = 0;; ++slot) {
        if (bucket->groups[slot] != kNoGroup && bucket->key(slot) == key) return {bucket, slot};
      }
    }
    return {};
  }

  // Sums `weights` over the free slots, four slots at a time.
  static std::uint32_t sum_free(const Bucket& bucket, const std::array<std::uint32_t, 8>& weights) {
    WordVector sum{};
    for (std::size_t first = 0; first < Bucket::kSlots; first += 4) {
      sum += (load_lanes(&bucket.groups[first]) == kNoGroup) &
             (WordVector{0, 1, 2, 3} < static_cast<std::uint32_t>(Bucket::kSlots)) &
             load_lanes(&weights[first]);
    }
    return sum[0] + sum[1] + sum[2] + sum[3];
  }

  static std::size_t free_slots(const Bucket& bucket) { return sum_free(bucket, {1, 1, 1, 1, 1, 1, 1, 1}); }

  // The bucket must have a free slot. The group goes last, and makes it visible.
  static void add_to(Bucket& bucket, Key key, GroupId group) {
    const auto slot =
        static_cast<std::size_t>(std::countr_zero(sum_free(bucket, {1, 2, 4, 8, 16, 32, 64, 128})));
    bucket.set_key(slot, key);
    publish(bucket.groups[slot], group);
  }

  // The first count warns a reader that has passed the key's new place. The second warns one that has read
  // the group, and might go on to read the slot's next key.
  void vacate(Slot slot) {
    ChangeCount& count = vacated_[shard_of(slot.bucket->key(slot.index))];
    count.raise();
    publish(slot.bucket->groups[slot.index], kNoGroup);
    count.raise();
  }

  // The key must be in neither of its buckets.
  [[nodiscard]] bool place(const Layout& layout, Key key, GroupId group) {
    const Places places = layout.places(key);
    const std::array<std::size_t, 2> free = {free_slots(*places[0]), free_slots(*places[1])};
    Bucket* const bucket =
        free[0] + free[1] > 0 ? places[free[0] >= free[1] ? 0 : 1] : make_room(layout, places);
    if (bucket != nullptr) add_to(*bucket, key, group);
    return bucket != nullptr;
  }

  // Finds the shortest chain of keys that can each go to their other bucket, and moves them, the last first.
  // Returns the one of `full` that then has room, or null.
  [[gnu::noinline]] Bucket* make_room(const Layout& layout, const Places& full) {
    struct Step {
      Bucket* bucket;
      const Step* from;  // Whose key in slot `index` could come here.
      std::size_t index;
    };
    std::array<Step, kMaxSearchedBuckets> steps;
    std::size_t count = 0;
    for (Bucket* bucket : full) steps[count++] = {bucket, nullptr, 0};
    for (std::size_t next = 0; next < count; ++next) {
      const Step* step = &steps[next];
      if (free_slots(*step->bucket) > 0) {
        for (; step->from != nullptr; step = step->from) {
          Bucket& from = *step->from->bucket;
          add_to(*step->bucket, from.key(step->index), from.groups[step->index]);
          vacate({&from, step->index});
        }
        return step->bucket;
      }
      for (std::size_t slot = 0; slot < Bucket::kSlots && count < steps.size(); ++slot) {
        const Places both = layout.fetch(step->bucket->key(slot));
        steps[count++] = {both[both[0] == step->bucket ? 1 : 0], step, slot};
      }
    }
    return nullptr;
  }

  void start_with(std::size_t shard_buckets) {
    array_ = std::make_shared<Array>(shard_buckets);
    show({.extents = {array_->extent}});
  }

  void show(const Layout& layout) {
    auto next = table_arena::make<Layout>(layout);
    publish(visible_, next.get());
    garbage_.emplace_back([old = std::exchange(layout_, std::move(next))] {});
  }

  [[nodiscard]] std::size_t fitting_shard_buckets() const {
    const std::size_t buckets = array_->extent.shard_buckets;
    const std::size_t load_percent = size_ * 100 / (kShards * buckets * Bucket::kSlots);
    // Keys chosen to collide stay in the stash rather than make a nearly empty table grow.
    if (load_percent >= (stash_.empty() ? Bucket::kMaxLoadPercent : 25)) return buckets + buckets / 4 + 2;
    return load_percent < 20 && buckets > 32 ? buckets / 3 : buckets;
  }

  void resize_a_little(bool may_shrink) {
    const std::size_t buckets = array_->extent.shard_buckets;
    if (next_ == nullptr) {
      const std::size_t fitting = fitting_shard_buckets();
      if (fitting == buckets || (fitting < buckets && !may_shrink)) return;
      next_ = std::make_shared<Array>(fitting);
    }
    move_credit_ += kBucketsMovedPerUpdate;
    for (; move_credit_ >= buckets && layout_->moved_shards < kShards; move_credit_ -= buckets)
      move_next_shard();
    if (layout_->moved_shards == kShards) finish_resize();
  }

  void finish_resize() {
    show({.extents = {next_->extent}});
    garbage_.emplace_back([old = std::exchange(array_, std::exchange(next_, nullptr))] {});
    for (const auto& entry : stash_.entries()) {
      const auto key = static_cast<Key>(entry.first);
      changes_.write(shard_of(key), [&] {
        if (!place(*layout_, key, entry.second)) return;
        vacated_[shard_of(key)].raise();
        stash_.set(key, kNoGroup);
      });
    }
  }

  // The old shard stays as it is, for readers that still have the old layout.
  void move_next_shard() {
    const Layout next{{array_->extent, next_->extent}, layout_->moved_shards + 1};
    const std::size_t end = next.moved_shards * array_->extent.shard_buckets;
    for (std::size_t i = end - array_->extent.shard_buckets; i < end; ++i) {
      visit_bucket(array_->extent.buckets[i], [&](Key key, GroupId group) {
        if (!place(next, key, group)) stash_.set(key, group);
      });
    }
    // A reader of the new layout must know of the keys that went to the stash.
    changes_.write(layout_->moved_shards, [&] { show(next); });
    garbage_.emplace_back([array = array_, end] { array->memory.release_before(end * sizeof(Bucket)); });
  }

  Garbage& garbage_;
  std::shared_ptr<const Layout> layout_ = table_arena::make<Layout>();
  const Layout* visible_ = layout_.get();
  Stash stash_;  // Resizing houses its keys again.
  alignas(64) std::size_t size_ = 0;
  ChangeLog changes_;  // In the same cache line, as each pass reads both.
  alignas(64) std::shared_ptr<Array> array_;
  std::shared_ptr<Array> next_;  // While resizing.
  std::size_t move_credit_ = 0;
  alignas(64) std::array<ChangeCount, kShards> vacated_;
};

}  // namespace tidegate
