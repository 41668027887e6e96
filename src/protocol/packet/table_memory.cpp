#include "packet/table_memory.h"

#include <sys/mman.h>

#include <cstdlib>
#include <new>

#include "packet/table_arena.h"

namespace tidegate {
namespace {

constexpr std::size_t kCacheLine = 64;
constexpr std::size_t kHugePage = std::size_t{2} << 20U;
constexpr std::size_t kSmallestMapping = std::size_t{256} << 10U;

}  // namespace

TableMemory::TableMemory(std::size_t bytes) : data_(table_arena::try_allocate(bytes)) {
  if (data_ != nullptr) {
    block_.reset(data_);
    released_ = bytes;  // The arena's pages stay.
    return;
  }
  const bool mapped = bytes >= kSmallestMapping;
  const std::size_t alignment = mapped ? kHugePage : kCacheLine;
  std::size_t space = bytes + alignment;
  data_ = mapped ? mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                 : std::calloc(space, 1);
  if (data_ == nullptr || data_ == MAP_FAILED) throw std::bad_alloc();
  block_ = {data_, Free{mapped ? space : 0}};
  std::align(alignment, bytes, data_, space);
  // Only advice: the table works the same where the kernel declines.
  if (mapped) madvise(data_, bytes, MADV_HUGEPAGE);
}

void TableMemory::release_before(std::size_t offset) {
  const std::size_t end = offset / kHugePage * kHugePage;
  if (end <= released_) return;
  madvise(static_cast<std::byte*>(data_) + released_, end - released_, MADV_DONTNEED);
  released_ = end;
}

void TableMemory::Free::operator()(void* block) const {
  if (table_arena::try_free(block)) return;
  if (mapped_bytes == 0) {
    std::free(block);
  } else {
    munmap(block, mapped_bytes);
  }
}

}  // namespace tidegate
