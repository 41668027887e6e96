#include "http/server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <deque>
#include <thread>
#include <vector>

#include "absl/cleanup/cleanup.h"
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

// Every busy connection runs between two turns of accepting. With one newcomer a turn, a flood keeps the
// others queued for seconds. With too many, they lose their places before they have been read.
constexpr std::size_t kTurnsToFill = 32;

tcp::endpoint for_asio(const Endpoint& endpoint) {
  tcp::endpoint converted;
  std::memcpy(converted.data(), endpoint.data(), endpoint.size());
  return converted;
}

// One thread's connections. Strands would let threads share them, but do not survive a failed allocation.
struct Lane {
  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> until_stopped{io.get_executor()};
};

class BeastServer final : public Server {
 public:
  BeastServer(ServerOptions options, Router router, MakeChannel make_channel)
      : shared_{options.limits,
                {std::move(router), std::move(options.authenticate), options.limits, options.guests}},
        make_channel_(std::move(make_channel)),
        lanes_(options.threads) {
    shared_.slow_threads = &slow_threads_;
    shared_.body_threads = &body_threads_;
  }

  ~BeastServer() override {
    {
      const std::lock_guard lock(shared_.door->mutex);
      shared_.door->open = false;
    }
    for (Lane& lane : lanes_) lane.io.stop();
    slow_threads_.stop();
    body_threads_.stop();
    threads_.clear();
  }

  absl::Status listen(const Endpoint& endpoint, int given, std::string_view scheme) {
    try {
      protocol_ = for_asio(endpoint).protocol();
      const int socket = given >= 0 ? ::fcntl(given, F_DUPFD_CLOEXEC, 0)
                                    : ::socket(endpoint.family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
      if (const auto error = adopt(acceptor_, socket)) throw boost::system::system_error(error);
      acceptor_.non_blocking(true);
      acceptor_.set_option(tcp::acceptor::reuse_address(true));
      if (given < 0) acceptor_.bind(for_asio(endpoint));
      acceptor_.listen();
    } catch (const boost::system::system_error& error) {
      return absl::UnavailableError(
          fmt::format("cannot listen on {}: {}", endpoint.to_string(), error.code().message()));
    }
    url_ = std::string(scheme) + Endpoint::of_socket(acceptor_.native_handle()).to_string();
    for (std::size_t i = 0; i < kSlowThreads; ++i) threads_.emplace_back([this] { slow_threads_.attach(); });
    for (std::size_t i = 0; i < kBodyThreads; ++i) threads_.emplace_back([this] { body_threads_.attach(); });
    for (Lane& lane : lanes_) threads_.emplace_back([this, &lane] { run(lane.io); });
    return absl::OkStatus();
  }

  [[nodiscard]] std::string url() const override { return url_; }
  [[nodiscard]] int listener() override { return acceptor_.native_handle(); }

  [[nodiscard]] bool ping() override {
    if (is_pinged_.exchange(true)) return false;
    asio::post(lanes_.front().io, [this] { is_pinged_ = false; });
    return true;
  }

 private:
  // What a handler throws, such as std::bad_alloc, ends only its own connection.
  void run(asio::io_context& io) {
    pthread_setname_np(pthread_self(), "http");
    while (!io.stopped()) {
      try {
        const bool accepts = &io == &lanes_.front().io;
        if (const Budget::Share turn = accepts ? accepting_.take(1) : nullptr) await_connection(turn);
        io.run();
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
    boost::system::error_code error;
    for (std::size_t taken = 0; !error && taken <= shared_.limits.connections / kTurnsToFill; ++taken) {
      if (taken > 0 && !has_newcomer()) break;
      if (shared_.places.many_are_leaving()) return pause(kPauseForClosing, turn);
      tcp::socket socket(lanes_[next_lane_++ % lanes_.size()].io);
      error = adopt(socket, ::accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!error) start_session(shared_, make_channel_(std::move(socket)));
    }
    if (!error || error == asio::error::would_block || error == asio::error::connection_aborted)
      return await_connection(turn);
    const bool closing = error == asio::error::no_descriptors && shared_.places.make_room();
    pause(closing ? kPauseForClosing : kPauseAfterFailure, turn);
  }

  // Sockets that Asio opens would pass to the children of a program that embeds the library.
  boost::system::error_code adopt(auto& socket, int descriptor) const {
    if (descriptor < 0) return {errno, boost::system::system_category()};
    const absl::Cleanup close_unless_taken = [&] {
      if (!socket.is_open()) ::close(descriptor);
    };
    boost::system::error_code error;
    std::ignore = socket.assign(protocol_, descriptor, error);
    return error;
  }

  bool has_newcomer() {
    pollfd listener{acceptor_.native_handle(), POLLIN, 0};
    return ::poll(&listener, 1, 0) > 0;
  }

  void pause(std::chrono::milliseconds time, const Budget::Share& turn) {
    pause_.expires_after(time);
    pause_.async_wait([this, turn](boost::system::error_code) { await_connection(turn); });
  }

  // Sessions die with `lanes_`, so all that they refer to is declared before it.
  Shared shared_;
  Budget accepting_{1};  // Each step hands it to the next. If one throws, it is free for run() to start anew.
  MakeChannel make_channel_;
  tcp protocol_ = tcp::v4();
  std::string url_;
  std::atomic<bool> is_pinged_ = false;
  std::deque<Lane> lanes_;
  std::size_t next_lane_ = 0;
  tcp::acceptor acceptor_{lanes_.front().io};
  asio::steady_timer pause_{lanes_.front().io};
  // They are lent their threads: a pool that cannot start all of its own waits for the others for good.
  asio::thread_pool slow_threads_{0};
  asio::thread_pool body_threads_{0};
  std::vector<std::jthread> threads_;
};

}  // namespace

std::size_t most_connections(const ServerLimits& limits) {
  rlimit descriptors{};
  if (getrlimit(RLIMIT_NOFILE, &descriptors) != 0) return limits.connections;
  return std::min<std::size_t>(limits.connections, descriptors.rlim_cur / 4);
}

absl::StatusOr<std::unique_ptr<Server>> start_server(ServerOptions options, Router router,
                                                     std::string_view scheme, MakeChannel make_channel) {
  TIDEGATE_ASSIGN(const Endpoint endpoint, Endpoint::parse(options.listen));
  options.limits.connections = most_connections(options.limits);
  const int given = options.listener;
  auto server = std::make_unique<BeastServer>(std::move(options), std::move(router), std::move(make_channel));
  TIDEGATE_TRY(server->listen(endpoint, given, scheme));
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
