#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// Buffers for reading many datagrams with one system call.
class DatagramBatch {
 public:
  enum class Headers : std::uint8_t { kIgnored, kKept };

  DatagramBatch(std::size_t capacity, std::size_t longest, Headers headers = Headers::kIgnored);

  // Returns what was waiting, valid until the next call. A datagram that was too long comes back empty.
  [[nodiscard]] std::span<const std::string_view> read(const Fd& socket);

  // Whether the last read may have left something in the socket.
  [[nodiscard]] bool was_full() const { return filled_ == headers_.size(); }

  // A datagram of the last read, to change in place.
  [[nodiscard]] std::span<std::byte> writable(std::size_t index) {
    return {reinterpret_cast<std::byte*>(const_cast<char*>(datagrams_[index].data())),
            datagrams_[index].size()};
  }

  // These need Headers::kKept. The traffic class is DSCP and ECN, and is zero without report_traffic_class().
  [[nodiscard]] const Endpoint& sender(std::size_t index) const { return origins_[index].sender; }
  [[nodiscard]] std::uint8_t traffic_class(std::size_t index) const;

  // What the wall clock read as the datagram came. None without report_arrival_time().
  [[nodiscard]] std::optional<Duration> arrival_time(std::size_t index) const;

 private:
  struct Origin {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> control{};
    Endpoint sender;
  };

  void expect_origins(std::size_t count);

  // Uninitialised, so only the pages that datagrams reach take memory. Those may be huge, so the buffers lie
  // close together, and what BIG TCP brings beyond them runs over into rooms that are otherwise untouched.
  std::unique_ptr<char[]> storage_;
  std::unique_ptr<char[]> rooms_;
  std::vector<std::array<iovec, 2>> buffers_;
  std::vector<mmsghdr> headers_;
  std::vector<Origin> origins_;  // Empty if headers are ignored.
  std::vector<std::string_view> datagrams_;
  std::size_t filled_ = 0;
};

// Has the kernel give the traffic class of each datagram at `socket`.
void report_traffic_class(const Fd& socket);

// Likewise its time of arrival.
void report_arrival_time(const Fd& socket);

// In bytes as the kernel counts them, which include its own records of the datagrams.
struct ReceiveBuffer {
  std::size_t used = 0;
  std::size_t capacity = 0;
};
[[nodiscard]] ReceiveBuffer receive_buffer_of(const Fd& socket);
void resize_receive_buffer(const Fd& socket, std::size_t capacity);

// How many datagrams the kernel has dropped at `socket`, for lack of room or a wrong checksum. Wraps at 2^32.
[[nodiscard]] std::uint32_t datagrams_overflowed(const Fd& socket);

}  // namespace tidegate
