#include "ports/memif/rings.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <cstring>

namespace tidegate::ports::memif {
namespace {

constexpr std::size_t kLine = 64;
constexpr std::size_t kBuffer = FramePool::kBufferBytes;

using Index = std::uint16_t;  // Counts slots, and wraps.

// A thread's own copy of where a ring is.
class Cursor {
 public:
  explicit Cursor(const Ring& ring)
      : header_(*ring.header), slots_(ring.slots()), mask_(ring.size - 1), bell_(ring.bell.get()) {}

  [[nodiscard]] RingHeader& header() const { return header_; }
  [[nodiscard]] std::size_t size() const { return mask_ + 1; }
  [[nodiscard]] std::size_t place(Index index) const { return index & mask_; }
  [[nodiscard]] Slot& operator[](Index index) const { return slots_[place(index)]; }

  // The peer may change a slot at any moment, so what is checked must be a copy.
  [[nodiscard]] Slot read(Index index) const {
    const volatile Slot& slot = (*this)[index];
    return {slot.flags, slot.region, slot.length, slot.offset, 0};
  }

  void prefetch(Index first, std::size_t count) const {
    for (std::size_t i = 0; i < count; i += kLine / sizeof(Slot)) __builtin_prefetch(&(*this)[first + i], 1);
  }

  void wake_reader() const {
    if ((header_.flags.load(std::memory_order_relaxed) & RingHeader::kReaderPolls) == 0)
      eventfd_write(bell_, 1);
  }

 private:
  RingHeader& header_;
  Slot* slots_;
  std::size_t mask_;
  int bell_;
};

class ServerRings final : public Rings {
 public:
  ServerRings(std::shared_ptr<const Connection> connection, std::size_t queue, FramePool& pool,
              std::atomic<std::uint64_t>& overflowed)
      : connection_(std::move(connection)),
        in_(connection_->incoming[queue]),
        out_(connection_->outgoing[queue]),
        pool_(pool),
        overflowed_(overflowed) {
    for (const SharedRegion& region : connection_->regions) regions_.push_back(region.bytes());
  }

  std::size_t receive(std::span<Frame> frames) override {
    const Index head = in_.header().head.load(std::memory_order_acquire);
    const Index filled = head - read_;
    if (filled == 0) return 0;
    std::size_t count = 0;
    if (filled > in_.size()) {
      for (std::size_t i = 0; i < in_.size(); ++i) in_[i].flags = 0;
      overflowed_ += filled;
      read_ = head;
    }
    const std::size_t most = std::min(frames.size(), pool_.left());
    for (Index ahead = read_; read_ != head && count < most; ++count) {
      for (; ahead != head && static_cast<std::int16_t>(ahead - read_) < kAhead; ++ahead) {
        const Slot slot = in_.read(ahead);
        prefetch<false>(buffer_of(slot));
      }
      gather(head, frames[count]);
    }
    in_.header().tail.store(read_, std::memory_order_release);
    return count;
  }

  std::size_t send(std::span<const Frame> frames) override {
    const Index head = out_.header().head.load(std::memory_order_acquire);
    const std::size_t empty = static_cast<Index>(head - written_);
    if (empty > out_.size()) return 0;
    const std::size_t most = std::min(frames.size(), empty);
    out_.prefetch(written_, most);
    const Index first = written_;
    std::size_t count = 0;
    for (std::size_t ahead = 0; count < most; ++count) {
      for (; ahead < std::min(most, count + kAhead); ++ahead) {
        const std::span room = buffer_of(out_.read(first + ahead));
        prefetch<true>(room.first(std::min(room.size(), frames[ahead].size)));
      }
      if (!scatter(head, frames[count])) break;
    }
    if (count == 0) return 0;
    out_.header().tail.store(written_, std::memory_order_release);
    out_.wake_reader();
    pool_.give(frames.first(count));
    return count;
  }

 private:
  // Each line comes from another core, so those of so many frames are asked for before they are copied.
  static constexpr int kAhead = 8;

  template <bool kToWrite>
  static void prefetch(std::span<std::byte> bytes) {
    for (std::size_t i = 0; i < std::min(bytes.size(), kBuffer); i += kLine)
      __builtin_prefetch(&bytes[i], kToWrite);
  }

  // Empty if it lies outside the regions.
  [[nodiscard]] std::span<std::byte> buffer_of(const Slot& slot) const {
    if (slot.region >= regions_.size() ||
        std::size_t{slot.offset} + slot.length > regions_[slot.region].size())
      return {};
    return regions_[slot.region].subspan(slot.offset, slot.length);
  }

  void gather(Index head, Frame& frame) {
    std::byte* const bytes = pool_.take();
    std::size_t size = 0;
    bool is_whole = true;
    for (bool continues = true; continues && read_ != head; ++read_) {
      const Slot slot = in_.read(read_);
      const std::span part = buffer_of(slot);
      is_whole &= !part.empty();
      if (is_whole && size < kBuffer)
        std::memcpy(bytes + size, part.data(), std::min(part.size(), kBuffer - size));
      size += part.size();
      continues = (slot.flags & Slot::kContinues) != 0;
      if (continues) in_[read_].flags = 0;  // DPDK 22.11 never clears it, and would join all later frames.
    }
    frame.bytes = bytes;
    frame.size = is_whole ? size : 0;
  }

  [[nodiscard]] bool scatter(Index head, const Frame& frame) {
    std::span rest(static_cast<const std::byte*>(frame.bytes), frame.size);
    for (Index index = written_; index != head; ++index) {
      const std::span room = buffer_of(out_.read(index));
      if (room.empty()) break;
      const std::size_t part = std::min(room.size(), rest.size());
      std::memcpy(room.data(), rest.data(), part);
      rest = rest.subspan(part);
      if (!rest.empty()) continue;
      for (; written_ != index; ++written_) out_[written_].flags = Slot::kContinues;
      out_[written_].flags = 0;
      out_[written_++].length = part;
      return true;
    }
    return false;
  }

  std::shared_ptr<const Connection> connection_;
  std::vector<std::span<std::byte>> regions_;
  Cursor in_;
  Cursor out_;
  FramePool& pool_;
  std::atomic<std::uint64_t>& overflowed_;
  Index read_ = 0;
  Index written_ = 0;
};

class ClientRings final : public Rings {
 public:
  ClientRings(std::shared_ptr<const Connection> connection, std::size_t queue, FramePool& pool)
      : connection_(std::move(connection)),
        in_(connection_->incoming[queue]),
        out_(connection_->outgoing[queue]),
        pool_(pool),
        region_(queue + 1),
        start_(pool.region().bytes().data()) {}

  ClientRings(const ClientRings&) = delete;
  ClientRings& operator=(const ClientRings&) = delete;
  ~ClientRings() override {
    in_.take_back(in_.lent(), pool_);
    out_.take_back(out_.lent(), pool_);
  }

  std::size_t receive(std::span<Frame> frames) override {
    const Index tail = in_.next + in_.returned();
    in_.prefetch(in_.next, std::min<std::size_t>(frames.size(), static_cast<Index>(tail - in_.next)));
    std::size_t count = 0;
    for (; in_.next != tail && count < frames.size(); ++count) {
      Frame& frame = frames[count];
      Slot slot = in_.read(in_.next);
      frame.bytes = in_.buffers[in_.place(in_.next++)];
      __builtin_prefetch(frame.bytes);
      frame.size = slot.length <= kBuffer ? slot.length : 0;
      // Only a frame that fills a whole buffer may go on, and is then too long.
      while ((slot.flags & Slot::kContinues) != 0 && in_.next != tail) {
        slot = in_.read(in_.next);
        in_.take_back(1, pool_);
        frame.size = frame.size >= kBuffer && slot.length <= kBuffer ? frame.size + slot.length : 0;
      }
    }
    const std::size_t wanted = std::min(in_.size() - in_.lent(), pool_.left());
    if (wanted == 0) return count;
    for (std::size_t i = 0; i < wanted; ++i) lend(in_, pool_.take(), kBuffer);
    in_.header().head.store(in_.head, std::memory_order_release);
    return count;
  }

  std::size_t send(std::span<const Frame> frames) override {
    if (out_.size() - out_.lent() < std::max(frames.size(), out_.size() * 3 / 4))
      out_.take_back(out_.returned(), pool_);
    const std::size_t count = std::min(frames.size(), out_.size() - out_.lent());
    if (count == 0) return 0;
    for (const Frame& frame : frames.first(count))
      lend(out_, static_cast<std::byte*>(frame.bytes), frame.size);
    out_.header().head.store(out_.head, std::memory_order_release);
    out_.wake_reader();
    out_.prefetch(out_.head + kLine / sizeof(Slot), count);  // For the next call.
    return count;
  }

 private:
  // Which buffer a slot has is known from here, and never read back from the ring.
  struct Loans : Cursor {
    explicit Loans(const Ring& ring) : Cursor(ring), buffers(ring.size) {}

    [[nodiscard]] std::size_t lent() const { return static_cast<Index>(head - next); }
    [[nodiscard]] std::size_t returned() const {
      const Index count = header().tail.load(std::memory_order_acquire) - next;
      return count <= lent() ? count : 0;
    }
    void take_back(std::size_t count, FramePool& pool) {
      for (; count > 0; --count) pool.give(buffers[place(next++)]);
    }

    std::vector<std::byte*> buffers;
    Index next = 0;  // The oldest that is lent.
    Index head = 0;
  };

  void lend(Loans& ring, std::byte* buffer, std::size_t length) const {
    ring.buffers[ring.place(ring.head)] = buffer;
    ring[ring.head++] = {0, region_, static_cast<std::uint32_t>(length),
                         static_cast<std::uint32_t>(buffer - start_), 0};
  }

  std::shared_ptr<const Connection> connection_;
  Loans in_;
  Loans out_;
  FramePool& pool_;
  std::uint16_t region_;
  std::byte* start_;
};

}  // namespace

std::unique_ptr<Rings> server_rings(std::shared_ptr<const Connection> connection, std::size_t queue,
                                    FramePool& pool, std::atomic<std::uint64_t>& overflowed) {
  return std::make_unique<ServerRings>(std::move(connection), queue, pool, overflowed);
}

std::unique_ptr<Rings> client_rings(std::shared_ptr<const Connection> connection, std::size_t queue,
                                    FramePool& pool) {
  return std::make_unique<ClientRings>(std::move(connection), queue, pool);
}

}  // namespace tidegate::ports::memif
