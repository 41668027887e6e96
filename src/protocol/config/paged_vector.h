#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

namespace tidegate {

// A growing array of shared, immutable items. share() copies one pointer a page, and a page is copied only
// when it is next written, so a copy is cheap to take and safe to read on another thread.
template <typename Item>
class PagedVector {
 public:
  using Pointer = std::shared_ptr<const Item>;

  PagedVector() = default;
  PagedVector(PagedVector&&) noexcept = default;
  PagedVector& operator=(PagedVector&&) noexcept = default;
  PagedVector(const PagedVector&) = delete;
  PagedVector& operator=(const PagedVector&) = delete;
  ~PagedVector() = default;

  // Every item lies below this index.
  [[nodiscard]] std::size_t extent() const { return pages_.size() * kPageItems; }

  // Null wherever nothing was set.
  [[nodiscard]] const Pointer& operator[](std::size_t index) const {
    static const Pointer nothing;
    return index < extent() ? (*pages_[index / kPageItems].items)[index % kPageItems] : nothing;
  }

  void set(std::size_t index, Pointer item) {
    while (index >= extent()) pages_.push_back({std::make_shared<Items>()});
    Page& page = pages_[index / kPageItems];
    if (page.shared) page = {std::make_shared<Items>(*page.items)};
    (*page.items)[index % kPageItems] = std::move(item);
  }

  [[nodiscard]] PagedVector share() const {
    for (const Page& page : pages_) page.shared = true;
    PagedVector copy;
    copy.pages_ = pages_;
    return copy;
  }

 private:
  static constexpr std::size_t kPageItems = 128;
  using Items = std::array<Pointer, kPageItems>;

  struct Page {
    std::shared_ptr<Items> items;
    mutable bool shared = false;
  };

  std::vector<Page> pages_;
};

}  // namespace tidegate
