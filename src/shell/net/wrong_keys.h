#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"

namespace tidegate {

// The nodes whose frames were lately refused, and of which none has been taken since.
class WrongKeys {
 public:
  void note(Instant now, NodeId node) { refused_[node] = now; }
  void forget(NodeId node) { refused_.erase(node); }

  // For an operator. Empty if there are none.
  [[nodiscard]] std::vector<std::string> problems(Instant now) const {
    constexpr Duration kMemory = 10s;  // A node that gets no answer tries again well within this.
    std::string names;
    for (const auto& [node, at] : refused_) {
      if (now < at + kMemory) names += " " + to_string(node);
    }
    if (names.empty()) return {};
    return {"refused, as their keys and this node's do not match:" + names};
  }

 private:
  std::map<NodeId, Instant> refused_;
};

}  // namespace tidegate
