#pragma once

#include <thread>
#include <vector>

#include "daemon/relay/next_hop.h"

namespace tidegate {

// Reads the devices' queues, and sets each next hop's signs `dropped_at` and `may_reorder`. It has a thread
// of its own, as the kernel may make such a question wait for other programs.
class DropWatch {
 public:
  static constexpr Duration kGap = 500ms;  // Between its looks.

  explicit DropWatch(const std::vector<NextHop>& hops);

 private:
  std::jthread thread_;
};

}  // namespace tidegate
