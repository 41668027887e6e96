#include "net/endpoint.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <array>
#include <charconv>
#include <cstring>

namespace tidegate {
namespace {

bool is_port(std::string_view text) {
  std::uint16_t port = 0;
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc{} && stop == text.end();
}

// getaddrinfo() reads 10.0.1 as 10.0.0.1, and 010.0.0.1 as 8.0.0.1: see inet_aton(3).
bool is_irregular_ipv4(const std::string& host) {
  in_addr address{};
  return inet_aton(host.c_str(), &address) != 0 && inet_pton(AF_INET, host.c_str(), &address) != 1;
}

// A name such as localhost often has both kinds of address, while its service listens on IPv4 alone.
const addrinfo* prefer_ipv4(const addrinfo* first) {
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    if (entry->ai_family == AF_INET) return entry;
  }
  return first;
}

}  // namespace

absl::StatusOr<Endpoint> Endpoint::parse(std::string_view text) { return look_up(text, AI_NUMERICHOST); }

absl::StatusOr<Endpoint> Endpoint::resolve(std::string_view text) { return look_up(text, 0); }

absl::StatusOr<Endpoint> Endpoint::resolve_destination(std::string_view text) {
  absl::StatusOr<Endpoint> endpoint = resolve(text);
  if (!endpoint.ok()) return endpoint;
  if (endpoint->port() == 0)
    return absl::InvalidArgumentError(fmt::format("'{}': the port must not be 0", text));
  if (endpoint->is_wildcard() || endpoint->host() == Address::ipv4(0))
    return absl::InvalidArgumentError(fmt::format("'{}': it must name one host, not every address", text));
  return endpoint;
}

absl::StatusOr<Endpoint> Endpoint::look_up(std::string_view text, int flags) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || colon == 0 || !is_port(text.substr(colon + 1))) {
    return absl::InvalidArgumentError(fmt::format("'{}' is not HOST:PORT", text));
  }
  std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (is_irregular_ipv4(host)) {
    return absl::InvalidArgumentError(
        fmt::format("'{}': write an IPv4 address as four decimal numbers without leading zeros", text));
  }
  const std::string port(text.substr(colon + 1));

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &found); error != 0) {
    // EAI_NODATA also comes if the question for one IP version fails, and the other has no address.
    const bool may_pass = error == EAI_AGAIN || error == EAI_NODATA || error == EAI_FAIL ||
                          error == EAI_MEMORY || error == EAI_SYSTEM;
    return absl::Status(may_pass ? absl::StatusCode::kUnavailable : absl::StatusCode::kInvalidArgument,
                        fmt::format("no address for '{}': {}", text, gai_strerror(error)));
  }
  Endpoint endpoint;
  const addrinfo& chosen = *prefer_ipv4(found);
  std::memcpy(&endpoint.address_, chosen.ai_addr, chosen.ai_addrlen);
  freeaddrinfo(found);
  return endpoint;
}

Endpoint Endpoint::loopback(std::uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Endpoint endpoint;
  std::memcpy(&endpoint.address_, &address, sizeof address);
  return endpoint;
}

Endpoint Endpoint::of_socket(int fd) {
  Endpoint endpoint;
  socklen_t size = sizeof endpoint.address_;
  getsockname(fd, reinterpret_cast<sockaddr*>(&endpoint.address_), &size);
  return endpoint;
}

Address Endpoint::host() const {
  if (family() == AF_INET) {
    sockaddr_in address{};
    std::memcpy(&address, &address_, sizeof address);
    return load_address(Family::kIpv4, &address.sin_addr);
  }
  const in6_addr& address = address_.sin6_addr;
  return IN6_IS_ADDR_V4MAPPED(&address) ? load_address(Family::kIpv4, &address.s6_addr[12])
                                        : load_address(Family::kIpv6, &address);
}

Endpoint Endpoint::with_port(std::uint16_t port) const {
  Endpoint moved = *this;
  moved.address_.sin6_port = htons(port);
  return moved;
}

bool Endpoint::is_loopback() const {
  if (family() == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&address_.sin6_addr);
  return host().low >> 24U == IN_LOOPBACKNET;
}

bool Endpoint::is_wildcard() const {
  Endpoint wildcard;
  wildcard.address_.sin6_family = address_.sin6_family;
  return has_host_of(wildcard);
}

bool Endpoint::has_host_of(const Endpoint& other) const { return other.with_port(port()) == *this; }

std::string Endpoint::to_string() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(data(), size(), host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return family() == AF_INET ? fmt::format("{}:{}", host.data(), port())
                             : fmt::format("[{}]:{}", host.data(), port());
}

bool Endpoint::operator==(const Endpoint& other) const {
  return std::memcmp(data(), other.data(), sizeof address_) == 0;
}

}  // namespace tidegate
