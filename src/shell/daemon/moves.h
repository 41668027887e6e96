#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "base/node_id.h"
#include "net/endpoint.h"

namespace tidegate {

// Remembers on disk where other nodes have moved to, as the roster keeps a node's first address. Once the
// region file gives a third, a process that restarts has no other way to find them.
class Moves {
 public:
  struct Move {
    Endpoint from;
    Endpoint to;
  };

  // A file that is missing or damaged holds none.
  explicit Moves(std::filesystem::path path);

  // Takes the roster's address for a node. If that is news, returns where the last process found it instead.
  [[nodiscard]] std::optional<Endpoint> follow(NodeId node, const Endpoint& in_roster);

  void note(NodeId node, const Endpoint& address);
  void save();  // It does not wait for the disk.

  [[nodiscard]] const std::map<NodeId, Move>& recalled() const { return recalled_; }

 private:
  struct Writer;

  std::shared_ptr<Writer> writer_;
  std::map<NodeId, Move> recalled_;  // From the last process.
  std::map<NodeId, Move> present_;
  bool has_news_ = false;
};

}  // namespace tidegate
