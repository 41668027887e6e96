#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "cluster/harness.h"
#include "cluster/layout.h"
#include "daemon/region_file.h"
#include "http/connection.h"
#include "rehearsal/board.h"
#include "scenario/fault.h"

namespace tidegate::rehearsal {

// What a node has spent since it started.
struct Spent {
  double control_bytes = 0;
  double cpu_seconds = 0;
  double control_seconds = 0;       // Its first thread's part of that.
  double control_wait_seconds = 0;  // How long that thread has been ready to run without a core.
};

// The processes of one host. They end with this object, or with the thread that started them.
class Nodes {
 public:
  struct Node {
    NodeId id;
    pid_t pid = 0;
    std::atomic<bool> struck;                  // A fault has killed or frozen it.
    std::vector<Board> boards;                 // One for each worker.
    std::unique_ptr<http::Connection> health;  // Only a server has these two.
  };

  Nodes(ClusterLayout layout, RegionFile file) : layout_(std::move(layout)), file_(std::move(file)) {}
  Nodes(const Nodes&) = delete;
  Nodes& operator=(const Nodes&) = delete;
  ~Nodes() { end(); }

  [[nodiscard]] absl::Status start_allocator(NodeId id);
  [[nodiscard]] absl::Status start_server(NodeId id, const ServerLoad& load, std::uint32_t workers);

  // Applies this host's part of a fault that share_out() has accepted.
  void apply(const scenario::ResolvedFault& fault);

  // An error if one has ended by itself.
  [[nodiscard]] absl::Status check_alive() const;

  // What the node does not answer stays as in `last`. During the traffic, one other thread may ask of each
  // node.
  [[nodiscard]] Spent spent(const Node& node, const Spent& last) const;

  void end();

  [[nodiscard]] const std::list<Node>& all() const { return nodes_; }

 private:
  absl::Status spawn(Node& node, std::vector<std::string> words, const std::vector<int>& inherited);

  ClusterLayout layout_;
  RegionFile file_;
  Fd harness_memory_;
  std::shared_ptr<Harness> harness_;  // Null on a host with no allocator.
  std::list<Node> nodes_;
};

}  // namespace tidegate::rehearsal
