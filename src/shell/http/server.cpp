#include "http/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <cstring>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/status.h"
#include "http/session.h"
#include "net/endpoint.h"

namespace tidegate::http {
namespace {

using asio::ip::tcp;

constexpr std::size_t kSlowThreads = 4;
constexpr std::size_t kBodyThreads = 2;
constexpr std::chrono::milliseconds kPauseForClosing{1};
constexpr std::chrono::milliseconds kPauseAfterFailure{100};

tcp::endpoint for_asio(const Endpoint& endpoint) {
  tcp::endpoint converted;
  std::memcpy(converted.data(), endpoint.data(), endpoint.size());
  return converted;
}

class BeastServer final : public Server {
 public:
  BeastServer(ServerOptions options, Router router, MakeChannel make_channel)
      : shared_{options.limits, {std::move(router), std::move(options.authenticate), options.limits}},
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
      acceptor_.non_blocking(true);
    } catch (const boost::system::system_error& error) {
      return absl::UnavailableError(
          fmt::format("cannot listen on {}: {}", endpoint.to_string(), error.code().message()));
    }
    url_ = std::string(scheme) + Endpoint::of_socket(acceptor_.native_handle()).to_string();
    for (int i = 0; i < threads; ++i) threads_.emplace_back([this] { run(); });
    return absl::OkStatus();
  }

  [[nodiscard]] std::string url() const override { return url_; }

 private:
  // What a handler throws, such as std::bad_alloc, ends only its own connection.
  void run() {
    while (!io_.stopped()) {
      try {
        if (const Budget::Share turn = accepting_.take(1)) await_connection(turn);
        io_.run();
      } catch (const std::exception& error) {
        spdlog::error("a connection failed: {}", error.what());
        std::this_thread::sleep_for(kPauseForClosing);
      }
    }
  }

  // Without descriptors, accept() fails even if nobody waits, for whom no connection should give way.
  void await_connection(const Budget::Share& turn) {
    acceptor_.async_wait(tcp::acceptor::wait_read, [this, turn](boost::system::error_code) { accept(turn); });
  }

  void accept(const Budget::Share& turn) {
    tcp::socket socket(asio::make_strand(io_));
    boost::system::error_code error;
    acceptor_.accept(socket, error);
    if (!error) start_session(shared_, make_channel_(std::move(socket)));
    if (!error || error == asio::error::would_block || error == asio::error::connection_aborted)
      return await_connection(turn);
    const bool closing = error == asio::error::no_descriptors && shared_.places.make_room();
    pause_.expires_after(closing ? kPauseForClosing : kPauseAfterFailure);
    pause_.async_wait([this, turn](boost::system::error_code) { await_connection(turn); });
  }

  // Sessions die with `io_`, so all that they refer to is declared before it.
  Shared shared_;
  Budget accepting_{1};  // Each step hands it to the next. If one throws, it is free for run() to start anew.
  MakeChannel make_channel_;
  std::string url_;
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> until_stopped_{io_.get_executor()};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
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
