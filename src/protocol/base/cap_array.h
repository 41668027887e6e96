#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <new>
#include <type_traits>

#include "base/group.h"

namespace tidegate {

// An item for every cap that a region can have. It never moves, so threads can share it, and only the part in
// use is resident. An item starts as zero bytes.
template <typename Item>
class CapArray {
 public:
  CapArray()
      : items_(static_cast<Item*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
    static_assert(std::is_trivially_destructible_v<Item>);
    if (items_ == MAP_FAILED) throw std::bad_alloc();
    madvise(items_, kBytes, MADV_NOHUGEPAGE);
  }
  ~CapArray() { munmap(items_, kBytes); }
  CapArray(const CapArray&) = delete;
  CapArray& operator=(const CapArray&) = delete;

  [[nodiscard]] Item& operator[](CapId cap) const { return items_[cap]; }

  // Makes the items up to `cap` resident, so that a packet core takes no page fault. It is only advice.
  void populate(CapId cap) {
    const std::size_t wanted = (cap + 1) * sizeof(Item);
    if (wanted <= populated_) return;
    if (populated_ == 0) madvise(items_, kBytes, MADV_HUGEPAGE);
    const std::size_t end = (wanted + kStep - 1) / kStep * kStep;
    madvise(reinterpret_cast<std::byte*>(items_) + populated_, end - populated_, MADV_POPULATE_WRITE);
    populated_ = end;
  }

 private:
  static constexpr std::size_t kStep = std::size_t{2} << 20U;  // A huge page.
  static constexpr std::size_t kBytes = (sizeof(Item) * 2 * (kMaxGroups + 1) / kStep + 1) * kStep;

  Item* items_;
  std::size_t populated_ = 0;
};

}  // namespace tidegate
