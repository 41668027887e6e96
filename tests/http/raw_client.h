#pragma once

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "base/check.h"
#include "base/time.h"
#include "http/server.h"
#include "net/endpoint.h"
#include "net/socket.h"

namespace tidegate::http {

// A connection that sends bytes as they are.
class RawClient {
 public:
  explicit RawClient(const Server& server, std::optional<Endpoint> from = {})
      : RawClient(server.url().substr(server.url().rfind('/') + 1), from) {}
  explicit RawClient(const std::string& port, std::optional<Endpoint> from = {})
      : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const Endpoint address = Endpoint::parse(port).value();
    check(!from || ::bind(socket_.get(), from->data(), from->size()) == 0, "the address is local");
    check(::connect(socket_.get(), address.data(), address.size()) == 0, "the server listens");
    set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
    const timeval patience{.tv_sec = 20};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  }

  [[nodiscard]] bool send(std::string_view bytes) const {
    return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  }

  // Gives the server time to read each piece by itself. Stops when it answers.
  void send_in_pieces(std::string_view bytes, std::size_t piece) const {
    for (std::size_t at = 0; at < bytes.size() && !has_input() && send(bytes.substr(at, piece)); at += piece)
      std::this_thread::sleep_for(100us);
  }

  // Whether the server has sent something, or closed the connection.
  [[nodiscard]] bool has_input() const {
    pollfd input{.fd = socket_.get(), .events = POLLIN};
    return ::poll(&input, 1, 0) > 0;
  }

  // Empty at the end.
  [[nodiscard]] std::string read_some() const {
    std::array<char, 4096> block{};
    const ssize_t count = ::recv(socket_.get(), block.data(), block.size(), 0);
    return {block.data(), count > 0 ? static_cast<std::size_t>(count) : 0};
  }

  [[nodiscard]] std::string read_to_end() const {
    std::string all;
    for (std::string more = read_some(); !more.empty(); more = read_some()) all += more;
    return all;
  }

 private:
  Fd socket_;
};

}  // namespace tidegate::http
