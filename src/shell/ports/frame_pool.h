#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "ports/port.h"
#include "ports/shared_region.h"

namespace tidegate::ports {

// One thread's buffers, each with room for a jumbo frame. Only the pages that frames have filled take memory.
class alignas(64) FramePool {
 public:
  // An odd number of cache lines, so that the frames' headers fall into all sets of a cache.
  static constexpr std::size_t kBufferBytes = std::size_t{145} * 64;

  // The region holds the most that can be in use at once, and `busy` is how many usually are.
  FramePool(SharedRegion region, std::size_t busy) : region_(std::move(region)) {
    region_.use_huge_pages(busy * kBufferBytes);
    for (std::size_t i = region_.bytes().size() / kBufferBytes; i-- > 0;)
      free_.push_back(&region_.bytes()[i * kBufferBytes]);
    left_ = free_.size();
  }

  [[nodiscard]] std::size_t left() const { return left_; }

  // Requires left(). The last one that was given back is likeliest to be in a cache.
  [[nodiscard]] std::byte* take() { return free_[--left_]; }
  void give(void* buffer) { free_[left_++] = static_cast<std::byte*>(buffer); }
  void give(std::span<const Frame> frames) {
    for (const Frame& frame : frames) give(frame.bytes);
  }

  [[nodiscard]] const SharedRegion& region() const { return region_; }

 private:
  SharedRegion region_;
  std::vector<std::byte*> free_;  // The first `left_`.
  std::size_t left_ = 0;
};

}  // namespace tidegate::ports
