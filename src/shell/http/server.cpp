#include "http/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <cstring>
#include <thread>
#include <vector>

#include "base/status.h"
#include "http/session.h"
#include "http/watched_file.h"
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
  BeastServer(ServerOptions options, Router router)
      : shared_{options.limits, {std::move(router), std::move(options.authenticate), options.limits}},
        connections_(options.limits.connections),
        certificate_(std::move(options.tls_certificate_file)),
        key_(std::move(options.tls_key_file)) {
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

  absl::Status listen(const Endpoint& endpoint, int threads) {
    TIDEGATE_TRY(reload_tls());
    if (!certificate_.path().empty() && !tls_) {
      return absl::NotFoundError(fmt::format("cannot read the TLS certificate {}", certificate_.path()));
    }
    try {
      acceptor_ = tcp::acceptor(io_, for_asio(endpoint), /*reuse_addr=*/true);
    } catch (const boost::system::system_error& error) {
      return absl::UnavailableError(
          fmt::format("cannot listen on {}: {}", endpoint.to_string(), error.code().message()));
    }
    url_ = (tls_ ? "https://" : "http://") + Endpoint::of_socket(acceptor_.native_handle()).to_string();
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
    if (const absl::Status loaded = reload_tls(); !loaded.ok()) {
      spdlog::warn("keeping the old TLS certificate: {}", std::string(loaded.message()));
    }
    Budget::Share place = connections_.take(1);
    const bool served = place != nullptr;
    if (!served) place = refusals_.take(1);
    if (place) start_session(shared_, std::move(socket), tls_, std::move(place), served);
  }

  absl::Status reload_tls() {
    if (certificate_.path().empty()) return absl::OkStatus();
    const bool certificate_changed = certificate_.changed();
    if (!key_.changed() && !certificate_changed) return absl::OkStatus();
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    try {
      context->use_certificate_chain_file(certificate_.path());
      context->use_private_key_file(key_.path(), asio::ssl::context::pem);
    } catch (const boost::system::system_error& error) {
      return absl::InvalidArgumentError(fmt::format("cannot use the TLS certificate {} with the key {}: {}",
                                                    certificate_.path(), key_.path(),
                                                    error.code().message()));
    }
    // OpenSSL has compared the two only if they are of one kind.
    if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
      ERR_clear_error();
      return absl::InvalidArgumentError(
          fmt::format("{} is not the key of the TLS certificate {}", key_.path(), certificate_.path()));
    }
    tls_ = std::move(context);
    return absl::OkStatus();
  }

  // Sessions die with `io_`, so all that they refer to is declared before it.
  Shared shared_;
  Budget connections_;
  Budget refusals_{kRefusalsAtOnce};
  WatchedFile certificate_;
  WatchedFile key_;
  std::shared_ptr<asio::ssl::context> tls_;
  std::string url_;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_};
  asio::thread_pool slow_threads_{kSlowThreads};
  asio::thread_pool body_threads_{kBodyThreads};
  std::vector<std::jthread> threads_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> Server::start(ServerOptions options, Router router) {
  TIDEGATE_ASSIGN(const Endpoint endpoint, Endpoint::parse(options.listen));
  if (options.tls_certificate_file.empty() != options.tls_key_file.empty()) {
    return absl::InvalidArgumentError("TLS needs both a certificate and its key");
  }
  if (options.tls_key_file.empty() && !endpoint.is_loopback() && !options.allow_plain_http) {
    return absl::InvalidArgumentError(
        fmt::format("plain HTTP on {} would expose tokens to the network: give a TLS certificate and key",
                    options.listen));
  }
  const int threads = options.threads;
  auto server = std::make_unique<BeastServer>(std::move(options), std::move(router));
  TIDEGATE_TRY(server->listen(endpoint, threads));
  return server;
}

}  // namespace tidegate::http
