#pragma once

// Private to this component: it pulls in Asio.

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <mutex>

#include "http/gatekeeper.h"

namespace tidegate::http {

namespace asio = boost::asio;

// Replies may outlive the server. They reach into it only while this is open.
struct Door {
  std::mutex mutex;
  bool open = true;
};

// What every connection shares.
struct Shared {
  ServerLimits limits;
  Gatekeeper gatekeeper;
  std::shared_ptr<Door> door = std::make_shared<Door>();
  asio::thread_pool* slow_threads = nullptr;
  asio::thread_pool* body_threads = nullptr;  // They parse and render the large bodies of other routes.
};

// Serves a connection on its socket's strand or, unless `served`, says that there are too many. Holds `place`
// for as long as the connection lasts.
void start_session(Shared& shared, asio::ip::tcp::socket socket, std::shared_ptr<asio::ssl::context> tls,
                   Budget::Share place, bool served);

}  // namespace tidegate::http
