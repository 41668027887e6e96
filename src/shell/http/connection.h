#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "http/message.h"

namespace tidegate::http {

struct ConnectionOptions {
  std::string ca_file;  // Trusted for https. If empty, the system's authorities are.
  // Reaches an API beyond loopback that has no certificate. Off, as it exposes the token. Turn it on only for
  // a region that sets RegionFile::allow_plain_http. See "Switches" in journal/admin-api.md.
  bool allow_plain_http = false;
};

// A blocking HTTP/1.1 client of one server. It connects when needed, and keeps the connection.
class Connection {
 public:
  // `url` is http://HOST:PORT or https://HOST:PORT.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Connection>> create(std::string_view url,
                                                                          const ConnectionOptions& options);
  virtual ~Connection() = default;

  // Any HTTP answer is a success. DeadlineExceeded means that no answer came, though the request may have
  // been acted on. After any other error it was not sent; Unauthenticated is for a failure of TLS.
  // Another thread may end the wait through `request.abandoned`.
  [[nodiscard]] virtual absl::StatusOr<Response> send(const Request& request,
                                                      std::chrono::milliseconds timeout) = 0;
};

}  // namespace tidegate::http
