#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/region.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// Where servers are, by configurations that this replica has yet to apply. It could not answer them
// otherwise. A server quotes the roster, not its own socket, so a second process with its name still gets no
// answers.
class Introductions {
 public:
  void on_heartbeat(NodeId from, const wire::Heartbeat& heartbeat);
  void set_version(std::uint64_t version);
  void forget();

  void append_to(std::vector<ReplicaEntry>& nodes) const;
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  struct Listing {
    std::string address;
    std::uint64_t version = 0;  // Always above `version_`.
  };

  absl::btree_map<NodeId, Listing> listings_;
  std::uint64_t version_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace tidegate::lease
