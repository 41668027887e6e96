#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/address.h"

namespace tidegate {

// An IPv4 or IPv6 address and a port.
class Endpoint {
 public:
  // Takes IP:PORT or [IPv6]:PORT. It never blocks.
  [[nodiscard]] static absl::StatusOr<Endpoint> parse(std::string_view text);

  // Also takes NAME:PORT, so it may wait for DNS. If DNS gives no answer, the error is Unavailable.
  [[nodiscard]] static absl::StatusOr<Endpoint> resolve(std::string_view text);

  // As resolve(), for somewhere to send to: it refuses port 0 and the wildcard address.
  [[nodiscard]] static absl::StatusOr<Endpoint> resolve_destination(std::string_view text);

  [[nodiscard]] static Endpoint loopback(std::uint16_t port);
  [[nodiscard]] static Endpoint of_socket(int fd);

  [[nodiscard]] int family() const { return address_.sin6_family; }
  [[nodiscard]] std::uint16_t port() const { return ntohs(address_.sin6_port); }
  [[nodiscard]] const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&address_); }
  [[nodiscard]] sockaddr* data() {
    return reinterpret_cast<sockaddr*>(&address_);
  }  // For the kernel to fill.
  [[nodiscard]] socklen_t size() const { return family() == AF_INET ? sizeof(sockaddr_in) : sizeof address_; }
  [[nodiscard]] Address host() const;  // IPv4 even if a socket of both families spelled it as IPv6.
  [[nodiscard]] Endpoint with_port(std::uint16_t port) const;
  // The index of a link-local address's interface, and otherwise 0.
  [[nodiscard]] std::uint32_t scope() const { return address_.sin6_scope_id; }
  void set_scope(std::uint32_t scope) { address_.sin6_scope_id = scope; }
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool is_wildcard() const;
  [[nodiscard]] bool has_host_of(const Endpoint& other) const;
  [[nodiscard]] std::string to_string() const;

  bool operator==(const Endpoint& other) const;

 private:
  static absl::StatusOr<Endpoint> look_up(std::string_view text, int flags);

  sockaddr_in6 address_{};  // Or a sockaddr_in, whose family and port lie in the same place.
};

}  // namespace tidegate
