#include "packet/table_arena.h"

#include <boost/interprocess/managed_external_buffer.hpp>
#include <cstring>
#include <mutex>

#include "base/check.h"

namespace tidegate::table_arena {
namespace {

struct Arena {
  boost::interprocess::managed_external_buffer heap;
  std::atomic<std::uint64_t>& blocks_outside;
  std::mutex mutex;
};

constinit Arena* the_arena = nullptr;  // Never freed.

}  // namespace

void open(std::span<std::byte> arena, std::atomic<std::uint64_t>& blocks_outside) {
  check(the_arena == nullptr, "a process has one arena");
  the_arena = new Arena{{boost::interprocess::create_only, arena.data(), arena.size()}, blocks_outside};
}

void* try_allocate(std::size_t bytes) {
  if (the_arena == nullptr) return nullptr;
  std::unique_lock lock(the_arena->mutex);
  void* const block = the_arena->heap.allocate_aligned(bytes, kAlignment, std::nothrow);
  lock.unlock();
  if (block != nullptr) return std::memset(block, 0, bytes);
  ++the_arena->blocks_outside;
  return nullptr;
}

bool try_free(void* block) {
  if (the_arena == nullptr) return false;
  const std::scoped_lock lock(the_arena->mutex);
  if (!the_arena->heap.belongs_to_segment(block)) {
    --the_arena->blocks_outside;
    return false;
  }
  the_arena->heap.deallocate(block);
  return true;
}

}  // namespace tidegate::table_arena
