#include "net/datagram_batch.h"

#include <linux/sock_diag.h>

#include <algorithm>
#include <array>

namespace tidegate {

DatagramBatch::DatagramBatch(std::size_t capacity, std::size_t longest)
    : storage_(std::make_unique_for_overwrite<char[]>(capacity * longest)),
      buffers_(capacity),
      headers_(capacity),
      datagrams_(capacity) {
  for (std::size_t i = 0; i < capacity; ++i) {
    buffers_[i] = {.iov_base = &storage_[i * longest], .iov_len = longest};
    headers_[i].msg_hdr = {.msg_iov = &buffers_[i], .msg_iovlen = 1};
  }
}

std::span<const std::string_view> DatagramBatch::read(const Fd& socket) {
  filled_ = std::max(recvmmsg(socket.get(), headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr), 0);
  for (std::size_t i = 0; i < filled_; ++i) {
    const bool whole = (headers_[i].msg_hdr.msg_flags & MSG_TRUNC) == 0;
    datagrams_[i] = {static_cast<const char*>(buffers_[i].iov_base), whole ? headers_[i].msg_len : 0};
  }
  return {datagrams_.data(), filled_};
}

std::uint32_t datagrams_overflowed(const Fd& socket) {
  // The counter that SO_RXQ_OVFL reports, but without a control message on every packet, and up to date even
  // when nothing has arrived since the drops.
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[SK_MEMINFO_DROPS];
}

}  // namespace tidegate
