#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <span>
#include <vector>

// The memory that look-ups in address tables read. It is ordinary memory, unless the process has an *arena*:
// a block that the kernel can read too.
namespace tidegate::table_arena {

// Call it once, before any table is made. Both arguments must outlive all tables. `blocks_outside` counts the
// blocks for which the arena had no room. It rises before such a block is used.
void open(std::span<std::byte> arena, std::atomic<std::uint64_t>& blocks_outside);

// A zeroed block, aligned to a cache line. Null if there is no arena or it is full: the caller then takes
// ordinary memory. Any thread may call it.
[[nodiscard]] void* try_allocate(std::size_t bytes);

// Call it for each block, wherever it came from. Returns false for ordinary memory, which the caller frees.
[[nodiscard]] bool try_free(void* block);

inline constexpr std::size_t kAlignment = 64;

template <typename Item>
struct Allocator {
  using value_type = Item;  // NOLINT(readability-identifier-naming): named by the standard.

  Allocator() = default;
  template <typename Other>
  Allocator(const Allocator<Other>&) {}

  [[nodiscard]] Item* allocate(std::size_t count) {
    void* const block = try_allocate(count * sizeof(Item));
    return static_cast<Item*>(
        block != nullptr ? block : operator new(count * sizeof(Item), std::align_val_t{kAlignment}));
  }
  void deallocate(Item* block, std::size_t) {
    if (!try_free(static_cast<void*>(block)))
      operator delete(static_cast<void*>(block), std::align_val_t{kAlignment});
  }

  bool operator==(const Allocator&) const = default;
};

template <typename Item>
using Vector = std::vector<Item, Allocator<Item>>;

template <typename Item>
[[nodiscard]] std::shared_ptr<Item> make(const auto&... arguments) {
  return std::allocate_shared<Item>(Allocator<Item>{}, arguments...);
}

}  // namespace tidegate::table_arena
