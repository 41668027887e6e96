#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

namespace tidegate {

// A growing array. share() copies one pointer a page, and a page is copied only when it is next written, so a
// copy is cheap to take and safe to read on another thread. Pages that were never written take no memory.
template <typename Value>
class PagedArray {
 public:
  PagedArray() = default;
  PagedArray(PagedArray&&) noexcept = default;
  PagedArray& operator=(PagedArray&&) noexcept = default;
  PagedArray(const PagedArray&) = delete;
  PagedArray& operator=(const PagedArray&) = delete;
  ~PagedArray() = default;

  // Every item lies below this index.
  [[nodiscard]] std::size_t extent() const { return pages_.size() * kPageItems; }

  // A default value wherever nothing was set.
  [[nodiscard]] const Value& operator[](std::size_t index) const {
    static const Value nothing{};
    const Items* const items = index < extent() ? pages_[index / kPageItems].items.get() : nullptr;
    return items != nullptr ? (*items)[index % kPageItems] : nothing;
  }

  void set(std::size_t index, Value item) {
    if (index >= extent()) pages_.resize(index / kPageItems + 1);
    Page& page = pages_[index / kPageItems];
    if (!page.items) page = {std::make_shared<Items>()};
    if (page.shared) page = {std::make_shared<Items>(*page.items)};
    (*page.items)[index % kPageItems] = std::move(item);
  }

  [[nodiscard]] PagedArray share() const {
    for (const Page& page : pages_) page.shared = true;
    PagedArray copy;
    copy.pages_ = pages_;
    return copy;
  }

 private:
  static constexpr std::size_t kPageItems = 512;
  using Items = std::array<Value, kPageItems>;

  struct Page {
    std::shared_ptr<Items> items;
    mutable bool shared = false;
  };

  std::vector<Page> pages_;
};

// Of shared, immutable items.
template <typename Item>
using PagedVector = PagedArray<std::shared_ptr<const Item>>;

}  // namespace tidegate
