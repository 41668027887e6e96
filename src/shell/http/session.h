#pragma once

// Private to this component: it pulls in Asio.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <memory>
#include <mutex>

#include "http/channel.h"
#include "http/gatekeeper.h"
#include "http/places.h"
#include "http/server.h"

namespace tidegate::http {

// Replies may outlive the server. They reach into it only while this is open.
struct Door {
  std::mutex mutex;
  bool open = true;
};

inline constexpr std::size_t kRefusalsAtOnce = 64;

// What every connection shares.
struct Shared {
  ServerLimits limits;
  Gatekeeper gatekeeper;
  Places places{limits.connections};
  Budget refusals{kRefusalsAtOnce};
  std::shared_ptr<Door> door = std::make_shared<Door>();
  asio::thread_pool* slow_threads = nullptr;
  asio::thread_pool* body_threads = nullptr;  // They parse and render the large bodies of other routes.
};

// Serves a connection on its socket's thread or, if it gets no place, says that there are too many.
void start_session(Shared& shared, std::unique_ptr<Channel> channel);

// Starts a server that calls `make_channel` for one new connection at a time.
using MakeChannel = std::function<std::unique_ptr<Channel>(asio::ip::tcp::socket)>;
[[nodiscard]] absl::StatusOr<std::unique_ptr<Server>> start_server(ServerOptions options, Router router,
                                                                   std::string_view scheme,
                                                                   MakeChannel make_channel);

}  // namespace tidegate::http
