#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "http/router.h"

namespace tidegate::http {

struct Caller {
  std::string name;
  Access access = Access::kRead;
};

// Says who holds a bearer token, if anybody. Called from several threads at once.
using Authenticator = std::function<std::optional<Caller>(std::string_view token)>;

// The holders of tokens that begin with `prefix`, and that the Authenticator does not know. They may only
// GET. The server treats them as strangers, and `serve` must check the token before it lets the route's
// handler run.
struct Guests {
  std::string prefix;
  std::function<void(const Route& route, Request request, Reply reply)> serve;
};

// The secret in a request's Authorization header.
[[nodiscard]] std::optional<std::string> bearer_token(const Request& request);

struct ServerLimits {
  std::size_t connections = 1024;  // Past it, one that is idle or has shown no token gives way.
  std::uint32_t header_bytes = 16 * 1024;
  std::size_t body_bytes_in_flight = std::size_t{2} << 30U;  // Over all requests together.
  std::uint32_t calls_per_second = 100'000;
  std::chrono::milliseconds idle{30'000};       // For a handshake, or the next request's headers.
  std::chrono::milliseconds transfer{120'000};  // For one body, in either direction.
};

// It may be below the limit, as strangers must leave the process descriptors for its files and other ports.
[[nodiscard]] std::size_t most_connections(const ServerLimits& limits);

struct ServerOptions {
  std::string listen = "127.0.0.1:0";  // IP:PORT, or [IPv6]:PORT.
  int listener = -1;                   // A socket that listens there already. The server takes a copy.

  // PEM files. They are read again when they change. Without them the server speaks plain HTTP, which it
  // refuses to do beyond loopback unless `allow_plain_http` is set.
  std::string tls_certificate_file;
  std::string tls_key_file;
  bool allow_plain_http = false;  // RegionFile::allow_plain_http says why it is off, and when to set it.

  Authenticator authenticate;  // Without one, only public routes can be called.
  Guests guests;
  int threads = 1;
  ServerLimits limits;
};

// An HTTP/1.1 server on threads of its own, which sleep while it is idle.
class Server {
 public:
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Server>> start(ServerOptions options, Router router);

  // For options without TLS. A program that calls only this does not link OpenSSL.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Server>> start_plain(ServerOptions options,
                                                                           Router router);

  // Closes every connection and waits for running handlers. A Reply that is called later does nothing.
  virtual ~Server() = default;

  // Such as http://127.0.0.1:40001, with the port that was really bound.
  [[nodiscard]] virtual std::string url() const = 0;
  [[nodiscard]] virtual int listener() = 0;

  // Asks the thread that accepts connections for a sign of life. Returns whether it has given the last one.
  [[nodiscard]] virtual bool ping() = 0;
};

}  // namespace tidegate::http
