#pragma once

#include <future>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/node_id.h"
#include "net/endpoint.h"

namespace tidegate {

// Resolves nodes' addresses on a thread of its own, as a start must not wait for a thousand answers of DNS.
class NameLookups {
 public:
  using Names = std::vector<std::pair<NodeId, std::string>>;
  using Found = std::vector<std::pair<NodeId, Endpoint>>;

  NameLookups() = default;
  explicit NameLookups(Names names);

  // Once all have been looked up, and once only: those that have an address. Never blocks.
  [[nodiscard]] Found take();

 private:
  std::future<Found> found_;
  std::jthread thread_;
};

}  // namespace tidegate
