#pragma once

#include <algorithm>
#include <cstring>

#include "ports/memif/rings.h"

namespace tidegate::bench {

// One queue of a memif server that trusts its client, and copies only the first bytes of each frame. The rest
// of a frame is whatever its buffer held.
class HeadersOnly final : public ports::Port {
 public:
  HeadersOnly(std::shared_ptr<const ports::memif::Connection> connection, ports::FramePool& pool)
      : connection_(std::move(connection)), pool_(pool) {}

  std::size_t receive(std::size_t queue, std::span<ports::Frame> frames) override {
    return visit(connection_->incoming[queue], frames.size(), [&](std::size_t i, Slot& slot) {
      frames[i].bytes = std::memcpy(pool_.take(), buffer_of(slot), kBytes);
      frames[i].size = slot.length;
    });
  }

  std::size_t send(std::size_t queue, std::span<const ports::Frame> frames) override {
    return visit(connection_->outgoing[queue], frames.size(), [&](std::size_t i, Slot& slot) {
      std::memcpy(buffer_of(slot), frames[i].bytes, kBytes);
      slot.length = frames[i].size;
      pool_.give(frames[i].bytes);
    });
  }

  void free(std::size_t /*queue*/, std::span<const ports::Frame> frames) override { pool_.give(frames); }
  [[nodiscard]] std::size_t longest_frame() const override { return ports::FramePool::kBufferBytes; }
  Link check_link() override { return Link::kUp; }
  [[nodiscard]] std::uint64_t overflowed() const override { return 0; }

 private:
  using Slot = ports::memif::Slot;

  static constexpr std::size_t kBytes = 64;

  [[nodiscard]] std::byte* buffer_of(const Slot& slot) const {
    return &connection_->regions[slot.region].bytes()[slot.offset];
  }

  // Uses the slots that the client has handed over, and hands them back.
  std::size_t visit(const ports::memif::Ring& ring, std::size_t most, const auto& use) const {
    const std::uint16_t tail = ring.header->tail;
    const std::size_t count =
        std::min<std::size_t>(most, static_cast<std::uint16_t>(ring.header->head - tail));
    const auto slot_at = [&](std::size_t i) -> Slot& { return ring.slots()[(tail + i) & (ring.size - 1U)]; };
    for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(buffer_of(slot_at(i)));
    for (std::size_t i = 0; i < count; ++i) use(i, slot_at(i));
    if (count > 0) ring.header->tail.store(tail + count, std::memory_order_release);
    return count;
  }

  std::shared_ptr<const ports::memif::Connection> connection_;
  ports::FramePool& pool_;
};

}  // namespace tidegate::bench
