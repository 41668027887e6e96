#include "net/datagram_sender.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "net/socket.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchSize = 64;

}  // namespace

void DatagramSender::add(const Endpoint& to, std::string bytes) {
  added_.push_back({to, std::move(bytes)});
  if (added_.size() == kBatchSize) flush();
}

void DatagramSender::flush() {
  std::array<iovec, kBatchSize> parts;
  std::array<mmsghdr, kBatchSize> headers;
  const Fd* socket = &socket_;
  bool fresh = false;  // The spare is new and has sent nothing, so another would do no better.
  for (std::size_t next = 0; next < added_.size();) {
    const std::size_t count = std::min(kBatchSize, added_.size() - next);
    for (std::size_t i = 0; i < count; ++i) {
      Datagram& datagram = added_[next + i];
      parts[i] = {.iov_base = datagram.bytes.data(), .iov_len = datagram.bytes.size()};
      headers[i].msg_hdr = {.msg_name = datagram.to.data(),
                            .msg_namelen = datagram.to.size(),
                            .msg_iov = &parts[i],
                            .msg_iovlen = 1};
    }
    const int sent = sendmmsg(socket->get(), headers.data(), count, 0);
    if (sent < 0 && errno == EAGAIN && !fresh) {
      fresh = socket == &spare_ || !spare_;
      if (fresh) spare_ = open_udp_sender(Endpoint::of_socket(socket_.get()));
      socket = &spare_;
      continue;
    }
    fresh = fresh && sent <= 0;
    if (sent <= 0) ++lost_;
    next += std::max(sent, 1);
  }
  added_.clear();
}

}  // namespace tidegate
