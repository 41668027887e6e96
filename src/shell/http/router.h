#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "http/message.h"

namespace tidegate::http {

// What a caller's token must allow. Each level includes those before it.
enum class Access : std::uint8_t { kPublic, kRead, kWrite };

// Answers a request, from any thread and at any later time. Only the first call counts, and only if it comes
// before the route's timeout, at which the server answers 503 by itself.
using Reply = std::function<void(Response)>;

// Runs on one of the server's threads, beside other handlers.
using Handler = std::function<void(Request, Reply)>;

struct Route {
  std::string method;
  std::string pattern;  // Such as /v1/groups/{name}. A placeholder matches one whole segment.
  Access access = Access::kRead;
  Handler handler;
  std::size_t max_body = std::size_t{64} * 1024;
  std::chrono::milliseconds timeout{5000};
  bool slow = false;  // The handler computes for long, so it must not run on a thread that serves sockets.
};

class Router {
 public:
  void add(Route route);

  // Finds the request's route and fills in its path parameters. If there is none, returns null and sets
  // `refusal` to a 404 or a 405.
  [[nodiscard]] const Route* match(Request& request, Response& refusal) const;

  [[nodiscard]] const std::vector<Route>& routes() const { return routes_; }

 private:
  std::vector<Route> routes_;
};

}  // namespace tidegate::http
