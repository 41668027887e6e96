#include "cluster/ports.h"

#include <fmt/core.h>

#include <cerrno>

#include "base/status.h"
#include "net/secrets.h"
#include "net/socket.h"

namespace tidegate {
namespace {

// Below the range from which Linux picks ports for other programs.
constexpr std::uint16_t kFirstPort = 12000;
constexpr std::uint16_t kPorts = 20000;

// The bind must find the port unused. Only afterwards may the node share it.
bool bind_then_share(const Fd& socket, const Endpoint& address) {
  return bind(socket.get(), address.data(), address.size()) == 0 &&
         set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
}

}  // namespace

PortReservations::PortReservations() : next_(random_seed() % kPorts) {}

absl::StatusOr<std::string> PortReservations::reserve(const std::string& ip) {
  for (int attempt = 0; attempt < kPorts; ++attempt) {
    TIDEGATE_ASSIGN(const Endpoint address,
                    Endpoint::parse(fmt::format("{}:{}", ip, kFirstPort + next_++ % kPorts)));
    Fd stream = open_socket(address.family(), SOCK_STREAM);
    Fd datagrams = open_socket(address.family(), SOCK_DGRAM);
    // The TCP socket never listens, and the UDP socket takes datagrams only from itself.
    if (stream && datagrams && bind_then_share(stream, address) && bind_then_share(datagrams, address) &&
        connect(datagrams.get(), address.data(), address.size()) == 0) {
      placeholders_.push_back(std::move(stream));
      placeholders_.push_back(std::move(datagrams));
      return address.to_string();
    }
    if (errno != EADDRINUSE) return errno_status("cannot reserve a port on " + ip);
  }
  return absl::ResourceExhaustedError("no port is free on " + ip);
}

}  // namespace tidegate
