#pragma once

#include <string>
#include <vector>

#include "base/check.h"
#include "cluster/ports.h"
#include "net/socket.h"

namespace tidegate {

// IP:PORT for a program to bind later, by UDP or TCP. A port that is merely free now may go to a test that
// runs beside this one. The kernel never picks a reserved port, and other reservations pass over one that has
// a TCP socket. So one stays until the process ends, and hinders nobody, because it does not listen.
inline std::string unused_address() {
  static std::vector<Fd> placeholders;
  PortReservations reservations;
  const Endpoint address = Endpoint::parse(reservations.reserve("127.0.0.1").value()).value();
  const Fd& socket = placeholders.emplace_back(open_socket(AF_INET, SOCK_STREAM));
  check(set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1) &&
            bind(socket.get(), address.data(), address.size()) == 0,
        "a reserved port can be shared");
  return address.to_string();
}

}  // namespace tidegate
