#pragma once

#include <cstddef>
#include <memory>

namespace tidegate {

// Zeroed memory for a table that is read at random, aligned to cache lines. A large one asks for huge pages,
// without which nearly every look-up would miss the TLB, and becomes resident only as it is written.
// If the process has a table arena, the memory comes from there instead.
class TableMemory {
 public:
  TableMemory() = default;
  explicit TableMemory(std::size_t bytes);

  [[nodiscard]] void* data() const { return data_; }

  // Returns pages that lie wholly before `offset` to the system. They must not be used again.
  void release_before(std::size_t offset);

 private:
  struct Free {
    std::size_t mapped_bytes;  // Zero if the block came from the heap.
    void operator()(void* block) const;
  };

  std::unique_ptr<void, Free> block_{nullptr, Free{0}};
  void* data_ = nullptr;
  std::size_t released_ = 0;
};

}  // namespace tidegate
