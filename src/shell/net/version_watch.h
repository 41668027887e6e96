#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"
#include "net/frame.h"

namespace tidegate {

// Remembers the nodes that lately spoke another version of the control format.
class VersionWatch {
 public:
  // Takes an authentic frame, and says whether it may be read.
  [[nodiscard]] bool admits(Instant now, const Frame& frame);

  // It is named likewise, until a frame of its is admitted.
  void note_wrong_key(Instant now, NodeId node) { others_[node] = {kWrongKey, now}; }

  // A line for an operator about each other version, with the nodes that speak it.
  [[nodiscard]] std::vector<std::string> problems(Instant now) const;

 private:
  static constexpr unsigned kWrongKey = 8;  // In place of a version, which has three bits.

  struct Heard {
    unsigned version = 0;
    Instant at;
  };

  std::map<NodeId, Heard> others_;
};

}  // namespace tidegate
