#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace tidegate::attach {

// A remainder that the kernel's verifier can see to be in bounds, as the compiler may not optimise it away.
template <std::size_t kCount>
[[nodiscard]] std::uint64_t wrapped(std::uint64_t index) {
  static_assert(std::has_single_bit(kCount));
  asm volatile("" : "+r"(index));
  return index % kCount;
}

template <typename Item, std::size_t kCount>
[[nodiscard]] Item& wrapped_at(std::array<Item, kCount>& items, std::uint64_t index) {
  return items[wrapped<kCount>(index)];
}

}  // namespace tidegate::attach
