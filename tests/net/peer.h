#pragma once

#include <gtest/gtest.h>

#include <string>
#include <string_view>

#include "net/socket.h"

// Raw bytes for a port that the test has opened.
namespace tidegate {

inline void send_datagram(const Endpoint& to, std::string_view bytes) {
  const Fd sender(socket(to.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  EXPECT_EQ(sendto(sender.get(), bytes.data(), bytes.size(), 0, to.data(), to.size()), bytes.size());
}

// The connection stays open as long as the result does. The peer may close it before it has taken everything.
inline Fd send_stream(const Endpoint& to, std::string_view bytes, std::optional<Endpoint> from = {}) {
  Fd sender(socket(to.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  EXPECT_TRUE(!from || bind(sender.get(), from->data(), from->size()) == 0);
  EXPECT_EQ(connect(sender.get(), to.data(), to.size()), 0);
  send(sender.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  return sender;
}

inline std::string with_length(const std::string& frame) {
  const std::uint32_t length = htonl(frame.size());
  return std::string(reinterpret_cast<const char*>(&length), sizeof length) + frame;
}

}  // namespace tidegate
