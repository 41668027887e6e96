#pragma once

#include <cstddef>

namespace tidegate {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts to load an object into the cache. Many such loads overlap, so work on a batch waits for memory once
// and not once for each item.
template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T& object) {
  const auto* const bytes = reinterpret_cast<const char*>(&object);
#pragma GCC unroll 32
  for (std::size_t offset = 0; offset < sizeof(T); offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset);
  if constexpr (sizeof(T) > alignof(T)) __builtin_prefetch(bytes + sizeof(T) - 1);
  asm volatile("");  // Otherwise GCC finds that a caller has no effect, and deletes the calls to it.
}

// The same for the start of an array. The processor finds the rest of a long one by itself.
template <typename Array>
[[gnu::always_inline]] inline void prefetch_array(const Array& array) {
  constexpr std::size_t kMostBytes = 40 * kCacheLineBytes;
  const auto* const bytes = reinterpret_cast<const char*>(array.data());
  for (std::size_t offset = 0; offset < array.size() * sizeof array[0] && offset < kMostBytes;
       offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset);
  asm volatile("");
}

}  // namespace tidegate
