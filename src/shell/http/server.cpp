#include "http/server.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <cstring>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/status.h"
#include "http/session.h"
#include "net/endpoint.h"

namespace tidegate::http {
namespace {

using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr std::size_t kSlowThreads = 4;
constexpr std::size_t kBodyThreads = 2;
constexpr std::size_t kRefusalsAtOnce = 64;

tcp::endpoint for_asio(const Endpoint& endpoint) {
  tcp::endpoint converted;
  std::memcpy(converted.data(), endpoint.data(), endpoint.size());
  return converted;
}

class BeastServer final : public Server {
 public:
  BeastServer(ServerOptions options, Router router, MakeChannel make_channel)
      : shared_{options.limits, {std::move(router), std::move(options.authenticate), options.limits}},
        connections_(options.limits.connections),
        make_channel_(std::move(make_channel)) {
    shared_.slow_threads = &slow_threads_;
    shared_.body_threads = &body_threads_;
  }

  ~BeastServer() override {
    {
      const std::lock_guard lock(shared_.door->mutex);
      shared_.door->open = false;
    }
    io_.stop();
    threads_.clear();
  }

  absl::Status listen(const Endpoint& endpoint, std::string_view scheme, int threads) {
    try {
      acceptor_ = tcp::acceptor(io_, for_asio(endpoint), /*reuse_addr=*/true);
    } catch (const boost::system::system_error& error) {
      return absl::UnavailableError(
          fmt::format("cannot listen on {}: {}", endpoint.to_string(), error.code().message()));
    }
    url_ = std::string(scheme) + Endpoint::of_socket(acceptor_.native_handle()).to_string();
    asio::co_spawn(io_, accept(), asio::detached);
    for (int i = 0; i < threads; ++i) threads_.emplace_back([this] { io_.run(); });
    return absl::OkStatus();
  }

  [[nodiscard]] std::string url() const override { return url_; }

 private:
  awaitable<void> accept() {
    asio::steady_timer pause(io_);
    for (;;) {
      tcp::socket socket(asio::make_strand(io_));
      boost::system::error_code error;
      co_await acceptor_.async_accept(socket, asio::redirect_error(use_awaitable, error));
      if (!error) {
        open_session(std::move(socket));
        continue;
      }
      pause.expires_after(std::chrono::milliseconds(100));  // Out of descriptors, most likely.
      co_await pause.async_wait(use_awaitable);
    }
  }

  void open_session(tcp::socket socket) {
    Budget::Share place = connections_.take(1);
    const bool served = place != nullptr;
    if (!served) place = refusals_.take(1);
    if (place) start_session(shared_, make_channel_(std::move(socket)), std::move(place), served);
  }

  // Sessions die with `io_`, so all that they refer to is declared before it.
  Shared shared_;
  Budget connections_;
  Budget refusals_{kRefusalsAtOnce};
  MakeChannel make_channel_;
  std::string url_;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_};
  asio::thread_pool slow_threads_{kSlowThreads};
  asio::thread_pool body_threads_{kBodyThreads};
  std::vector<std::jthread> threads_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> start_server(ServerOptions options, Router router,
                                                     std::string_view scheme, MakeChannel make_channel) {
  TIDEGATE_ASSIGN(const Endpoint endpoint, Endpoint::parse(options.listen));
  const int threads = options.threads;
  auto server = std::make_unique<BeastServer>(std::move(options), std::move(router), std::move(make_channel));
  TIDEGATE_TRY(server->listen(endpoint, scheme, threads));
  return server;
}

absl::StatusOr<std::unique_ptr<Server>> Server::start_plain(ServerOptions options, Router router) {
  check(options.tls_certificate_file.empty(), "a plain server has no certificate");
  TIDEGATE_ASSIGN(const Endpoint endpoint, Endpoint::parse(options.listen));
  if (!endpoint.is_loopback() && !options.allow_plain_http) {
    return absl::InvalidArgumentError(
        fmt::format("plain HTTP on {} would expose tokens to the network: give a TLS certificate and key",
                    options.listen));
  }
  return start_server(std::move(options), std::move(router), "http://", [](tcp::socket socket) {
    return std::make_unique<ChannelOver<beast::tcp_stream>>(std::move(socket));
  });
}

}  // namespace tidegate::http
