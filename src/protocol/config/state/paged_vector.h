#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <memory>
#include <vector>

namespace tidegate {

// A growing array, as pages of short runs of items. share() copies one pointer a page. A page, or a run, is
// copied only when it is next written, so a copy is cheap to take and safe to read on another thread. What
// was never written takes no memory.
template <typename Value>
class PagedArray {
 public:
  PagedArray() = default;
  PagedArray(PagedArray&&) noexcept = default;
  PagedArray& operator=(PagedArray&&) noexcept = default;
  PagedArray(const PagedArray&) = delete;
  PagedArray& operator=(const PagedArray&) = delete;
  ~PagedArray() = default;

  // Every item lies below this index. It never falls, so equal arrays may differ in it.
  [[nodiscard]] std::size_t extent() const { return pages_.size() * kPageItems; }

  // A default value wherever nothing was set.
  [[nodiscard]] const Value& operator[](std::size_t index) const {
    static const Value nothing{};
    const Run* const run = run_of(index);
    return run != nullptr ? (*run)[index % kRunItems] : nothing;
  }

  void set(std::size_t index, Value item) {
    if (index >= extent()) pages_.resize(index / kPageItems + 1);
    Page& page = pages_[index / kPageItems];
    if (page.own_runs.none()) page.runs = copy_of(page.runs);
    const std::size_t place = index % kPageItems / kRunItems;
    std::shared_ptr<Run>& run = (*page.runs)[place];
    if (!page.own_runs[place]) run = copy_of(run);
    page.own_runs[place] = true;
    (*run)[index % kRunItems] = std::move(item);
  }

  // Calls `visit(index)`, in order, wherever the two differ. It skips what they still share.
  void for_each_difference(const PagedArray& other, const auto& visit) const {
    for (std::size_t page = 0; page < std::max(extent(), other.extent()); page += kPageItems) {
      if (runs_of(page) == other.runs_of(page)) continue;
      for (std::size_t run = page; run < page + kPageItems; run += kRunItems) {
        if (run_of(run) == other.run_of(run)) continue;
        for (std::size_t index = run; index < run + kRunItems; ++index) {
          if ((*this)[index] != other[index]) visit(index);
        }
      }
    }
  }

  [[nodiscard]] PagedArray share() const {
    for (const Page& page : pages_) page.own_runs.reset();
    PagedArray copy;
    copy.pages_ = pages_;
    return copy;
  }

 private:
  static constexpr std::size_t kPageItems = 512;
  static constexpr std::size_t kRunItems = 32;
  using Run = std::array<Value, kRunItems>;
  using Runs = std::array<std::shared_ptr<Run>, kPageItems / kRunItems>;

  struct Page {
    std::shared_ptr<Runs> runs;
    // Those that no other array has. If there is one, no other has `runs` either.
    mutable std::bitset<kPageItems / kRunItems> own_runs;
  };

  template <typename Part>
  [[nodiscard]] static std::shared_ptr<Part> copy_of(const std::shared_ptr<Part>& part) {
    return part ? std::make_shared<Part>(*part) : std::make_shared<Part>();
  }
  [[nodiscard]] const Runs* runs_of(std::size_t index) const {
    return index < extent() ? pages_[index / kPageItems].runs.get() : nullptr;
  }
  [[nodiscard]] const Run* run_of(std::size_t index) const {
    const Runs* const runs = runs_of(index);
    return runs != nullptr ? (*runs)[index % kPageItems / kRunItems].get() : nullptr;
  }

  std::vector<Page> pages_;
};

// Of shared, immutable items.
template <typename Item>
using PagedVector = PagedArray<std::shared_ptr<const Item>>;

}  // namespace tidegate
