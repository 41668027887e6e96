#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "config/state/paged_vector.h"

namespace tidegate {

// The newest `Capacity` items ever appended, at positions from oldest() up to `count`.
template <typename Item, std::size_t Capacity>
struct SharedRing {
  PagedVector<Item> items;
  std::size_t count = 0;

  [[nodiscard]] std::size_t oldest() const { return count > Capacity ? count - Capacity : 0; }
  [[nodiscard]] const std::shared_ptr<const Item>& operator[](std::size_t position) const {
    return items[position % Capacity];
  }
  void append(Item item) { items.set(count++ % Capacity, std::make_shared<const Item>(std::move(item))); }

  // As PagedVector::share().
  [[nodiscard]] SharedRing share() const { return {items.share(), count}; }
};

}  // namespace tidegate
