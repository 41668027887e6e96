#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/node_id.h"
#include "base/time.h"
#include "net/endpoint.h"

namespace tidegate {

// Where each node is. The roster *lists* an address, and this node's file may *state* another, and either can
// be out of date: a node may have moved, or been replaced under its name. So the stated address is used once
// the node speaks from it while the listed one is silent. It is never used again once the listed one has
// spoken after it, or the roster has moved on from it. An address that is *recalled* from the last
// process is used once the node answers there, until either of the others speaks. No other address is ever
// a route, wherever a message came from.
//
// A node's address on a second network is *paired* with its first, by this node's file or by the node itself.
// It counts only while that first address is the route, so a process that was replaced gains nothing by it.
class Routes {
 public:
  struct Route {
    Endpoint address;
    std::optional<Endpoint> perhaps;  // It gets datagrams too, while the other is silent.
    std::optional<Endpoint> second;
  };

  void list(NodeId node, const Endpoint& address);
  void state(NodeId node, const Endpoint& address);
  void recall(NodeId node, const Endpoint& address);

  void pair(NodeId node, const Endpoint& first, const Endpoint& second);  // Unless the node has spoken.

  // The node's own word. What it says on the first network outweighs what comes on the second. Returns
  // whether it is believed.
  bool hear_pair(Instant now, NodeId node, const Endpoint& first, const std::optional<Endpoint>& second,
                 bool came_on_first);

  // Takes the source of an authentic datagram. True if that shows the node to have moved. Anybody can repeat
  // an old datagram, so one that `may_be_old` counts for nothing against the stated address.
  bool hear(Instant now, NodeId node, const Endpoint& source, bool may_be_old = false);

  // The addresses at which a fresh answer would settle something.
  [[nodiscard]] std::vector<std::pair<NodeId, Endpoint>> doubts(Instant now) const;

  [[nodiscard]] std::optional<Route> find(Instant now, NodeId node) const;

  // For how long its datagrams have kept coming.
  [[nodiscard]] Duration heard_for(Instant now, NodeId node) const;

  // Where the node has just spoken from, if that is not its route. It may be a process that was replaced.
  [[nodiscard]] std::optional<Endpoint> stray(Instant now, NodeId node) const;

  // The nodes that stray, with their listed addresses. Each is given ever less often.
  [[nodiscard]] std::vector<std::pair<NodeId, Endpoint>> take_strays(Instant now);

  // Another node has found it at this address. If it strays from there, that counts as recalled.
  void confirm_stray(Instant now, NodeId node, const Endpoint& address);

  // Where the node has been found instead, if it is listed at `listed`.
  [[nodiscard]] std::optional<Endpoint> move_from(NodeId node, const Endpoint& listed) const;

  // Routes that list just the address which is in use for each node, for one who hears no heartbeats.
  [[nodiscard]] Routes settled() const;

  // Rises whenever those may have changed.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  struct Candidates {
    std::optional<Endpoint> listed;
    std::optional<Endpoint> stated;  // Never the same.
    std::optional<Endpoint> recalled;
    Instant silent_from = kLongAgo;    // The listed one counts as silent from then on.
    Instant doubted_until = kLongAgo;  // It seems to have spoken after the stated one.
    bool stated_has_spoken = false;
    bool recalled_has_answered = false;
    bool is_hearsay = false;  // The recalled one.
    bool moved = false;
    std::optional<Endpoint> last_source;
    Instant heard_at = kLongAgo;
    Instant heard_since = kLongAgo;
    unsigned times_astray = 0;  // In a row, as take_strays() found it.
  };

  struct Pair {
    Endpoint first;
    std::optional<Endpoint> second;
    Instant is_firm_until = kLongAgo;
  };

  [[nodiscard]] std::optional<Route> find_first(Instant now, NodeId node) const;

  absl::flat_hash_map<NodeId, Candidates> nodes_;
  absl::flat_hash_map<NodeId, Pair> pairs_;
  std::uint64_t changes_ = 0;
};

}  // namespace tidegate
