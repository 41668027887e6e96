#pragma once

#include <optional>

#include "absl/container/flat_hash_map.h"
#include "base/node_id.h"
#include "net/endpoint.h"

namespace tidegate {

// Where each node is. The roster *lists* an address, and this node's file may *state* another, and either can
// be out of date: a node may have moved, or been replaced under its name. So the stated address is used once
// the node has spoken from it, and never again once it has spoken from the listed one, or the roster has
// moved on from it. No other address is ever used, wherever a message came from.
class Routes {
 public:
  struct Route {
    Endpoint address;
    std::optional<Endpoint> perhaps;  // It gets datagrams too, until it is known where the node is.
  };

  void list(NodeId node, const Endpoint& address);
  void state(NodeId node, const Endpoint& address);

  // Takes the source of an authentic datagram. True if that shows the node to have moved.
  bool hear(NodeId node, const Endpoint& source);

  [[nodiscard]] std::optional<Route> find(NodeId node) const;

 private:
  struct Candidates {
    std::optional<Endpoint> listed;
    std::optional<Endpoint> stated;  // Never the same.
    bool moved = false;
  };

  absl::flat_hash_map<NodeId, Candidates> nodes_;
};

}  // namespace tidegate
