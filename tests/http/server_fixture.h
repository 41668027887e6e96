#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/time.h"
#include "http/connection.h"
#include "http/raw_client.h"
#include "http/server.h"

namespace tidegate::http {

class HttpServer : public ::testing::Test {
 protected:
  HttpServer() {
    options.authenticate = [](std::string_view token) -> std::optional<Caller> {
      if (token == "pen") return Caller{"writer", Access::kWrite};
      if (token == "eye") return Caller{"reader", Access::kRead};
      return std::nullopt;
    };
    const Handler echo = [](const Request& request, const Reply& reply) {
      reply({.body = fmt::format("{}|{}|{}|{}", request.caller,
                                 find(request.path_parameters, "name").value_or(""),
                                 find(request.query, "q").value_or(""), request.body)});
    };
    router.add({"PUT", "/things/{name}", Access::kWrite, echo, /*max_body=*/10});
    router.add({"GET", "/open", Access::kPublic, echo});
  }

  void start() { server = Server::start(options, router).value(); }

  [[nodiscard]] absl::StatusOr<Response> send(const Request& request,
                                              const ConnectionOptions& trust = {}) const {
    return Connection::create(server->url(), trust).value()->send(request, 30s);
  }

  [[nodiscard]] static Request put(const std::string& token, std::string body = "") {
    return {.method = "PUT",
            .path = "/things/a",
            .headers = {{"authorization", "Bearer " + token}},
            .body = std::move(body)};
  }

  // Sends the bytes as they are, and returns all that comes back.
  [[nodiscard]] std::string send_raw(const std::string& bytes) const {
    const RawClient client(*server);
    EXPECT_TRUE(client.send(bytes));
    return client.read_to_end();
  }

  ServerOptions options;
  Router router;
  std::unique_ptr<Server> server;
};

inline void make_certificate(const std::string& stem, const std::string& address,
                             const char* kind = "ed25519") {
  const std::string command = fmt::format(
      "openssl req -x509 -newkey {2} -nodes -subj /CN=test -addext subjectAltName=IP:{1} -keyout {0}.key "
      "-out {0}.pem 2>/dev/null",
      stem, address, kind);
  ASSERT_EQ(std::system(command.c_str()), 0);
}

}  // namespace tidegate::http
