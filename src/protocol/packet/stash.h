#pragma once

#include <absl/hash/hash.h>

#include <bit>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "packet/bucket.h"
#include "packet/quiescence.h"
#include "packet/shared_word.h"
#include "packet/table_arena.h"

namespace tidegate {

// The keys for which a cuckoo table found no slot. There are few, unless they were chosen to collide, which
// this table's hash withstands. A slot's key is written once, so readers on other threads need no check.
class Stash {
 public:
  explicit Stash(Garbage& garbage) : garbage_(garbage) {}

  [[nodiscard]] bool empty() const { return observe(size_) == 0; }

  [[nodiscard, gnu::cold]] GroupId find(Uint128 key) const {
    const Slot* const slot = empty() ? nullptr : look_for(*observe(visible_), key).first;
    return slot == nullptr ? kNoGroup : observe(slot->group);
  }

  // kNoGroup removes the key.
  void set(Uint128 key, GroupId group) {
    if (slots_ == nullptr || 2 * used_ >= slots_->all.size()) rebuild();
    const GroupId before = set_in(*slots_, key, group);
    publish(size_, size_ + (group != kNoGroup ? 1 : 0) - (before != kNoGroup ? 1 : 0));
  }

  [[nodiscard]] std::vector<std::pair<Uint128, GroupId>> entries() const {
    std::vector<std::pair<Uint128, GroupId>> entries;
    for (std::size_t i = 0; slots_ != nullptr && i < slots_->all.size(); ++i) {
      if (const Slot& slot = slots_->all[i]; slot.group != kNoGroup)
        entries.emplace_back(slot.key(), slot.group);
    }
    return entries;
  }

 private:
  struct Slot {
    std::uint64_t high = 0;
    std::uint64_t low = 0;
    GroupId group = kNoGroup;
    bool used = false;

    [[nodiscard]] Uint128 key() const { return Uint128{observe(high)} << 64U | observe(low); }
  };
  struct Slots {
    explicit Slots(std::size_t count) : all(count), mask(count - 1) {}

    table_arena::Vector<Slot> all;  // A power of two, and at most half used.
    const Slot* first = all.data();
    std::size_t mask;
    std::uint64_t secret =
        absl::HashOf(first);  // Differs in each process, so nobody can choose keys that collide.
  };

  // The key's slot or null, and the index at which the search ended.
  static std::pair<const Slot*, std::size_t> look_for(const Slots& slots, Uint128 key) {
    const Slot* const first = observe(slots.first);
    const std::size_t mask = observe(slots.mask);
    const std::uint64_t high = scramble(static_cast<std::uint64_t>(key >> 64U) ^ observe(slots.secret));
    std::size_t at = scramble(scramble(high ^ static_cast<std::uint64_t>(key)) + high) >> 32U & mask;
    for (unsigned rounds = 0; observe(first[at].used) && may_go_on(rounds, 8);
         ++rounds, at = (at + 1) & mask) {
      if (first[at].key() == key) return {&first[at], at};
    }
    return {nullptr, at};
  }

  // Returns the group that it had.
  GroupId set_in(Slots& slots, Uint128 key, GroupId group) {
    Slot& slot = slots.all[look_for(slots, key).second];
    if (!slot.used) {
      publish(slot.high, key >> 64U);
      publish(slot.low, key);
      publish(slot.used, true);
      ++used_;
    }
    const GroupId before = slot.group;
    publish(slot.group, group);
    return before;
  }

  void rebuild() {
    auto next = table_arena::make<Slots>(std::bit_ceil(4 * size_ + 8));
    used_ = 0;
    for (const auto& [key, group] : entries()) set_in(*next, key, group);
    publish(visible_, next.get());
    garbage_.emplace_back([old = std::exchange(slots_, std::move(next))] {});
  }

  Garbage& garbage_;
  std::shared_ptr<Slots> slots_;
  const Slots* visible_ = nullptr;
  std::size_t size_ = 0;
  std::size_t used_ = 0;  // Removed keys included.
};

}  // namespace tidegate
