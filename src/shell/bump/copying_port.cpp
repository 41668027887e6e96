#include "bump/copying_port.h"

#include <array>
#include <cstring>

namespace tidegate::bump {
namespace {

using ports::Frame;

// Null if there are too few.
rte_mbuf* copy_to_mbufs(const Frame& frame, rte_mempool* pool) {
  rte_mbuf* first = nullptr;
  for (std::span rest(static_cast<const std::byte*>(frame.bytes), frame.size); !rest.empty();) {
    rte_mbuf* const part = rte_pktmbuf_alloc(pool);
    if (part == nullptr) {
      rte_pktmbuf_free(first);
      return nullptr;
    }
    const std::size_t size = std::min<std::size_t>(rest.size(), rte_pktmbuf_tailroom(part));
    part->pkt_len = part->data_len = size;
    std::memcpy(rte_pktmbuf_mtod(part, void*), rest.data(), size);
    rest = rest.subspan(size);
    if (first != nullptr) rte_pktmbuf_chain(first, part);
    if (first == nullptr) first = part;
  }
  return first;
}

}  // namespace

std::size_t CopyingPort::receive(std::size_t queue, std::span<Frame> frames) {
  ports::FramePool& pool = pools_[queue];
  const std::size_t count = port_->receive(queue, frames.first(std::min(frames.size(), pool.left())));
  for (Frame& frame : frames.first(count)) {
    frame.bytes = pool.take();
    const std::size_t size = std::min(frame.size, ports::FramePool::kBufferBytes);
    const void* const whole = rte_pktmbuf_read(static_cast<rte_mbuf*>(frame.handle), 0, size, frame.bytes);
    if (whole != frame.bytes) std::memcpy(frame.bytes, whole, size);
  }
  port_->free(queue, frames.first(count));
  return count;
}

std::size_t CopyingPort::send(std::size_t queue, std::span<const Frame> frames) {
  std::array<Frame, DpdkPort::kLongestBurst> room;
  std::size_t count = 0;
  for (; count < frames.size(); ++count) {
    room[count].handle = copy_to_mbufs(frames[count], mbufs_[queue]);
    if (room[count].handle == nullptr) break;
  }
  const std::span copies = std::span(room).first(count);
  const std::size_t sent = port_->send(queue, copies);
  port_->free(queue, copies.subspan(sent));
  free(queue, frames.first(sent));
  return sent;
}

}  // namespace tidegate::bump
