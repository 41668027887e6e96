#include "net/datagram_batch.h"

#include <linux/sock_diag.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "net/clock.h"
#include "net/socket.h"

namespace tidegate {
namespace {

// More than UDP carries, and no power of two, so that the buffers' first lines do not compete in the cache.
constexpr std::size_t kLongestBuffer = 65'536 + 192;

template <typename Value>
std::optional<Value> find_control(msghdr message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

std::array<std::uint32_t, SK_MEMINFO_VARS> memory_figures(const Fd& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures;
}

}  // namespace

DatagramBatch::DatagramBatch(std::size_t capacity, std::size_t longest, Headers headers)
    : storage_(std::make_unique_for_overwrite<char[]>(capacity * std::min(longest, kLongestBuffer))),
      rooms_(longest > kLongestBuffer ? std::make_unique_for_overwrite<char[]>(capacity * longest) : nullptr),
      buffers_(capacity),
      headers_(capacity),
      origins_(headers == Headers::kKept ? capacity : 0),
      datagrams_(capacity) {
  const std::size_t size = std::min(longest, kLongestBuffer);
  for (std::size_t i = 0; i < capacity; ++i) {
    buffers_[i][0] = {.iov_base = &storage_[i * size], .iov_len = size};
    if (rooms_) buffers_[i][1] = {.iov_base = &rooms_[i * longest + size], .iov_len = longest - size};
    headers_[i].msg_hdr = {.msg_iov = buffers_[i].data(), .msg_iovlen = rooms_ ? 2U : 1U};
  }
  expect_origins(origins_.size());
}

// A read overwrites the lengths with what it used.
void DatagramBatch::expect_origins(std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) {
    msghdr& header = headers_[i].msg_hdr;
    header.msg_name = origins_[i].sender.data();
    header.msg_namelen = sizeof(sockaddr_in6);
    header.msg_control = origins_[i].control.data();
    header.msg_controllen = origins_[i].control.size();
  }
}

std::span<const std::string_view> DatagramBatch::read(const Fd& socket) {
  expect_origins(std::min(filled_, origins_.size()));
  filled_ = std::max(recvmmsg(socket.get(), headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr), 0);
  for (std::size_t i = 0; i < filled_; ++i) {
    const bool whole = (headers_[i].msg_hdr.msg_flags & MSG_TRUNC) == 0;
    const std::size_t size = whole ? headers_[i].msg_len : 0;
    const auto& [buffer, room] = buffers_[i];
    void* start = buffer.iov_base;
    if (size > buffer.iov_len)
      start = std::memcpy(static_cast<char*>(room.iov_base) - buffer.iov_len, start, buffer.iov_len);
    datagrams_[i] = {static_cast<const char*>(start), size};
  }
  return {datagrams_.data(), filled_};
}

std::uint8_t DatagramBatch::traffic_class(std::size_t index) const {
  const msghdr& message = headers_[index].msg_hdr;
  if (const auto of_ipv4 = find_control<std::uint8_t>(message, SOL_IP, IP_TOS)) return *of_ipv4;
  return static_cast<std::uint8_t>(find_control<int>(message, SOL_IPV6, IPV6_TCLASS).value_or(0));
}

std::optional<Duration> DatagramBatch::arrival_time(std::size_t index) const {
  const auto time = find_control<timespec>(headers_[index].msg_hdr, SOL_SOCKET, SCM_TIMESTAMPNS);
  return time ? std::optional(to_duration(*time)) : std::nullopt;
}

void report_arrival_time(const Fd& socket) { set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1); }

// An IPv6 socket may hear both families. An IPv4 one refuses the second option.
void report_traffic_class(const Fd& socket) {
  set_option(socket, SOL_IP, IP_RECVTOS, 1);
  set_option(socket, SOL_IPV6, IPV6_RECVTCLASS, 1);
}

ReceiveBuffer receive_buffer_of(const Fd& socket) {
  const auto figures = memory_figures(socket);
  return {figures[SK_MEMINFO_RMEM_ALLOC], figures[SK_MEMINFO_RCVBUF]};
}

// The kernel doubles what it is given.
void resize_receive_buffer(const Fd& socket, std::size_t capacity) {
  const int half = static_cast<int>(capacity / 2);
  if (!set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, half)) set_option(socket, SOL_SOCKET, SO_RCVBUF, half);
}

std::uint32_t datagrams_overflowed(const Fd& socket) {
  // The counter that SO_RXQ_OVFL reports, but without a control message on every packet, and up to date even
  // when nothing has arrived since the drops.
  return memory_figures(socket)[SK_MEMINFO_DROPS];
}

}  // namespace tidegate
