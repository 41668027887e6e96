#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace tidegate {

// A queue with indexing that takes no memory until it is used, and allocates only to grow or to trim(). A
// server keeps tens of thousands of these, and an empty std::deque costs over 500 bytes.
template <typename T, typename Slots = std::vector<T>>
class Ring {
 public:
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::uint32_t size() const { return size_; }

  T& operator[](std::uint32_t index) { return slots_[(head_ + index) & (slots_.size() - 1)]; }
  const T& operator[](std::uint32_t index) const { return slots_[(head_ + index) & (slots_.size() - 1)]; }
  T& front() { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }

  void push_back(const T& value) {
    if (size_ == slots_.size()) move_to(slots_.size() * 2);
    (*this)[size_++] = value;
  }

  void pop_front() {
    ++head_;
    --size_;
  }

  void clear() { size_ = 0; }

  // Gives back most of the memory, if it has become far too much.
  void trim() {
    if (slots_.size() > kSlack * std::max(size_, kFewestSlots)) move_to(std::bit_ceil(2 * size_));
  }

 private:
  static constexpr std::uint32_t kFewestSlots = 4;
  static constexpr std::size_t kSlack = 8;

  void move_to(std::size_t count) {
    Slots next(std::max<std::size_t>({kFewestSlots, Slots().capacity(), count}));
    for (std::uint32_t i = 0; i < size_; ++i) next[i] = (*this)[i];
    slots_.swap(next);
    head_ = 0;
  }

  Slots slots_;  // Empty, or a power of two long.
  std::uint32_t head_ = 0;
  std::uint32_t size_ = 0;
};

}  // namespace tidegate
